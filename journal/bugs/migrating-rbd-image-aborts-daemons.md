# An image in `rbd migration` aborted daemons, or stopped its disk

**Found by** a tester of arrays, in three forms.

| how it showed | cause in librbd 16.2.15 |
| --- | --- |
| After `rbd snap rm`, the next destage aborted the owner, and then each caretaker. | It asserts as it copies an object for a snapshot that has been deleted. |
| A backup of an image that was being imported from a file, or of its clone, aborted the daemon. | It asserts as it lists the file's objects. |
| After a snapshot of such an image, no drain ended, and the disk did not open again. | It fails a write past the file's end. |

**Fix.** `disk add` refuses such an image, and a clone of one at any depth. Nothing lists one.

A disk that 0.6.0 has added may have dirty data, so its login is not refused. It reads the image and uses Tandem's own journal, but sends the image no write. It takes no lock either, because librbd would hand `rbd migration execute` to the lock's holder, where that can abort too. Each write is refused with the commands to run, and the host logs in again after the commit.
A refused login was the suggested remedy. But `execute` never succeeds once the snapshot is gone, so the dirty data could never have been read again. Now it can be copied off through the disk.

The handle is an ordinary one, and not one of `rbd_open_read_only`. That has no watch, so `rbd migration abort` could delete the image under the disk.

A clone that is a disk already goes on as before. It only reads its parent, and [notices when the migration ends](flattened-parent-gives-a-clone-wrong-data.md).

**Cost.** Such a disk destages nothing until the commit, so its guest waits once flash is full. With `journaling` it does not open. [crashing-disks.md](../crashing-disks.md) bounds other aborts.

**Tests.** `no_disk_is_added_on_a_migrating_image…`, `a_disk_on_an_imported_image_is_read…` and `a_migrating_image_whose_snapshot_was_deleted_is_still_read`, in `crates/array/tests/rbd_parents.rs`. They replace `a_login_on_a_full_pool_is_given_no_migration`, since no login is given one now.
