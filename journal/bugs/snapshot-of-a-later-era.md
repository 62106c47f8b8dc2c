# A snapshot passed for newer, because eras were counted anew

## How it showed

The simulator's seed 440531473, at 8b2a2c8d. A recovery brought back an attachment that an earlier one had ended, and whose guest had already had an error. No data was lost in that run.

Found by the simulator.

## Cause

etcd and every ledger were lost in era 5. The recovery had no disk, so it read no volume, and opened era 1. The disk was added again there, detached. Then etcd was restored from a snapshot of era 4.
A host took any entry of a later era for a newer one, without comparing the two. So it noticed nothing, and overwrote the only record of what had happened since. The next recovery found the old attachment in the superblock.

In a smaller story the host serves the old guest straight from the restored entry, and `recover` without `--restored` finds nothing to do.

## Fix

`Rule::EpochsOrderEras`: an entry of a later era follows a ledger's record only if its epoch is no lower. Every recovery puts the epoch above all that it has seen, and above the volume's fence, as `disk add --recover` does.
So a real successor passes, and a snapshot from before the disk was brought back does not. The host stops the disk and keeps its record. `recover` makes the same comparison, so it need not be told of the restore.

A recovery skips 1,024 epochs of a detached disk, and leaves no mark on its volume. `disk add --recover` skipped only as many, so a snapshot of such a disk would still have passed. It now skips 65,536.

The other way was to raise the era whenever a volume names a later one. Then bringing back one disk, or a copy from another cluster, would halt etcd and rebuild every entry. That was not tried.

## Test

`a_snapshot_of_a_later_era_brings_back_an_ended_attachment` in `lab/sim/tests/rules`: without the rule, the old guest's write succeeds. The seed fails with the rule waived, and passes with it. This was not played on real processes.
The simulator adds a disk again in a way of its own, so only a unit test in `recovery/finding.rs` holds the longer skip.

`a_guest_whose_attachment_a_recovery_has_forgotten_…` relied on this bug to set its scene. It now waives the rule, and is otherwise the same. A second test plays that scene with the rule.

The story's first form passed without the rule. It left a caretaker time to fence the volume, which stops the restored entry too.

## Cost

None in ordinary use, and no format has changed. If a recovery went without a ledger whose epoch is more than 1,024 above all that it saw, that ledger now stops the disk on its host until the next recovery.

## Snapshots of era 64 and later

With epochs alone, such a snapshot still passed, if the disk had not been opened since the last recovery before it. A recovery in era *n* puts the epoch 1,024 *n* above the fence, and leaves the fence's epoch as it is.
A longer skip of epochs would only have moved that limit, since a LUN's fence holds no more than 2^28 of them.

Generations have no such bound, and every recovery puts them too above all that it has seen. So the rule now compares both, and `disk add --recover` skips 2^30 generations, which is more than any number of recoveries can before the epochs run out.
`a_snapshot_of_no_era_passes_for_newer_than_a_disk_that_was_brought_back` in `recovery/finding.rs` fails at era 64 without that. The only cost is a longer number in the names of such a disk's sockets.

Two other ways were weighed and not built. Comparing attachments misses a snapshot in which the disk is detached. Comparing logs could refuse a real recovery's entry for ever, since that may rightly give up a history with a later epoch.

## What is left

This needs three steps: etcd and every ledger are lost, the disk is added again, and a snapshot from before that is restored. The runbook says to start etcd empty.

A disk that was attached again comes out of the recovery from that snapshot detached, because its attachment is not of the last era. If it was detached in the snapshot, the recovery also reports two histories, and keeps the right one.
Eras could be ordered by their epochs there too. But a ledger that a real recovery went without can look just the same, and then an attachment that had ended would come back. So the refusal stays.
`still_open_a_snapshot_of_a_later_era…` in `lab/sim/tests/known_issues.rs` shows it, and that no write is lost.

## Attack

Every writer of an entry of a later era was read for one whose epoch is below that of a ledger which the recovery heard. A rebuilt entry and a tombstone, after `--discard` too, are above all of those and above every earlier doubt.
A stopped entry may be below, but it is never compared. A host can halt etcd only with evidence of the open era, which this rule never judges.

The test that now waives the rule still fails without its own fix, when a host forgets the highest generation that it has seen. Its twin does not, so both are needed.

Seeds 468,000,000 to 468,004,999 were played on a build that panics whenever the rule refuses an entry. None did. Seed 440531473 does.

The rule about generations was tried on real processes, by a tester who had not written it. A snapshot of era 70 had epoch 71,716, and the disk that was brought back had 65,560. The hosts stopped the disk, and after the recovery it had every write.
That recovery asked for `--accept-loss` and left the disk detached, as described above. A disk with a name of 40 letters was also brought back twice, to a generation above 2^31, and its sockets, a migration, a checkpoint and a further recovery worked.
The unit test keeps the old one's check at era 63.
