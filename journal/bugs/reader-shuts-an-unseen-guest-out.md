# A reader shut an unseen guest out

A tester of second writers found this in [the fix for writers that are out of sight](restart-forgets-a-writer-behind-a-fork.md). No release had it.

## How it showed

The daemon ran in a PID namespace of its own, and restarted under an idle NBD guest. Somebody ran `qemu-img info`. Every later write of the guest failed.

## Cause

An unseen `qemu-img` passes for a guest, and a guest gets its place as it connects. The absent guest was displaced at that moment, although nobody had written.

## Fix

The gate displaces at the first write of any holder, and that write waits until this is on record. No connection skips the gate while its write would displace somebody.

The same mistake was in two more places.

- The reader also ended the absent guest's count as a guest, so `disk migrate --finish` could take its disk. That too now waits for a write.
- An unseen writer was struck off the list as it connected again, and had no place until it wrote. Another could write in between, unnoticed. It now gets a tool's place back at once if it may write. Otherwise it stays on the list, where a write still displaces it.

## Test

`a_reader_that_passes_for_a_guest…` and `nobody_writes_between_an_unseen_writers_return…` in `crates/frontend/tests/frontend/absent_writers.rs` fail without the fix. `a_newcomers_first_write_shuts…` checks that the later displacement misses nothing.
The tester's script no longer shows the bug.

## Cost

An unseen guest that has ended during a restart counts beside its successor until that writes. A migration before then may need `--finish --force`.

## What is left

An unseen guest cannot come back for as long as such a reader is connected. Before Linux 6.9 nobody is displaced, and the reader still ends the absent guest's count.
