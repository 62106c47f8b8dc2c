# A detach made a host forget a guest that had been forced out

## How it showed

A tester of the front ends killed the daemon under an idle NBD guest, and took the disk by force. The disk came back, and was detached in the ordinary way.
`disk attach --guest` then admitted the old guest, which overwrote its successor's data.

## Cause

An idle NBD guest has no connection after a restart, so its attachment's record is the only sign of it. Closing a disk's last attachment removed the records of all, and asked only about the last one's guests.
The expiry after ten minutes did the same. A QEMU also counted as gone if the daemon was short of descriptors, and `--guest` ignored the records of an earlier disk of the same name.

## Fix

A disk's records and sockets stay while any earlier attachment has a QEMU that is not known to be dead. `--guest` reads a namesake's records too.
Keeping only the record, without its sockets, was considered. The old guest would then hang where it should get errors, and nothing would ever remove the record.

## Test

`a_guest_that_was_forced_out_is_remembered_through_later_attachments_until_it_exits` in `crates/frontend/tests/frontend/returning.rs`.

## Cost

A detached disk's sockets stay for as long as its stale guest runs.
