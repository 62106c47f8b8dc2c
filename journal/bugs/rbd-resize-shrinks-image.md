# A late `disk resize` cut an image short

## How it showed

A `disk resize` stalled for over 30 s just before it grew an image. Another grew the disk further, and exited 0. The first then woke, and cut the image back to its own size.
`disk drain` still exited 0, so an export of the image lacked the end of the disk.

Found by the review of eb67427.

## Cause

librbd refuses a shrink only by the size that a handle has cached. The command grew the image under an advisory lock, which lapsed after 30 s.

## Fix

Only the holder of the image's fence grows it. The owner does so as a step of the change, with the request `ArrayOp::Grow`, and the lock is gone. Whoever takes the fence next blocklists a
client that has not finished, and opens the image with the OSD map that says so. The OSD that has the image's header therefore refuses the late resize.

No host logs in to an image that is smaller than its disk, and a login never grows one, since that would hide the damage. So the `disk resize` that restores such an image, which is one with
the size that the disk has already, cannot be left to the owner. That command borrows the fence: it names its own client in the record, under the token that is there (`fence::borrow`), and only then
opens the image. The next owner shuts it out like any other holder. A resize to a larger size refuses such an image.

## Test

`only_its_owner_grows_an_image_and_the_new_space_is_zeros_whatever_the_image_had` in `lab/e2e/tests/resize.rs`. In `crates/array/tests/rbd.rs`, several owners, and several commands, grow one image at once.
The simulator now grows a disk on Ceph by the same steps, where it had treated it as a LUN.

The first script stalls the command as it grows the image, which it no longer does. The end of the first test shows that: while the owner is paused, a resize fails and the image keeps its size.

## Cost

If the owner cannot reach Ceph, the image does not grow either. A command that is killed as it restores an image leaves an entry in the blocklist.

## Attack

On a real Ceph with two OSDs, a wrapper of librbd stopped or killed the owner just before and just after its resize, and stopped it just before its zeros. It also held only that thread, while the same daemon logged in again.
Another resize then grew the disk further, and the guest filled it. In all eight cases, on an image with the exclusive lock and on one without, the late request changed nothing, and the image was the disk.

But the woken daemon aborted in 3 tries of 18, with all of its other disks. librbd 16 answers a resize from a callback that goes on to use the image. A client that has been banned closes its image without a word to any OSD,
and so could do that before the callback had ended. `Image::grow` now waits for one more answer from librados, which makes one callback at a time. The daemon then lived in 80 tries of 80.
There is no test of this in `make test`, because the race is between two threads inside librbd, and no call can be held there. A resize costs one more read.

The simulator's image never shrinks, so only the tests on a real Ceph can show a late resize.
