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

## What is left

The superblock records no portals, so sessions at one that the operator leaves out are not ended. Nor are those of a taker that died before its first write of the superblock had landed.
Keeping the LUN reserved would cover both, but the trial of its fencing needs a LUN with no keys.
