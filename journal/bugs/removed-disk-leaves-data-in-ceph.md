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

The fence of the last image to be deleted stays until the next removal in its pool. It has no data. `--keep-fence` leaves the journal too.
A removal that is interrupted between its two steps leaves the superblock, which has only the entry. A `--discard` that is interrupted there leaves the whole journal.

## Test

`a_removed_disks_journal_goes_at_once_and_its_fence_once_its_image_has` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

A removal makes two more clients, and looks for the header of each noted image.

## Attack

On a full pool `disk remove` removed the disk and then failed, because it could not list the image in `tandem_removed`. The superblock's object stayed, and a repeated command did not delete it.
Removing disks is how such a pool gets room, so the command now goes on if the list or the image's stamp cannot be written. The fence of that image is then never collected. It holds no data.

Test: `a_disk_with_a_stamp_in_its_image_fails_over_and_another_is_removed_on_a_full_pool` in `lab/e2e/tests/arrays/ceph.rs`.

## A discard that Ceph did not answer

`--discard` gave Ceph 5 s for the fence and 5 s for the deletion, ignored the outcome, and exited with 0. A stalled OSD or a missing key therefore left the journal for good. The script of the known issue showed it.

The disk now stays in etcd, stopped, until Ceph has taken the fence and answered for every object of the journal, or has shown that the image or its pool is gone. So a command that fails there can be repeated. The deletion is then tried until the command's time is up, each time under a new token, since a used token reads as "a later disk has the image". If that fails, so does the command, and it says that the journal may be left.

We first waited for the fence alone. With one OSD of three stalled and a limit of 15 s, 2 runs of 10 then removed the disk and timed out in the deletion. With the look at each object, 1 run of 10 still did. **That is open.** We guess that a look needs only an object's primary OSD, while a deletion needs its replica too. The test now stalls every OSD, and so does not cover this case.

Deleting the journal before the entry would close the last gap. We did not, because an interrupted discard can still be undone with `recover`, and the journal may have acknowledged writes. Keeping the URI in the tombstone would close it too, and changes what is stored.

The cost is that a disk whose whole Ceph cluster is gone needs `--discard --keep-fence`. The error says so.

Test: `a_discard_keeps_the_disk_until_ceph_can_delete_its_journal` in `lab/e2e/tests/arrays/ceph.rs`.
