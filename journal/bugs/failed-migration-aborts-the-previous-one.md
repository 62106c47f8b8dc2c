# A failed live migration aborted the one before it

## How it showed

A tester of the OpenStack drivers found it on the rig. A paused guest moved from h1 to h2 while `cinder-api` was down, so the attachment on h1 stayed.
A further migration, to h3, failed and took the guest's disk.

## Cause

Only a write or the deletion of the source's attachment finishes a disk's migration, so the disk was still on its way to h2. The driver was refused, and undid its attempt with an abort, which ended the earlier migration.

## Fix

The driver never aborts a migration to a host whose attachment has an address, since the guest may be there. It refuses the new migration, and lists the attachments.
It cannot finish the earlier one by itself, because a migration that failed leaves the same records with the guest at the source.

A migration whose address Nova never got can have no guest. That one is aborted before the next begins.

## Test

`test_a_refused_migration_does_not_abort_the_one_before` and `test_a_migration_that_nova_never_heard_of_does_not_block_the_next`, in `integrations/openstack/tests/volume/test_attachments.py`.

## Cost

The server cannot move until an operator has deleted the leftover attachment.
