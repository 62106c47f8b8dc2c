# A stale copy took a disk at a printed address from a saved guest

A tester of the clients found this.

## How it showed

libvirt left an NBD guest at both ends, with its disk at a printed address. The source's guest wrote on, and was saved. The copy's first write took the disk 20 s later (6 acknowledged, 2 on disk).

## Cause

The hook told the daemon of a save only while it settled a disk at a fixed address. So the intent and the source's ticket both stayed, which is what a guest that has left looks like.

## Fix

The hook reports the save for a printed address too, and the source ends a migration that has a copy.

## Test

`a_save_at_the_source_shuts_the_copy_out` in `lab/e2e/tests/guests/printed.rs`.

## Cost

None.
