# A second resize hid the first from a recovery

## How it showed

A disk had grown from 8 to 80 MiB, and etcd and every ledger had lost that. A further resize had written its superblock ahead. `tandem recover` rebuilt the disk at 8 MiB, with its journal over the guest's data, in two cases:

- That resize was given up, and etcd had been restored twice. The entry that came back knew of no superblock, and an earlier recovery had raised it above the fence.
- That resize's takeover had just zeroed the superblock before it, and the guest had put a copy of the first one back.

Two restores alone, which were [feared to be enough](../resize.md#what-is-left), are not. The search of the volume finds the size.

Who found it was not recorded.

## Cause

The search believes only a volume's last superblock, and only if it has served. Otherwise it left the matter to the fence, which a raised entry explains, or to the superblock in the old place.

## Fix

A superblock that is written ahead names the journal that was then in use. If any superblock of this disk, from a later epoch than is known to have opened, has the journal in use further on than the entry has it,
the entry's place is the guest's. What is there is ignored, and the disk stays stopped as one that "may have been resized". Only a guest that already has that place can imitate such a superblock.

[What is left](recovery-misses-resized-journal.md#what-is-left) needs the array to lose both slots.

## Test

`a_resize_that_was_given_up_hides_no_growth_after_two_restores_of_etcd` and `a_guests_superblock_is_not_believed_when_a_second_resize_has_zeroed_the_real_one` in `lab/e2e/tests/resize.rs`.
`a_recovery_finds_the_new_size_after_two_restores_of_etcd` has the case that was already handled.

## Cost

A recovery that finds a lost resize reads the volume from its end to that superblock twice. In the two cases above the operator must discard the disk, and add its volume with the right size.

## Attack

On tgt, a disk grew from 8 to 80 MiB, and a real second resize was given up by pausing etcd as its superblock went by. etcd was then emptied or restored, both ledgers were put back, and the target kept or forgot its reservations.
No recovery opened the disk at its old size. After `tandem recover --discard`, `disk add` at 80 MiB worked once the LUN's reservations were cleared, as its refusal says.
But with the reservations forgotten, a restored etcd or a `disk remove --discard` [put the fence's copy in the guest's data](stale-entry-puts-fence-in-guests-data.md). That bug was older than this fix.
