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

## What is left

By reading, the comparison is not part of the swap that stores the checkpoint. An owner that loses etcd between the two, and does not hear that its caller has gone, can store it after a release has found nothing to do. That was not shown, and no fix was tried.

## Attack

A tester of this fix ran a backup job 64 times, half of them with `--to-array`, beside another job's releases, `disk set` and evacuations. Each image had the write from just before it, and not the one from just after. A second disk was checkpointed while it migrated. No command was refused as overtaken, and none took a second.
A checkpoint was also repeated after its owner's restart, and made after its death. A release every 0.4 s held up no resize, drain, detach or fail-over. The case above no longer shows. Nothing was found.
