# A write past a shrunken image's end was taken for whole, or aborted the daemon

## How it showed

An RBD image was made smaller than its disk, with `rbd resize --allow-shrink`. If the owner held librbd's lock, a later write across the new end was cut short, and the drain exited 0 without
the rest. If it did not, librbd aborted the daemon, and with it every other disk on the host.

Found by the review of eb67427.

## Cause

The image's size was checked only at a login. librbd cuts a request short at the end that it last heard of, and reports success. It looks for news of a smaller image only after that, and then
fails an assertion in its object map.

## Fix

The size is checked before each request, which has librbd look for news, and again before the answer is believed (`Tenure::send_within_image`). A smaller image breaks the connection, and the next
login refuses it and says why. The writes stay on flash until the image has its size again.

librbd's exclusive lock is no protection, since its holder carries out another client's shrink. Reading the disk's last sector would have served too, but would have made every write depend on one more OSD.

## Test

`a_disk_whose_image_has_been_made_smaller_keeps_its_writes_until_that_is_restored` in `lab/e2e/tests/resize.rs`.

## Cost

Each request to an image makes two calls on another thread. They ask nothing of Ceph unless the image's header has changed.

A write that is already inside librbd at the moment of the shrink is never believed, but nothing keeps it from that assertion.

## Attack

Ten images, half of them with the exclusive lock, were cut in half under sixteen writers that wrote through to the lost half. The daemon lived each time. A resize to a larger size was refused, and one to the disk's size let the writers go on.

For 0.5.0, 24 more images were cut to an eighth under 32 such writers, on librbd 16.2.15. For half of them the daemon's messages to Ceph were delayed at random. The daemon lived each time, so no test shows the abort.
The known way to it needs another client to hold the lock during the shrink. An owner now keeps the lock, and refused another client's write.
