# Growing an RBD image stopped its destage

## How it showed

A tester of the OpenStack drivers extended a volume whose image had `rbd_qos_write_bps_limit`. Its destage stopped for 70 s, for 7 GiB at 100 MiB/s.

## Cause

The owner [zeroed all of the new space](rbd-new-space-is-not-zeros.md), and librbd charges zeros to that limit by their length.

## Fix

A login remembers the space that it has itself added to the image, and does not zero that. It must hold the image's lock, since any other client's idea of the size may be old.
Comparing each piece with the image's size would not do: the first piece grows the image for all of them.

## Test

`new_space_does_not_use_up_an_images_limit_on_writes` in `crates/array/tests/rbd_growth.rs`.

## Cost

None was found. Space is still zeroed if the image already had it, if the owner logged in again during the resize, or if the image lacks `exclusive-lock`.
