# iSCSI's "Target Failure" counted as success

## How it showed

A portal answered one command with the response code 01h and a status byte of zero. A read then gave the guest zeros, and a write was taken for done. Neither tgt nor LIO was seen to send this.

Found by the review of eb67427.

## Cause

The status means nothing unless the response code is zero. libiscsi 1.19 passes the status on, and keeps no trace of the code.

## Fix

| option | why not, or why |
| --- | --- |
| Put a random word in a read's buffer | It does nothing for writes and flushes. |
| Peek at the socket before libiscsi reads it | libiscsi reads on until the socket is empty, so it can take an answer that came after the peek. |
| **Stand between libiscsi and its connection** | Every answer is seen first, whichever release of the library is installed. |

Once TCP has connected, libiscsi's descriptor is replaced by one end of a pair of Unix sockets. `iscsi/screen.rs` copies bytes both ways, follows the target's PDUs, and ends the session at a response code
that is not zero. The host then logs in again, and repeats what was not durable.

## Test

`a_target_failure_is_no_success` in `crates/array/tests/iscsi_errors.rs` covers a read, a write, zeros and a flush. The module's own test cuts the stream everywhere, with and without header digests.

## Cost

All of a LUN's traffic is copied twice more on the array client's thread, and a session has three more descriptors. A guest's write to flash does not pass that way.

## Attack

The screen was read for PDUs in pieces, digests, back-pressure and a peer that closes, and nothing was found. A daemon had the same descriptors and memory after 40 dropped connections and 8 s of
refused ones. A write of 16 MiB to a target that was stopped for 20 s was answered, and read back right.
