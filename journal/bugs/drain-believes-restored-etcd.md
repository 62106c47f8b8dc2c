# `drain`, `detach` and `remove` believed a restored entry

## How it showed

etcd was restored to a snapshot in which a disk was detached. It had been attached and written since, and the hosts that knew were down, so nobody
halted etcd. All three commands succeeded while an acknowledged write was only on flash.

Found by the review of eb67427.

## Cause

For a disk at rest, `drain` compared only the stamp, and the other two read nothing.

## Fix

A disk is at rest only if its volume's fence is not above the entry's epoch, and the entry's log descends from the superblock's.
`Operator::confirm_at_rest` checks that for all three, before anything raises the epoch. If the entry has changed during the check, as when an attach
races with it, the command looks again. `remove --keep-fence` is for an array that is gone, so it heeds the volume only if that answers within 5 s,
and no longer calls it a plain image.

## Test

`a_restored_entry_does_not_pass_for_at_rest_while_the_hosts_that_know_are_down` in `lab/e2e/tests/recover.rs`.

## Cost

Draining, detaching or removing a disk that is at rest needs the array.
