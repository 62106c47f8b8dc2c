# An earlier disk's stamp grew the next disk's image

## How it showed

A tester of the tools removed a disk with `--keep-fence`, shrank its image, and added all of that. The new owner grew it, and wrote a stamp there.

## Cause

The record of the stamp outlasted its disk, and an owner takes up any record that lies past its own disk.

## Fix

`disk add` deletes that record if the image has no room for a stamp.

## Test

`an_earlier_disks_stamp_neither_stops_the_next_nor_leaves_its_image_larger` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

One more request in `disk add`. One that is interrupted just after it has made the entry leaves the record.
