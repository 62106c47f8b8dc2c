# `disk add` took an array's snapshot of a dirty disk without a word

## How it showed

A guest made 200 writes, each after the last was acknowledged. The array's snapshot, taken in the middle of destage, had later ones without earlier ones. `disk add` made a disk of it and exited with 0.

## Cause

The command refused a superblock that might be dirty only if etcd did not know its disk. If etcd did, the volume was taken for one whose disk had been discarded on purpose, or for a good copy.

## Fix

If the superblock names another volume, it must vouch for an image, or the command fails with `torn-copy` unless it has `--accept-loss`. `entry/image.rs` has the three cases: a closed and drained epoch,
a held checkpoint that the watermark has reached, and a detach that has drained. A disk that writes through and has no log passes, as before.

An owner already wrote the end of a checkpoint to the superblock before it destaged past it. A detach needed more. Its last superblock is written before the epoch closes, and one from the middle of its drain
could look the same, because `committed` lags. So in format 4 the swap that ends the attachment sets `owes_drain`, and the owner clears that and writes the superblock once more. That costs a detach one more swap and one more write.
The field was at first a part of the log's state, which made that write compulsory, and the simulator showed a clean disk that could not be detached on a full pool. A refusal of the write is now passed over.

| option | verdict |
| --- | --- |
| Go by a watermark that has reached `committed`. | It looks so in the middle of destage. |
| Take any checkpoint that is marked `on_array`. | That mark is set before the drain begins. |
| Require a disk at rest. | No superblock of a disk that has been used shows that, so every snapshot of a detached disk would be refused. |
| Mark the end of a detach, and not its beginning. | It would refuse every good snapshot of a detached disk from earlier releases. |
| Raise `committed` in the swap that detaches. | With `--force`, the guest goes on writing while that swap is on its way. |

## Test

The last three tests in `lab/e2e/tests/checkpoints.rs`. One takes snapshots all through a drain, a checkpoint's drain and a detach, and requires each torn one to be refused.

## What is left

A copy that lacks the superblock, as an RBD clone does, cannot be judged. Nor can a snapshot from the middle of a detach that was made before format 4.
A snapshot after `disk drain` of a frozen guest is good, but needs the flag. So can one of a disk that was detached on a full pool, or before format 4.

## Attack

A tester rolled a removed disk's own LUN back to a torn snapshot, and `disk add` took it, since only another volume was judged. A volume whose fence is older than its disk's removal is now judged too.

Two more finds are open. Only the owner that held a checkpoint waits for the superblock to show its release, so after a restart destage can pass a checkpoint that the superblock still vouches for. A takeover should hold destage and write-throughs until that write is done.
And nothing writes the superblock when the old log of a disk that now writes through is gone, so a good snapshot of it is refused.
