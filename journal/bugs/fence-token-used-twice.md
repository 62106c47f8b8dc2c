# An epoch and a fence token were used twice

## How it showed

About once in a million seeds of a harsher simulator, a recovery repeated one that etcd and every ledger had forgotten. Two hosts then claimed the same epoch, and tried the same token. No seed lost a write by that, but nothing
showed that none could.

Found by the simulator, before the review of eb67427 listed it.

## Cause

A recovery that leaves no trace cannot be told from none, so the numbers can still repeat. What matters is that the first claimant can do nothing with them:

1. A recovery fences every disk that is attached or dirty, and that fence names its era. So epochs repeat only for a disk that was detached and at rest.
2. The next recovery starts above any fence that it finds, and a takeover opens nothing before its login. So the first claimant had not opened its epoch. Its log is empty, and it has nothing to write to the volume until it has.
3. It can open only by a swap in etcd, and [reads the entry first](restored-etcd-revives-stale-owner.md). It then finds that etcd has gone back, and halts it.
4. If it reaches the array late, it is refused for a token that is used or passed. With a higher token it fences the rightful owner, which stops the disk until the next `tandem recover`, and loses nothing.

Step 3 had a hole. If the second claimant is another run of the same host, its entry looks like the first one's own, and a takeover accepted an opening of its epoch as the result of a swap that had timed out. It then
served beside its twin, under one epoch and without a swap. One restore is enough for that.

## Fix

A claim ends when its entry shows that another run has opened its epoch (`Entry::is_claimed_by`).

Fencing detached disks too would make repeats rarer, but a recovery would then write to a LUN that had been given back with `--keep-fence`.

## Test

`a_displaced_daemon_does_not_take_its_twins_opening_for_its_own` in `lab/sim/tests/twins.rs` fails without the fix. `lab/sim/tests/repeated_epochs.rs` finds a world in which the epoch repeats, and lets the two claimants
reach the array and etcd in 48 orders. It passed before the fix too, and with each of eight rules waived. Random seeds still count a repeated token as a broken promise.

## Cost

None. The stop in step 4 remains.
