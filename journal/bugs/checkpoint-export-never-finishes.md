# A backup from a slow array never ended

## How it showed

`nbdcopy` of a checkpoint all but stopped if the array gave it less than about 13 MB/s. Meanwhile the array was flooded, and the guest's own misses took many seconds.

Found by the review of eb67427.

## Cause

Each slice had 5 s, which included its wait in the host's own queue. Once that queue was 5 s long, each slice was cancelled just after it had been sent, and began again at the back. It gave back its place in every window,
while the array still had the read.

## Fix

A read of the image has no deadline. It ends only with its checkpoint or its owner's claim. The 5 s now bound only the wait for an owner that serves.

A host that forwards reads repeats each under the same number, so the repeat joins the read that is running. The reply to any try counts, also while the next still waits for room in the window, where it used to be dropped.
The limit for a try [stretches](slow-link-carries-only-late-replies.md) with the time that replies take.

## Test

`a_backup_from_a_slow_array_reads_each_sector_once…` in `lab/sim/tests/checkpoints.rs`. Without the fix, 39 of its 47 reads are still waiting when all should have ended.

On real processes the copy ran at 6.19 MiB/s, against 6.25 through the disk's own socket, and the guest's longest miss took 0.1 s.

## Cost

Reads that a host had forwarded before it died are still carried out, once each.

## Attack

In the simulator, a backup read through another host from an array of four operations a second, for 25 s. The owner was then destroyed, paused or cut off and the disk attached elsewhere, or the checkpoint was released.
Every read was answered within 2 s of that (`a_backup_from_a_slow_array_waits_for_no_owner…`). By reading, the reads of a client that has left go on until they are done or the checkpoint ends, as they did before.
