# A torn upload stayed an active image

## How it showed

A tester of the clients found it. A guest's burst broke the checkpoint while its volume was being uploaded to a protected image. The image became `active`, with a later write and without an earlier one.

## Cause

The driver finished the upload, learnt of the break, and then asked Glance to delete the image. Glance refuses that for a protected image, and any image could be booted until then.

## Fix

The driver holds back the upload's last chunk until the checkpoint's release and the size check have succeeded. A failure breaks the upload off, so the driver deletes no image.
A temporary clone would have ended the checkpoint sooner, but a crash would leave it behind. A temporary file would need room for the whole volume.

Snapshots, clones and a backup's temporary clone were checked for the same mistake. Cinder lets nobody use those until the driver has returned.

## Test

The `upload` cases in `integrations/openstack/tests/volume/test_copies.py`. Their stand-in for Glance now makes an image usable with its last byte, and deletes none. No real Glance was used.

## Cost

An upload's connection stays open during the release, so Glance may end it if etcd is away for long.
