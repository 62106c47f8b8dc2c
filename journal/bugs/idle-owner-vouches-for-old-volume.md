# Commands vouched for a volume that had gone back in time, without looking at it

## How it showed

Found by a tester of the operator's tools. tgt restarted on a replica that lagged, under a disk that was clean and idle. `drain` refused that volume, but:

- `disk checkpoint --to-array` and its `--release` both exited with 0, and the array's snapshot lacked a drained write. So did the release if the disk had been stopped for a roll-back in between, and put right.
- `attach --accept-restore` exited with 0 and did nothing. The next guest read the history that was to be given up, from the cache.
- `disk detach` of a disk at rest said that it was drained.

## Cause

An idle owner sends its volume nothing for up to a minute. Only `drain` made it look.

## Fix

A command that says something about the volume reads its stamp first. The entry notes that a checkpoint is `on_array`. A roll-back breaks such a checkpoint, and its release reads the stamp.
One that is only exported is kept, since no read is answered from the wrong volume. `detach` still ends the attachment, as a restore needs, and then fails.

## Test

The last four tests of `lab/sim/tests/rolled_back_volume.rs`, of which three fail without the fix, and `a_drain_does_not_vouch_for_a_detached_disks_volume…` in `lab/e2e/tests/volumes.rs`.

The tester's script puts the volume right with a copy from before `--to-array`. That copy now lacks a stamp, so the disk stays stopped, and the script cannot finish that case. The release exits with 1.

## Cost

`--to-array` takes one more swap, and always writes a stamp. Its release waits while the array is away, and so does `--accept-restore`. A checkpoint in the entry has a new field, and a new reason to break.

## Attack

A tester put the volume back under an idle disk in 42 cases, on tgt and on the test array. Before that the disk had a checkpoint or none, and had migrated, been restarted, failed over, grown or been detached.
Every `--to-array`, `--release` and `detach` failed, and a checkpoint on the array stayed broken after the volume was put right. After every `--accept-restore` the guest read the volume's data.
(One release passed at first, because the tester had left a grown disk's new superblock in place.) `disk remove` does not read the stamp, and gives back a volume that has gone back as it is.
