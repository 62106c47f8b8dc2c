# An RBD image's stamp overwrote data past a wrong size

## How it showed

A tester of the devices gave `--size 32M` for an image of 256 MiB with data up to 64 MiB. `disk add` accepted it, and the stamp destroyed a sector.

## Cause

If a volume began with a label or with zeros, only its last 128 MiB were searched. On a LUN another check reads what will be overwritten. On Ceph none did.

## Fix

All of an image past its disk is read, the nearest 128 MiB first. Reading only the stamp's place would have saved that sector, and still cut the rest off.

## Test

`data_past_the_disk_is_found_far_from_the_end_of_an_image_that_begins_with_zeros` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

`disk add` takes longer for an image that is over 128 MiB larger than its disk. `--force` skips the search.
