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

The tests from `a_snapshot_of_a_disk_in_use…` on in `lab/e2e/tests/checkpoints.rs`. One takes snapshots all through a drain, a checkpoint's drain and a detach, and requires each torn one to be refused.

## What is left

A copy that lacks the superblock, as an RBD clone does, cannot be judged. Nor can a snapshot from the middle of a detach that was made before format 4.
A snapshot after `disk drain` of a frozen guest is good, but needs the flag. So can one of a disk that was detached on a full pool, or before format 4.

## Attack

A tester rolled a removed disk's own LUN back to a torn snapshot, and `disk add` took it, since only another volume was judged. A volume whose fence is older than its disk's removal is now judged too.

### A superblock that could not be written went on vouching

Only the owner that held a checkpoint waited for the superblock to show its release. If the array refused that write and the daemon restarted, the next epoch opened on its witnesses' word, and destaged past the checkpoint.

Now a claim that finds a checkpoint in the superblock, or cannot read a slot, changes no data in place until it has written a slot or the counter (`WithdrawOldCheckpoint`).
`disk add` believes no checkpoint in a slot whose epoch is older than the counter's. Both are in the formats that 0.5.0 has, but an owner of that release does not wait.

| option | verdict |
| --- | --- |
| Wait for a slot. | That was the first idea. Two bad sectors would keep a disk from ever destaging, although the counter can stand in for its stamps. |
| Go by the version's sector. | It is written beside a slot, so a good snapshot from between the two writes would be refused. |
| Wait for every superblock that vouches. | This was built, on the wrong guess that a new attachment or a change to write-back had the same gap. The simulator showed that neither serves without the superblock. It would also have held back the trims that free a full pool. |

The wait costs little, since a volume that takes neither a stamp nor the counter frees no flash and answers no write-through anyway.
A good snapshot of a checkpoint needs `--accept-loss` if it is from a later epoch that could write neither slot.

The tests are in `lab/sim/tests/rules/torn_snapshots.rs`. They judge the volume after every step.

### A good snapshot of a disk that wrote through was refused

The superblock kept the watermark from the change of policy, since nothing wrote it again when the old log was gone. The owner now does, once.
The tests are `a_disk_that_is_set_to_write_through…` in the same file, and `a_snapshot_is_added_once_a_disk…` in `lab/e2e/tests/checkpoints.rs`.
