# A removed disk left its journal in Ceph

## How it showed

A disk on Ceph had journaled a write, and was removed. Its image was then deleted. The objects of its journal and its fence stayed in the pool for ever, and the journal held the guest's data.

## Cause

On a LUN the journal goes with the volume. On Ceph it is in objects of its own, which `rbd rm` does not know of, and the manual left them to the operator.

## Options

- **Deleting everything before the entry is removed** would break an attach that wins the race with that removal, or follows one that was interrupted. Its superblock would be gone, and the disk would stop as if its volume had gone back in time.
- **Deleting everything afterwards** leaves the guest's data for good if the command is interrupted, since a tombstone has no URI with which to repeat it.
- **Deleting the fence too** would let a stale owner take the image, for as long as that exists.

## Fix

`disk remove` erases the ring before the entry is removed, and deletes the rest of the journal afterwards. A disk at rest needs no frame. It does both as the fence's holder, so the image's next owner blocklists a command that was paused there.
`--discard` deletes the journal too, unless a recovery doubts that the volume is the disk's.

The fence stays, and the image's id is noted in the object `tandem_removed`. Each removal deletes the objects of every noted image whose header is gone. An image in the trash keeps its header, and so its fence.

## What is left

The fence of the last image to be deleted stays until the next removal in its pool. It has no data. `--keep-fence` asks Ceph to change nothing, and a `--discard` that Ceph does not answer within 5 s leaves the journal too.
A removal that is interrupted between its two steps leaves the superblock, which has only the entry.

## Test

`a_removed_disks_journal_goes_at_once_and_its_fence_once_its_image_has` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

A removal makes two more clients, and looks for the header of each noted image.

## Attack

On a full pool `disk remove` removed the disk and then failed, because it could not list the image in `tandem_removed`. The superblock's object stayed, and a repeated command did not delete it.
Removing disks is how such a pool gets room, so the command now goes on if the list or the image's stamp cannot be written. The fence of that image is then never collected. It holds no data.

Test: `a_disk_with_a_stamp_in_its_image_fails_over_and_another_is_removed_on_a_full_pool` in `lab/e2e/tests/arrays/ceph.rs`.
