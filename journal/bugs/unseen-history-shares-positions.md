# Flash that had missed a recovery had records where the log went on

## How it showed

It was found by reading, and then shown in the simulator. A mirror outlived its owner while the superblock could not be written, and acknowledged a write. etcd was emptied, and that host and its own mirror had other flash during the
recovery. The old owner went on with the disk. When the mirror's old flash was put back and the disk moved there, a guest read the forgotten write in place of one that was acknowledged after the recovery.

Flash that `--gone` or `host retire` has named cannot do this, because it cannot join again.

Who found it was not recorded.

## Cause

A takeover without the old owner skips 32 TiB of positions, and so does the first opening after a recovery. Both started from the same place. A recovery went past such a skip only if some ledger or superblock showed it.

## Fix

`Rule::SkipPastForgottenOpenings`. Every takeover fences the volume with its own epoch before it opens, and makes two long skips at most. So the recovery adds two to `strays_reached` for each epoch by which the fence is past the newest
opening that it has found. Whatever the returning flash has then lies in a void. This only ever makes a void longer.

Epochs also rise by leaps, at a resize or a recovery, so the addition is limited to a 32nd of what is left of the first half of all positions. That is enough for 16 takeovers.

## Test

`flash_that_missed_a_recovery_mixes_its_records_with_the_log` in `lab/sim/tests/rules`.

## Cost

A recovery uses more of a disk's positions if its fence is past its last opening, as it is when a takeover was under way. Nothing else changes.

## Attack

A tester who had not written the fix played the story on real processes, with up to two restarts of the owner after the recovery. The log went on 192 TiB past the unseen history, and the guest and the volume had the later write.
The build at eb67427 passes that script too, so the evidence is the positions in the entry. The changed test in `recovery/tests.rs` still compares the whole log, and now the skip too.

The cost was measured as well. A recovery skips all that it may if the takeover after the last one has fenced the volume and not opened, since that fence is a leap ahead. After 26 of those, with dirty data and an unreadable journal, the disk opened with every
write, and a checkpoint, a migration, a fail-over and a drain were right. But over half of the first half of its positions were gone, so that its next takeover skipped 28 TiB and not 32.

## What is left, and why

If the volume has lost its fence too, the recovery sees exactly what it would if no takeover had happened. It could only skip as far as any number of takeovers might have, and positions are finite. The same limits the number of takeovers.
Tests: `still_open_an_unseen_history_mixes_with_the_log_if_the_fence_is_lost_too` and `still_open_forty_forgotten_takeovers_get_past_a_recoverys_skip`.

**Skipping the most whenever the fence is behind was tried.** The story still failed: a recovery fences the volume itself and then decides again, and so does one that is repeated, so the loss no longer shows.

**Letting the returning host refuse was tried too.** It took an entry of a later era only if that had a long void, or its watermark, well past the commit point in its own ledger. In that story the host then stopped the disk, and a second
recovery reported two histories and kept the right data. But if one more owner had died before the flash came back, that takeover's void passed for the recovery's, and the guest read the forgotten write again, in four runs of six. The entry
would have to keep for good where each recovery's skip began. The rule also changed which entries every host accepts after any recovery, so it was not kept for a part of this case.

## Since 0.4

A takeover no longer serves without either the superblock or [all of its witnesses](restored-entry-lacks-a-mirror.md), among whom is the dead owner. So a history that follows an owner's death is in the superblock, or has no records.
The two `still_open` tests have become `an_unseen_history_has_no_records_to_mix_although_the_fence_is_lost_too` and `no_takeover_serves_without_its_old_owner_or_the_superblock`.
