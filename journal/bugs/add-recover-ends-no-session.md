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

## Listing unknown sessions

Nothing records a session at a portal that was left out, so nothing ends it. On LIO its write landed once the recovered disk had been removed, and a new `disk add` through that portal had taken the unit attention.

The command now lists unknown sessions in the entry, as a login with no initiator name. `disk remove` then keeps the reservation until `disk vouch`, and `status` warns against mapping the LUN anew.
The login has the name of the disk's `disk add`. A name of its own would read better, but 0.5.0 could not vouch for it, so it could not be stored until an upgrade was committed.

The test is `a_recovered_disks_lun_is_not_given_back_while_a_portal_that_was_left_out_holds_writes`. The cost is one more command for each LUN that is brought back.

These remedies would have needed no operator, and were not built:

| remedy | what stands in its way |
| --- | --- |
| Record the portals in the superblock | It needs a new field in a slot of fixed size, for addresses of any length. It does nothing for a superblock of 0.4.0, or for a host that the superblock does not name. |
| Ask the target for its portals | The answer has addresses that the operator never gave, and lacks a proxy's or a second target's. One that cannot be reached would refuse every recovery. |
| Ask the LUN for its registered sessions, with READ FULL STATUS | A former owner that has been preempted is no longer among them. |
