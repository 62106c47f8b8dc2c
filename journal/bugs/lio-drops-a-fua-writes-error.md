# LIO dropped the error of a write with the FUA bit

## How it showed

Destage had just learnt to [repeat writes durably after a failed flush](failed-fua-write-hides-lost-destage.md). On LIO with `fileio` and `write_back`, a drain then succeeded over an unwritable sector,
and the guest later read old data. Write-throughs, frames and stamps had always been written in the same way.

Found while [a failed FUA write](failed-fua-write-hides-lost-destage.md) was being fixed; by whom was not recorded.

## Cause

For such a write LIO syncs the range in its file, and ignores the result. Linux reports a failure only once, so the error is gone, whether it was this write's or another's.

## Fix

The FUA bit is never used. A durable write, the copy of the fence included, is a plain write followed by SYNCHRONIZE CACHE, whose result LIO does report.

## Test

`a_durable_write_fails_on_a_target_that_reports_a_failed_sync_only_to_a_flush` in `crates/array/tests/iscsi_errors.rs`.

## Cost

On iSCSI, each durable write and each login takes one more round trip, and a target with a volatile cache must flush all of it. A LUN whose flushes always fail takes no durable write and no login,
where it used to block only destage and takeovers.
