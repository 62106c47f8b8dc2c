# A flash file was written through the page cache

## How it showed

A flash file on ext4 with `data=journal`, or on Btrfs, was accepted although the manual says that a file without direct I/O is refused. After 500 writes of one sector, 1,643 and 1,013 of its pages were cached.
Each such write made the drive write 33 and 145 sectors, against 2 on plain ext4. The page cache writes a whole page again, with the acknowledged records that share it, so a power cut could damage those.

## Cause

The daemon expected `O_DIRECT`, or a trial read, to fail with EINVAL. These file systems accept both, and use the cache. The daemon did ask `statx` for the alignment, but took an answer of 0 to mean "unknown".
It means "no direct I/O" when the answer's mask has `STATX_DIOALIGN`. Btrfs gives no answer, and does direct I/O only in whole blocks.

## Options

Asking `mincore` whether the trial read has left its page in the cache would work for every file system and kernel. But any other reader of the file, such as `tandem doctor` or a backup, could then make a start fail by chance.
It also needs a file with data, so it would come after formatting, and `doctor` could not use it. The two static checks were chosen instead.

## Fix

`direct_io_alignment` in `crates/runtime/src/flash/device/mod.rs` refuses both cases before anything is written. `doctor` asks the file system through a file with no name if the flash does not exist yet.

## Test

`a_file_system_that_only_pretends_to_have_direct_io_is_refused_before_anything_is_written` in `crates/runtime/src/flash/tests.rs`.

## Cost

A host that has such a file does not start until the file has been moved to another file system. It keeps its id and its records there.

## Older kernels

Linux before 6.1 does not answer that question, so `data=journal` went unnoticed there. `journals_data` now also reads ext4's options in `/proc/fs/ext4`, and the file's own `j` attribute.
The same test checks the first of those by itself. It has not been run on such a kernel.
