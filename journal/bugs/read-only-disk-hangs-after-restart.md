# A restart hung the reads of a disk that had been set read-only

## How it showed

A tester of the front ends set a disk `--read-only` under an NBD guest, and restarted the daemon cleanly. The guest's reads hung until the disk was writable again.

## Cause

The handshake told every connection that the export was read-only. A QEMU that has opened the disk for writing hangs up on that, and tries again without end.

## Fix

A process that is returning after a restart is not told. Its writes still get `EPERM`.

## Test

`a_guest_whose_disk_has_become_read_only_still_reads_it_after_a_restart` in `crates/frontend/tests/frontend/returning.rs`.

## Cost

None. A guest behind a proxy that forks went on waiting, until [its proxy stood in for it](restart-forgets-a-writer-behind-a-fork.md).
