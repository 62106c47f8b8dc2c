# A repeated `disk remove --discard` did not fence the volume

## How it showed

The command was interrupted while it waited for the array. A repeat exited with 0, and the fence was still the last owner's. An owner that was cut off from etcd could go on writing to the volume.

Who found it was not recorded.

## Cause

The tombstone came first, and the fence second. A tombstone has no URI, since that may hold a password, so the repeat could not find the volume.

## Fix

The command marks the entry as stopped, raises the fence, and then writes the tombstone. The entry has its URI until the fence has been tried. No host claims a disk that is marked, and none takes a higher fence on it for a sign that etcd has lost data.

## Test

`a_discard_that_is_interrupted_fences_its_volume_when_it_is_repeated` in `lab/e2e/tests/commands.rs`.

## Cost

One more write to etcd. The disk is `stopped` for up to 5 s, or until an interrupted command is repeated. As before, an array that does not answer within 5 s is taken to be gone, and is not fenced.

## Attack

The command was killed after 5 to 400 ms, with the owner running or paused, and repeated. Twice it had left the disk stopped. Each time the volume ended fenced, the guest got errors, etcd was not halted, and the host's other disk went on.
