# An operation that the kernel put off counted as a fault of the drive

## How it showed

It was found by reading. io_uring can complete a read or a write with `EAGAIN` or `EINTR`, or with fewer bytes than were asked for. Each counted against the device.
It was never seen in a run.

## Fix

The whole operation is submitted again, up to 16 times. Going on from where a short transfer ended was weighed: it would have to cut lists of buffers at a place
that direct I/O may not accept. Writing the same bytes again is safe, since nothing has been acknowledged from them. The deadline still runs from the first try.

## Test

`a_read_that_is_put_off_or_cut_short_fails_only_if_that_keeps_happening`, in `crates/runtime/src/flash/device/ring.rs`. It supplies the kernel's answers itself.

## Cost

Each operation keeps a copy of its 64-byte submission. A read that a bad sector cuts short is tried 17 times before it fails.
