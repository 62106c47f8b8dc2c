# A rebuild failed if its root volume had much dirty data

## How it showed

A tester of the OpenStack drivers found it on the rig. A server whose root volume needed minutes to drain was rebuilt. Nova gave up after 20 s, and left it `ACTIVE` with no guest. The volume was overwritten later.

## Cause

A reimage first drained the dirty data that it was about to replace.

## Fix

A reimage discards the disk. Doing that first would lose acknowledged writes whenever the image cannot be fetched, so it comes after the fetch.
The RBD driver calls `delete_volume` at just that point. On LVM, Tandem's driver fetches the image into a file, discards the disk, makes the logical volume anew, and writes the image.
The first try kept the logical volume. The rig's `rebuild` step then found the old guest's count past the image's end.

## Beside a copy

A reimage still waits for a copy of its volume, since it would otherwise discard the very data that the tenant had asked to have copied first. A reimage from a snapshot on Ceph waits for a drain too. So Nova's driver now begins its time limit only once the volume is no longer `downloading`.

That alone did not help on the rig. The rebuild's own detach broke the snapshot's checkpoint, so the snapshot failed and its data was discarded. The driver therefore first waits for the root volume's snapshots and clones that are `creating` (`compute/rebuilds.py`).

`tests/compute/test_rebuilds.py` and the rig's step `rebuild_while_a_snapshot_drains` test this. The expected failure that asked for no wait in Cinder now asks for that wait.

## Test

`test_a_reimage_waits_for_no_drain` in `integrations/openstack/tests/volume/test_moves.py`. `test_a_reimage_that_cannot_fetch_its_image_loses_nothing` guards the order.
On the rig, with 90 MiB to drain at 256 KiB a second, Nova heard of the reimage 2.5 s after the detach.

## Cost

On LVM, reimaging a disk needs room for the raw image in Cinder's `image_conversion_dir`.
