# A replaced drive won over the real one, which was late

## How it showed

A tester of the drives listed two hosts' replaced drives beside their new ones. After a power cut the new ones appeared a few seconds late. Each host ran with its old drive, and never took the real one in.
The disk said `lost`, and its advice gave up a write of which both copies were intact.

## Cause

A start founded a new set only if every path could be read, but went back to an earlier set without that check. Both change the flash id. By the next start the old drive had the newer ledger.

## Options

Refusing any set while a path cannot be read would let one dead drive cost its host all of its flash. The old drive cannot know that it was replaced, and etcd may not be there at a start.

## Fix

Every host notes the flash id of its run in `drives.json`, before it serves. A start takes another set only if every wanted path can be read. Otherwise it runs without flash, and starts afresh when the drive appears.
A note that cannot be read names no set, so then every path must be read.

The first version always preferred the noted set. A tester of the fix went back to 0.3.0, replaced the flash there, and upgraded again with both drives listed. The stale note then chose the old one.
So the newest ledger wins, as before, and the note decides only between equals, or if its set's ledger cannot be read.

## Test

`an_earlier_set_is_not_used_while_a_path_that_may_have_the_last_one_cannot_be_read` in `crates/runtime/src/flash/set/tests.rs`, and `a_stale_note_does_not_make_a_start_prefer_the_flash_that_was_replaced` in `lab/e2e/tests/drives.rs`.

## Cost

One small file is written when the set changes. A host without the note still takes the newest set that it can read: that is one which has lost its state directory, or one with a single drive at its first start after an upgrade.
