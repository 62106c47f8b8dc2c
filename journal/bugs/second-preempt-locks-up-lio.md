# A second PREEMPT AND ABORT locked up LIO

## How it showed

The drive behind a LUN stalled for 7 s, and the owner's connection closed meanwhile. The target's kernel then took no login on any portal until it was
reset, and all of its guests hung.

Found by the review of eb67427.

## Cause

A new login's PREEMPT AND ABORT waits for the old session's slow command, and LIO answers nothing else on that session meanwhile. After 4 s the owner took
the path for dead, logged in again, and preempted the key whose own PREEMPT was still waiting. Linux 6.1 spins in the kernel until that one ends, and the slow
command then never completes. Another host's takeover could do the same.

## Fix

A login first reads the copy of the fence, so on a stalled drive it waits before it has registered anything.

That is not enough if only writes are slow. Giving a PREEMPT more time was rejected: any limit is reached in the end, and it does not restrain another host.
Instead the LUN shows the danger. A holder writes the copy of the fence only after its PREEMPT has been answered, so a holder whose key is above the copy may have one running.
A taker that finds this for a second sends LOGICAL UNIT RESET, which waits without spinning, and preempts afterwards (`iscsi/taker.rs`). This also covers a target
on which the second PREEMPT would return at once, with the first owner's write still running.

## Test

`lio_survives_two_takeovers_while_its_drive_is_stalled` and `lio_survives_two_takeovers_while_only_its_writes_are_stalled`, in `crates/array/tests/iscsi_fence.rs`.

## Cost

Each login reads one more sector. A login that follows one which was cut short takes a second longer, and other readers of the LUN see a reset.

## Attack

Under three writers, LIO's drive stalled for about 20 s, three times for writes only and once for everything. Meanwhile the owner was killed, two hosts in turn were paused or killed 5 s into their takeovers, and a fourth took the disk.
Each time the disk had drained a second after the stall, and every block was right.
