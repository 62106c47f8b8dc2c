# A broken checkpoint raised no problem, metric or alert

## How it showed

A checkpoint expired after its backup job had died. Every later backup of that disk was refused, and only `disk show` said why.

## Cause

Only the job was meant to hear of a break, from its release. A job that has died makes no release.

## Fix

`status` has the problem `checkpoint-broken`, the owner exports `tandem_disk_checkpoint_broken`, and `TandemCheckpointBroken` fires on that. All three last until the release.
A counter of breaks was considered, but it would say nothing after a change of owner, and the state that needs the operator is the one that lasts.

A disk that is not attached is left out. It has no owner to record a release, so its problem could not be ended.

## Test

`a_checkpoint_expires_and_is_then_released` in `lab/e2e/tests/monitoring/alerts.rs`.

## Cost

A disk's report has one more field. A job that releases a broken checkpoint between two scrapes raises no alert, and has been told by its release.

## Attack

On real processes, the problem showed for an expired checkpoint, stayed when a caretaker took the disk, and ended with a release there.

One case is left. A job that releases a broken checkpoint while its disk is detached is told that it was released and had broken, but the entry does not record that. After the next attach the problem and the alert
appear, and another job is refused until that release is repeated. The refusal names the job. A checkpoint is part of the log's state, which only an owner changes, and opening the disk for a release would write to a
volume that is promised to be a plain image. So the manual says to repeat the release.

## The release of a detached disk's checkpoint

That case was closed later. Two ways were rejected. Opening the disk writes to its volume. Setting `released` without raising the log's version looks like a restored etcd to a host of 0.3.0, which
compares all of the checkpoint.

The release is now recorded outside the log's state, in the entry's `released_detached`, which has the checkpoint's id. The command swaps that in itself, so it needs no host. An id is random and is never used again, so the
field cannot go stale. A recovery keeps it if any copy of the entry names the checkpoint that is kept. 0.3.0 keeps and ignores the field, so an owner of that release still asks for the release again.

`a_release_while_the_disk_is_detached_lets_the_next_job_have_a_checkpoint` in `lab/sim/tests/checkpoints.rs` failed before the fix. The cost is one more swap in such a release.

## A detached disk's broken checkpoint

`status` still left a detached disk out, although its release could now be recorded. It now reports that from the entry. The test is `a_detached_disks_broken_checkpoint…` in `lab/e2e/tests/checkpoints.rs`.
The metric and the alert still need an owner, so they begin at the next attach, which is also when a backup could next be refused.

## That release blocked backups on a host of 0.3.0

A tester of upgrades attached such a disk to a host of 0.3.0. It refused every other job, and a repeated release never reached it, since the command believed `released_detached`.

`disk checkpoint` now first repeats that release at the owner. Doing so only in `--release` would have left the operator to guess a job's name that nothing shows.
The test is `an_old_owner_is_told_of_a_release…` in `lab/e2e/tests/upgrade.rs`. The first checkpoint after such a release takes one more request.
