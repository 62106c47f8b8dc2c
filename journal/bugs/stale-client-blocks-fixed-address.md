# A stale client kept the rightful guest from the fixed address

## How it showed

A client whose attachment had ended sent a socket that lingers to the disk's fixed address, and then connected 600 times. The rightful guest was no longer answered there.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

An address has one thread that closes descriptors, and stops accepting while 256 wait for it. Stale and rightful clients shared the fixed address's.

## Fix

A connection at the fixed address gets a closer by its standing: the attachment's own, or one for the disk's stale clients. A new attachment has a new one, so the connections that it makes stale
keep the old. While the stale clients' closer is full, they alone are refused.

That is not enough, because a refused connection must be closed too, and a stale client can put a lingering socket in each. But a signal ends that wait, and the kernel then closes the socket in the
background. So a closer's thread is now sent `SIGURG` every millisecond while it runs. No signal ends the wait for a FUSE server's flush, but that happens only to a descriptor that has been
read, and a refused connection is never read.

## Test

`a_stale_clients_descriptors_do_not_keep_the_rightful_guest_from_the_fixed_address` in `crates/frontend/tests/frontend/descriptors.rs`. It uses lingering sockets. FUSE needs privileges, and has no test there.
It was tried by hand: a stale client sent a file whose flush was never answered, on 600 connections. The rightful guest was served with the fix, and not without it.

## Cost

The daemon handles `SIGURG`, by doing nothing. A stale client that never stops connecting still shares the listener's queue with the rightful guest, and each of its connections can take a millisecond.
