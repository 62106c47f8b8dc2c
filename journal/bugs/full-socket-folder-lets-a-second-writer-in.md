# A full socket folder let a second writer in

A tester of second writers filled the socket folder's file system while a guest started. After a later restart of the daemon, a tool and a second guest wrote to its disk.

## Cause

The failed record was logged at the level `debug`, and never written again.

## Fix

A record is one page, which is overwritten in place and needs no new space. If it cannot be written all the same, a new writer's writes wait at [the gate](../one-gate.md).
The daemon then offers the attachment again each second, as it does after a failure to make its sockets, and `status` gives the error.

A tester of this fix upgraded a host whose folder was full, and its running guest's writes waited: 0.6.0's shorter file was not overwritten in place, and a returning guest counted as unrecorded. Both are mended.

## Test

`a_guest_that_connects_while_the_folder_is_full_is_known_after_a_restart` and the two tests after it, in `crates/frontend/tests/frontend/gate.rs`.
