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
