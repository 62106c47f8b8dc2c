# A VMM that shrank its memory hung its host

The audit's `hostile` scenario found a data thread stuck for good, just after a VMM had shrunk a file that it shared. No release had this bug.

## Cause

The handler that [notes a crash](../crashing-disks.md) also caught SIGBUS. It keeps a lock for good, since it takes the process to be ending. But the handler behind it mends a shrunk mapping, so the daemon ran on, and its next request to the array waited for that lock.
The handlers are in that order if something was mapped before the run began, as flash in memory is.

## Fix

SIGBUS is no longer noted. So a disk whose library dies of that signal is not held back by its own daemon.

## Test

`lab/audit/audit.py hostile` failed five rounds of five, and passed six of six with the fix. `a_mapped_file_that_shrinks_is_no_crash` in `crates/runtime` has the same order of handlers.
