# A volume that was attached during its migration was discarded

## How it showed

A tester of the OpenStack drivers found it on the rig. An idle volume was migrated to another pool, and a guest attached it while Ceph copied it.
When the copy ended, the guest got I/O errors, its writes were gone, and the migration said `success`.

## Cause

The driver looked for users only before the copy. The RBD driver ends a migration with `delete_volume`, and relies on that failing for an image in use. Tandem's `delete_volume` first discarded the disk.

Reading Cinder showed the same gap in three more places. Its own copy between back ends and LVM's migration leave the volume `available` too, and a volume that is being reimaged can be reserved.

## Fix

A migration removes the disk before it copies, and holds the `copying` lock, so any disk that exists afterwards shows that a guest came. The migration then fails before anything is deleted.
Looking for attachments instead, as was first suggested, would miss a guest that came, wrote and left.

Cinder records the new place only after the driver returns. So the driver marks the migration `completing` under the same lock as its check, and the old back end refuses to make a disk of such a volume, or of one whose host has changed.

Refusing the attach would have been simpler. But Cinder means an unlocked migration to yield, and by its source it does not reset a migrating volume's status when a failed attachment is deleted.
A reimage cannot yield, since it has destroyed the old contents. It holds the `attaching` lock throughout, so an attach waits for it.

## What is left

The RBD driver leaves its unused copy in the other pool, as it does without Tandem. On the rig, an attach in the middle of Cinder's own copy was refused by `disk add`, because the image was open.
LVM's own migration between volume groups was not run.

## Test

`test_an_attach_fails_a_migration_and_loses_no_write`, `test_the_old_back_end_refuses_an_attach_once_a_migration_cannot_fail` and `test_no_guest_gets_a_volume_during_its_reimage`, in `integrations/openstack/tests/volume/test_moves.py`.
The rig's scenario has `attach_during_a_reimage`. On the rig, the first case now ends with the migration in `error`, no I/O error and no lost write.

## Cost

An attach fails if a reimage, or the deletion that ends a migration, takes longer than `tandem_attach_timeout`.
