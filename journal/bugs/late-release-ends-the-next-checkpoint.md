# A release that was held up in the network ended the next checkpoint

## How it showed

A `--release` was delayed for 2 s on its way to the owner, and its caller gave up. It was repeated, and the job made its next checkpoint with `--to-array`. The first request then arrived and released that one.
The volume moved on, and the job's own release exited 0.

Found by a tester of the fixes to backups.

## Cause

The request said only whose checkpoint it was for. [The count of commands](late-attach-undoes-the-next.md) did not cover checkpoints.

## Fix

`disk checkpoint` moves the count before it asks for one, and a release sends the count that it has read. The host refuses it if that is not the entry's, and a caller that is still there asks again.

## Test

`an_interrupted_release_does_not_release_the_next_checkpoint` in `lab/e2e/tests/commands.rs`.

## Cost

`disk checkpoint` takes one more swap. A program that calls the admin API itself, and sends no count, has no guard.

## Attack

The reverse case was open: [a late request for a checkpoint](late-checkpoint-is-given-to-the-next-job.md) made the one that the next job was given. That is fixed.
Two named jobs made and released checkpoints for 30 s, beside a loop of migrations and one of `disk set`. No command timed out or was refused as overtaken, and none took a second. With only a host's key or the monitor's, both commands were refused at once.
