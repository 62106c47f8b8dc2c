# A journaled RBD image took no writes once its pool had been full

## How it showed

An image had the `journaling` feature, and its pool was full for a few seconds. Every later write failed as "out of space", and no drain ended until the daemon was restarted.

Found by the review of eb67427.

## Cause

A client of librbd that has failed to append to an image's journal gives that error to every later write. Tandem takes a lack of space for an error that leaves the client usable, and so never replaced it.

## Fix

When a write to such an image finds no space, the client asks the monitors whether the pool is full, at most once in 10 s. If it is not, or they do not say, the write fails as a broken connection.
The owner then logs in again under a new fence, as after any other (`rbd/tenure.rs`). The feature is looked up each time, since it can be turned on later.

Replacing the client after a fixed time would have needed no question. But it would blocklist client after client for as long as the pool was full, and each new one would have to open librbd's journal in a full pool before it could read.

## Test

`a_journaled_image_takes_writes_again_once_its_full_pool_has_room` in `crates/array/tests/rbd.rs`. It also checks that the client is kept, and reads, while the pool is full.

## Cost

One login and one entry in the blocklist for each such image when its pool has room again. Only the image's own pool is looked at. While a separate pool for its data or for librbd's journal is full, there is a login every 10 s.

## Attack

On a real Ceph, a full pool refused writes to fourteen places in a journaled image. Once it had room, the client was replaced. The new one read every place at once, wrote over half of them, and read them all again
after 20 s, as did a third client. No refused write ever showed. By reading, a client with a failed write never lets go of the fence, so the next one blocklists it first.
