# An owner broke another program's lock without banning it

## How it showed

A tester of the arrays stopped an `rbd snap rollback` for over 30 s, attached the disk, and wrote and drained it. When `rbd` woke, its writes landed on the guest's, under the live owner.

## Cause

`rbd_blocklist_on_break_lock` was off, because the fence bans the last owner. But the fence names only Tandem's clients, and librbd broke anybody's lock.

## Fix

A login looks at the lock first (`rbd/image_lock.rs`). It bans a silent holder as a fence would, brings that map to every placement group, and only then breaks the lock.
An image with a stamp [waits for the operator](takeover-cuts-rbd-rollback-short.md) instead.
`disk remove` and `disk resize` do the same before they write to an image. The setting is on again, for a holder that comes just after the look.
Tandem breaks locks through librados, since librbd would now add to the blocklist a second time in each fail-over.

## Test

`a_program_that_falls_silent_with_the_lock_is_banned` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

One more read at each login. No machine collects such a ban, since none can tell that the program has ended.
