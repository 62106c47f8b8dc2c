# An arriving LUN broke its neighbours' session

## How it showed

A tester of the arrays migrated a disk to and fro beside others that made large writes. Now and then an arrival failed all of their commands, and they fenced again. Nothing was lost.

## Cause

The fence sends LOGICAL UNIT RESET on the shared session. libiscsi 1.19 gives that the CmdSN of whatever is first in its queue. If that is a write's data, the number is old, and libiscsi ends the connection.

## Fix

libiscsi gets a reset only when it has nothing to send, and no new command until then.

## Test

`the_reset_of_a_lun_that_arrives_breaks_no_large_write_of_its_neighbour` in `crates/array/tests/iscsi_sharing.rs`.

## Cost

A reset waits for the data that is already queued.

## What is left

By reading, libiscsi's own answer to a target's NOP-In can go the same way.
