# A target's ping ended a healthy, busy session

## How it showed

Found by a tester of the arrays, on tgt with `nop_interval` set. During destage the session ended with `outqueue[0]->cmdsn < expcmdsn`, and the log blamed the array. Every LUN of
that session was fenced again. Nothing was lost.

## Cause

libiscsi 1.19 gives its answer to a ping the CmdSN of whatever is first in its queue. If that is a write's data, it then finds the number too old, and ends the connection.

## Fix

The screen answers pings itself, between two of libiscsi's PDUs. libiscsi still gets each ping, for its news of the command window, but with a tag that asks for no answer.
The screen now reads the header of each PDU that it sends. That cost was not measured.

Holding a ping back until libiscsi's queue is empty was not tried: a request for data that is still on its way to libiscsi could fill the queue again.

## Test

`a_targets_pings_are_answered_while_the_data_of_writes_is_queued` in `crates/array/tests/iscsi_sharing.rs`.
