# A drive that came back as another device was never opened again

## How it showed

A tester of the drives had a drive fail for good behind its descriptor, while its path came to lead to the same data, as after a controller's reset. Reads that needed it waited for ever, and `host drive add` called it a copy of itself.

## Cause

No path was tried while its drive was a member, and a drive stays one for as long as anything depends on it.

## Options

| option | verdict |
| --- | --- |
| Restart the daemon, as for late flash. | That pauses every guest, and a restarted host counts for less in a takeover. |
| Open it under a new index. | The holder would need two places for each record of one drive. |
| Make the old descriptor lead to the new device. | **Chosen.** The shards see a drive that works again, which they handle already. |

## Fix

While a drive fails all reads, its watching thread looks whether the path leads elsewhere. It takes the new device if that has the drive's id, is not partly erased, and has every ledger frame that the drive has had.
An idle ledger dates nothing, so the drive's needed records count only once they have been verified.

The tests' faulty file left the real file at its path, which a daemon would now take. It locks that file while it fails.

## Test

`a_drive_that_comes_back_as_another_device_is_taken_back_without_a_restart` and `an_older_copy_does_not_take_the_place_of_a_drive_that_has_failed` in `lab/e2e/tests/drives.rs`. The simulator has no such fault.

## Cost

The needed records are read once. A drive that returns at another path, or whose old device hangs, still needs a restart.
