# A rebuild failed if its root volume had much dirty data

## How it showed

A tester of the OpenStack drivers found it on the rig. A server whose root volume needed minutes to drain was rebuilt. Nova gave up after 20 s, and left it `ACTIVE` with no guest. The volume was overwritten later.

## Cause

A reimage first drained the dirty data that it was about to replace.

## Fix

A reimage discards the disk. Doing that first would lose acknowledged writes whenever the image cannot be fetched, so it comes after the fetch.
The RBD driver calls `delete_volume` at just that point. On LVM, Tandem's driver fetches the image into a file, discards the disk, makes the logical volume anew, and writes the image.
The first try kept the logical volume. The rig's `rebuild` step then found the old guest's count past the image's end.

## What is left

A reimage still waits for a copy of that volume that is waiting for its drain, and a rebuild then fails as before.
`test_still_open_a_reimage_waits_for_no_copys_drain` shows the wait, with Cinder's locks and a real cluster, but without Nova.
The reimage could fail that copy instead. It would then discard the very data that the tenant had asked to have copied first, so the wait stays.

## Test

`test_a_reimage_waits_for_no_drain` in `integrations/openstack/tests/volume/test_moves.py`. `test_a_reimage_that_cannot_fetch_its_image_loses_nothing` guards the order.
On the rig, with 90 MiB to drain at 256 KiB a second, Nova heard of the reimage 2.5 s after the detach.

## Cost

On LVM, reimaging a disk needs room for the raw image in Cinder's `image_conversion_dir`.
