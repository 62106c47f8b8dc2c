# `disk add --recover` ended a reservation and no session

## How it showed

A tester of the devices held a dead owner's writes in a proxy, and lost etcd and all flash while that owner was still listed. After `disk add --recover` the writes landed on data that its successor had drained.

## Cause

The command ended the LUN's reservation without ending the listed sessions first, as `disk remove` does.

## Fix

It ends the sessions that the superblock's entry lists, or refuses and leaves the reservation.

## Test

`a_dead_owners_held_writes_do_not_land_on_a_lun_whose_disk_is_added_again` in `lab/e2e/tests/arrays/sessions.rs`.

## Cost

The command needs every portal that it is given. Otherwise the operator checks the target, and clears the reservation by hand.

## Keeping the reservation

The superblock records no portals, so sessions at one that the operator left out were not ended. Nor were those of a taker that died before its first write of the superblock had landed.

The command now never ends the reservation. Its trial of the fence was thought to need a LUN with no keys, but it needs only keys above those that are there. It goes on from the forgotten disk's last key, in the same epoch, and leaves its own in place.
The test is `a_lun_stays_reserved_while_its_disk_is_added_again_without_one_of_its_portals`. The trial and the disk's first login can each take a second longer, since they preempt a key that is above the fence's copy.

## What is left

Nothing records such a session, so nothing ends it. Its write can land if it is held until the recovered disk has been removed, or its LUN mapped anew.

`lab/known-issues/held_write_outlasts_a_recovered_disk.py` shows that on LIO, for a portal that was left out. A unit attention failed the held write until a new `disk add` through that portal had taken it.
With both portals given to `disk add --recover`, nothing landed. These remedies were weighed, and not built:

| remedy | what stands in its way |
| --- | --- |
| Record the portals in the superblock | It needs a new field in a slot of fixed size, for addresses of any length. It does nothing for a superblock of 0.4.0, or for a host that the superblock does not name. |
| Ask the target for its portals | The answer has addresses that the operator never gave, and lacks a proxy's or a second target's. One that cannot be reached would refuse every recovery. |
| Ask the LUN for its registered sessions, with READ FULL STATUS | A former owner that has been preempted is no longer among them. |
| List an unknown host, so that `disk remove` needs `disk vouch` | It ends no session, so the write still lands on a LUN that is mapped anew. |
