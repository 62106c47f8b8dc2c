# A request that was held up in the network made the checkpoint that the next job was given

## How it showed

A `disk checkpoint` was delayed on its way to the owner, and its caller gave up. The job began again with a release, which found nothing to do. The first request then arrived and made a checkpoint.
The guest wrote, and the job's `disk checkpoint` was given the image from before that write. Its release exited 0.

Found by a tester of the fixes to the operator's commands, on a lead from a tester of the fixes to backups.

## Cause

[The fix for a late release](late-release-ends-the-next-checkpoint.md) guarded only one direction. A request for a checkpoint sent no count, and a release did not move it.

## Fix

Both commands now move the count, and send the one that they have read. The host compares it once it serves the disk, and a caller that is still there asks again.

## Test

`an_interrupted_checkpoint_is_not_made_after_a_release` in `lab/e2e/tests/commands.rs`.

## Cost

A release takes one more swap.

## The comparison belongs in the swap

At first the host compared the count once it served the disk, and stored the checkpoint a moment later. An owner that lost etcd between the two, and did not hear that its
caller had gone, stored the checkpoint after a release had found nothing to do. That was known only by reading, until the simulator cut the owner off from etcd at each of
60 moments of the command: `a_checkpoint_is_not_stored_once_a_later_command_has_been_counted` in `lab/sim/tests/checkpoints.rs`.

The swap that stores a checkpoint now compares the count, and the earlier comparison is gone. A swap that is already on its way expects the revision from before the
release's count, so it cannot land after that either. If the count has moved, the owner drops the image that it had begun to keep, and answers `changed-meanwhile`.

An overtaken request can thus cut one sweep short, and can renew a checkpoint of its own job. Neither changes an image. A caller of the admin API that sends no count has no
such guard, but it must give a job's name, so no other job is given what it made.

## Attack

A tester of this fix ran a backup job 64 times, half of them with `--to-array`, beside another job's releases, `disk set` and evacuations. Each image had the write from just before it, and not the one from just after. A second disk was checkpointed while it migrated. No command was refused as overtaken, and none took a second.
A checkpoint was also repeated after its owner's restart, and made after its death. A release every 0.4 s held up no resize, drain, detach or fail-over. The case above no longer shows. Nothing was found.
