# A resize gave the guest whatever lay past its disk

## How it showed

An RBD image was larger than its disk, and had data there, as after a larger backup has been restored over it. After `disk resize` the guest read that data, and not zeros.

Found by the review of eb67427.

## Cause

An image's new space was taken never to have been written.

## Fix

The owner zeroes all of the new space before the switch, as it does on a LUN, in the requests that [grow the image](rbd-resize-shrinks-image.md). The command could not have done that: it has no fence, so one that stalled
would have zeroed what a guest had written after a later resize.

## Test

`only_its_owner_grows_an_image_and_the_new_space_is_zeros_whatever_the_image_had` in `lab/e2e/tests/resize.rs`, and
`an_image_on_ceph_grows_with_zeros_whenever_its_owner_is_paused_and_replaced` in `lab/sim/tests/changes.rs`.

## Cost

A resize sends a request for each GiB, while the guest runs. The zeros take no space.

## Attack

Six images on a real Ceph had data past their disks: a plain one, a striped one, a journaled one, one with 4 KiB objects, one with a snapshot, and a clone. Each grew twice by a ragged number of sectors.
The new space was zeros, and the old data was whole.
