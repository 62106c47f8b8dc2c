# The roll-back of an RBD image goes unnoticed

**It is fixed** by [a stamp past every snapshot](#a-stamp-past-every-snapshot). [A lock](#the-lock-and-a-stamp-past-the-disk) and [samples](#samples) had narrowed it. An earlier fix was undone because it damaged snapshots.

## How it showed

`rbd snap rollback` put an image back under its attached disk. The next owner served the older data, and nothing said so.

The documents admitted it at eb67427 ([X11](../exceptions.md)); who first found it was not recorded.

## Cause

All of the image is the guest's, so the superblock and its stamp are in an object of Tandem's own. A roll-back leaves that as it is.

## The fix that was undone

A roll-back restores each of the image's objects together with its attributes, and those are none of the image's bytes. So df3f70a1 put each stamp in an attribute of the image's first object too, and lowered the superblock's stamp to that.
librbd has no call for such a write. It went through librados, and named all of the image's snapshots so that they kept the older stamp. That did notice a roll-back, unless the snapshot was from before the object had a stamp.

## Attack

Both of these were run on Ceph 16.2.15, with the default features.

| what was done | with the attribute | without it, at 8b2a2c8d |
| --- | --- | --- |
| An image had 12 snapshots, each with other data in its first 4 MiB. After `rbd migration prepare` its target was added as a disk. During `rbd migration execute` its guest wrote to the second object, and the disk was drained after each write. | **In 4 of 4 runs, from 5 to 11 snapshots were left with an earlier snapshot's first 4 MiB.** No command failed. | In 4 of 4 runs every snapshot was right. |
| A snapshot was taken, the guest wrote to another object than the first, and `rbd object-map check` was run. | It reported an error, and marked the object map and fast-diff as invalid. | It found nothing. |

A migration rebuilds each object from its oldest snapshot on, and each of those writes names only the snapshots before it. A stamp that came in between named them all, so the OSD gave all the rest what the object held at that moment.
librbd keeps its own writes out of that time, and knows nothing of others. In the second case the object map said that the first object had not changed since the snapshot, while the OSD had cloned it for the stamp.

The first could be avoided by leaving migrating images without stamps. The second comes with every such write, since only librbd may change the map. And both have one cause, which may have more effects in other releases:
**only librbd may write to an image's objects.** The bug needs an operator to roll back an image that is in use, while the fix harmed those who did nothing wrong.

## Other evidence

| evidence | why not |
| --- | --- |
| The image's header | It was tried on Ceph 16.2.15, with the default features and with `layering` alone. The header's keys and attributes, and all that `rbd info` prints, were the same after a roll-back as before. |
| A digest of a destaged block | The block may be overwritten after its digest was taken, so each such write would first have to withdraw the digest. Whoever rightly writes to a detached image would raise a false alarm. |

## Test

`an_object_that_the_guest_does_not_write_is_left_as_its_snapshot_has_it` in `lab/e2e/tests/arrays/ceph.rs` is the second case above, and fails with the attribute.

## Cost

No release wrote the attribute, and nothing reads one that is left. After a build that did, run `rbd object-map rebuild` on an image or snapshot that is flagged, and distrust the snapshots of an image that Ceph migrated under its disk.

## The lock, and a stamp past the disk

**The owner takes the exclusive lock at its login, and keeps it.** librbd used to take it at the first write, and gave it to whoever asked. A roll-back needs that lock, so it now fails while the owner lives. Snapshots are made by the lock's holder, and still work.
A login goes on without the lock if the pool is full, since reads must not stop for that.

**If the image is larger than its disk, a sector past the disk holds a count.** librbd writes it, so the object map stays sound, and it goes back with the data. Each write of a slot first raises the count, and then records it beside the journal.
While the image has a lower count than that record, the superblock reads as blank, and the protocol's check of the stamp stops the disk. The protocol knows nothing of the sector.

Putting the whole superblock in the image was considered. It would have had to move at each resize, in step with the swap in etcd, although the protocol takes this journal to stay in one place. The record names the sector's place, so a resize
moves it before it zeroes the new space, whether or not that resize is ever switched.

No image is grown to make that room. Other programs, such as a cloud's volume service, take an image's size for the disk's.

Tests: `an_image_cannot_be_rolled_back_under_its_owner_even_if_that_has_not_written` and `the_roll_back_of_an_image_with_room_past_its_disk_stops_that_disk` in `lab/e2e/tests/arrays/ceph.rs`.

Cost: a login waits for the lock, which the first write did before. That was not timed. With a stamp, each write of a slot takes two more writes, and each read of the superblock one more read.

## Attack on the lock and the stamp

**An image without `exclusive-lock` got only a warning,** and none if it had room for a stamp. `rbd snap rollback` succeeds under the live owner of such an image. `disk add` now refuses it, since the feature can always be enabled.
A disk that exists, or that `--recover` brings back, is not refused. Ceph also lets `rbd feature disable` take the feature away under an owner, which Tandem cannot prevent.

**A fail-over waited on a full pool** if the image had both a stamp and `journaling`. Such an image then takes no write at all, so the opening could not be written to the superblock. Without the stamp the same disk opened in a second.
A slot is now written without the image's stamp if the pool is full, this client has written no data since its last stamp, and the image has not gone back.

**A write-through was lost unnoticed although the image had a stamp.** Only a slot's write raised that, and the counter of write-throughs is in an object that a roll-back leaves alone. The owner was killed after such a write, the image was rolled back to just
before it, and the guest read the older data. Any write to the superblock now raises the image's stamp first if data has been written since the last one. That adds one read and two writes to each batch of write-throughs, on images with a stamp only. It was not timed.

Tests: `a_roll_back_to_just_before_a_write_through_stops_a_disk_with_a_stamp_in_its_image`, `an_image_without_an_exclusive_lock_gets_no_new_disk_but_its_old_one_goes_on` and `a_disk_with_a_stamp_in_its_image_fails_over_and_another_is_removed_on_a_full_pool`.

These held on Ceph 16.2, with one OSD:

- Under an owner's lock: `rbd snap create` during `checkpoint --to-array`, `snap protect`, `snap rename`, `snap rm`, `clone`, `flatten`, `resize`, `sparsify` and `object-map rebuild`.
- Twelve roll-backs straight after a detach, and a snapshot of a paused owner's image. That owner had the lock again once it woke.
- Five migrations and five forced attaches, from paused, dead and live owners, among hosts of this release and 0.3.0.
- With a stamp: eight resizes whose command and owner were killed, although each had got as far as its switch; a clone that was added as a disk; and migrations.
- After a fail-over on a full pool, the owner wrote again once there was room, and a roll-back failed.

## Further options, which were weighed and not built

| option | what stands in its way |
| --- | --- |
| Refuse a new disk whose image has no room for a stamp | It is sound for new disks, and leaves existing ones as they are. It breaks the manual's `disk add`. Cinder takes an image's size for its volume's in each snapshot, clone, backup and upload, so its driver would have to change all of those. |
| Stop a disk whose owner's lock another program has broken | `rbd snap create` breaks a dead owner's lock too. One death during a backup would then need an operator. It shows nothing after an orderly shutdown. |
| Record the RADOS versions of some of the image's objects, which only reads them | The owner's own writes, `rbd flatten` and `rbd sparsify` change them too. The only way on from a false alarm is `--accept-restore`, which drops acknowledged writes. |

## Samples

The digest of a destaged block was rejected above, and has now been built: `rbd/samples.rs`. Unlike a refusal of images without room, it also protects the disks that exist, and changes no image's size.

| objection | answer |
| --- | --- |
| Each overwrite must first withdraw the digest. | It does. Only a write of the superblock adds samples, so at most twelve writes in between pay for that. |
| An owner of 0.4.0 withdraws nothing. | Samples count only under the fence's token, and only this release carries them over when it moves the fence. |
| A rightful write to a detached image raises an alarm. | It can. But that disk is at rest, so `--accept-restore` drops nothing. |

A tester of the tools found that `disk set --copies` frees the lock between two logins, so that a roll-back in a loop got in under a running guest. The next login now stops that disk.
The lock is still free for that moment: each token needs a client of its own, and librbd cannot hand a lock to a chosen one.

A tester of the samples rolled back to before a resize. The `disk resize` that restored the size erased them all, and now keeps those below the cut. That tester also hid a roll-back with one trim over the last twelve writes. The lowest writes are now kept too.

Tests: `the_roll_back_of_an_image_without_a_stamp_is_noticed_until_it_is_accepted` and `an_owners_own_changes_do_not_pass_for_a_roll_back…` in `crates/array/tests/rbd_rollbacks.rs`.

Cost: a login, and so a migration's switch-over, reads an attribute twice and up to twelve blocks at once, and waits for their OSDs. A write of the superblock that follows new data writes an attribute first. None of that was timed.

## Trims, and an owner that dies without samples

A second reader of the known issues proposed both.

**Trims have four samples of their own,** so they push out no write's. A trim first reads 4 KiB, where it meets the latest sample or else at its start, and is sampled only if that had data.
A later trim leaves a sample of zeros alone, since it stays true. So a repeated `fstrim` neither withdraws the evidence nor replaces it with space that was always empty.

**The latest sample is not withdrawn before an overwrite.** It shrinks to its first sector, and gains the checksum that the sector will have. librbd never splits a sector, so the image has one or the other whenever the owner dies.
After four checksums it gives way to the latest write that has succeeded. A write of the superblock no longer replaces the stored samples with none.

Tests: `a_roll_back_that_undoes_only_a_trim_is_noticed…` and `a_roll_back_is_noticed_although_the_owner_died…` in `crates/array/tests/rbd_rollbacks.rs`.
`every_stored_sample_is_true_whenever_its_owner_dies` in `rbd/samples.rs` looks for false alarms among torn, failed and overlapping writes.

Cost: each trim or zeroing of an image waits for one more read. Overwrites of the latest sample can write the attribute three more times between two superblocks. Neither was timed.

## A stamp past every snapshot

Samples missed a roll-back that changed none of their bytes. A stamp missed half a roll-back, since librbd restores objects from the first on, and the stamp is in the last.

**Every image now has a stamp, and its owner grows it for that.** The first is put past the image's end, so it overwrites nothing. `disk remove` takes the room back, or each removal and addition would make the disk larger.
It first reads the room, and leaves the size alone if that has anything but zeros and stamps.

**Each stamp lies past the end of every snapshot.** Before librbd restores any object, it gives the image the snapshot's size. That cuts the stamp off, so a roll-back that has changed anything is noticed, whatever becomes of its lock or its snapshot.
The owner makes the snapshots, so it knows of them without asking Ceph. One that comes after a stamp has all the data that this vouches for.
A dead program's lock is therefore no evidence any longer, and a login breaks it. Without this, giving every image a stamp would have had every disk wait for `rbd lock rm` after such a death.

| option | why not |
| --- | --- |
| A second stamp at the image's start | Those bytes are the guest's, and moving the disk would end the image's use as a plain one. |
| Refuse images without room | It breaks the manual's `disk add`, and does nothing for the disks that exist. |
| Grow images before the commit | 0.5.0 keeps up such a stamp, but its `disk remove` would leave the image larger. |
| Have Cinder's driver cut copies to the listed size | An encrypted volume has its header on top of that. So the driver asks for the disk's size, and notes it with each snapshot. |
| Delete the samples | Until the commit they are all that some images have, and they show some writes of other programs. |

Tests: `a_roll_back_that_changes_no_sampled_byte…`, `half_a_roll_back_is_noticed…` and `snapshots_pass_for_no_roll_back…` in `crates/array/tests/rbd_rollbacks.rs`;
`an_idle_disk_gets_its_stamp_at_the_commit…` and `a_removal_takes_back_the_room…` in `lab/e2e/tests/arrays/ceph.rs`; `integrations/openstack/tests/volume/test_rbd.py`, which has files in place of librbd.

Cost: every image pays for the stamp's writes. The first stamp after a snapshot asks the monitors whether the pool is full, and resizes the image. None of that was timed.
Copies that are made with `rbd` have the room too. A shrink by hand of an image that has snapshots now stops its disk as gone back.

## What is left

An image that 0.5.0 added has what that release gave it until its disk is attached after the commit.
