# An idle image stayed without its lock after its client was banned

**It is narrowed** from a minute to a few seconds.

## How it showed

A tester of the arrays took one disk from a host by force. Ten seconds later `rbd snap rollback` succeeded on an idle disk that shared its Ceph client, and that disk's guest read older data.

## Cause

A ban ends the client's watches, so anybody may break its locks. An idle disk learned of the ban only at its next probe, after 30 to 60 s.

## Fix

One image of each client reads its fence every second. When any finds the client banned, the host gets `Event::LoginOutdated` for each of them, and logs in again.
That login no longer waits 3 s for the banned client to let go.

The array's client could have replaced the connection by itself, under the same token. That would have skipped the check of the superblock, and raced with the host's own login.

## Test

`a_host_is_told_of_each_idle_image_whose_client_was_banned_for_anothers_sake` in `crates/array/tests/rbd_rollbacks.rs`.
`a_clone_that_fails_over_on_a_full_pool_drains_once_there_is_room` in `lab/e2e/tests/arrays/ceph.rs` needs the host to act on that event.

## Cost

One small read a second for each client whose watching image is idle.

## What is left

No lock is held from the ban until the next fence, which for a paused host can be any time. An image with a stamp notices a roll-back then. One without has [no evidence](rbd-rollback-goes-unnoticed.md).
