# A restart took a shared disk from the guest that had hot-plugged it first

## How it showed

A tester of the front ends hot-plugged one shared disk into two guests, each after `disk attach --guest`. After a clean restart of the daemon the first got only errors.

## Cause

An attachment's record had room for one admitted process. The first guest was judged by its age when it reconnected.

## Fix

A shared disk's record also keeps those that were admitted before, while they live. The previous release ignores the new field.
Admitting whoever the record lists as a client would have missed a guest that is named, and has yet to plug the disk in.

## Test

`every_guest_that_has_hot_plugged_a_shared_disk_has_it_after_a_restart` in `crates/frontend/tests/frontend/returning.rs`.

## Cost

None.
