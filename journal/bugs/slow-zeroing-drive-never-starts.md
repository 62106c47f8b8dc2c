# A drive that writes its zeros never got through its first start

## How it showed

A drive of 8 GiB zeroed 1 GiB a second, and its daemon was stopped after 6 s, as systemd does after ten minutes. Each of three starts zeroed the first 6 GiB, and none finished.
For 3 TB that needs only a drive that zeroes at under 5 GB/s.

## Cause

Formatting took a successful `FALLOC_FL_PUNCH_HOLE` to mean that the drive needs no writing. On a block device it means only that the drive has a command for zeros. The daemon also never asked systemd for more time.

## Options

Formatting needs only the marks at the segments' ends, so the zeroing could go altogether. It stays, because it tells the drive that its space is free, and removes old records where that is cheap.
Noting how far a formatting has got would need a superblock before the flash is usable, and would still take hours.

## Fix

Zeroing gets one minute, and the marks are written whatever came of it. While any step of opening the flash moves, the daemon asks systemd for ten more minutes. A step that hangs still has its own deadline.

## Test

`a_drive_that_is_slow_to_zero_is_not_zeroed_to_its_end` in `crates/runtime/src/flash/format.rs`, and `systemd_is_asked_for_more_time_while_the_work_moves` in `deadline.rs`.

## Cost

Such a drive keeps old data between its segments' ends, as one without that command always did.
