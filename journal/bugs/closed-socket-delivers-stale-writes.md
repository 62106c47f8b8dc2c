# A closed socket delivered a stale owner's writes to a LUN without a reservation

## How it showed

An owner was cut off from tgt while it destaged. Another host took the disk over, and its guest overwrote the same blocks and drained them. The LUN was then mapped anew, as is done to grow it.
When the cut healed, the guest read older data in up to 10 of 64 blocks. It made no difference whether the old daemon had given its session up, had been killed, or was paused.
The same happened to the plain image after `disk remove`, although the old daemon had been restarted as [the guide](../../docs/san.md#backups-and-leaving) asks.

Found by a tester of the clients and connectors.

## Cause

A kernel goes on retransmitting what is in a socket, even a closed one. The target still had the session. The fence assumed that a target loses its reservations only together with its sessions.

## Fix

A command that has not left its host is discarded when its session ends, and a session ends when it has stood still for 6 s:

- The socket has `SO_LINGER` of zero, so any close discards its contents, even that of SIGKILL.
- It has a `TCP_USER_TIMEOUT` of 6 s, so the kernel gives up while the daemon is paused too. That timer also runs while a slow target's window is shut, so a daemon that runs extends it for as long as that lasts.
- A daemon that wakes from a pause of 6 s ends the session before it sends what it had ready.

## Test

`a_session_that_has_ended_sends_nothing_more`, `the_kernel_gives_up_the_commands_of_a_paused_process` and `a_process_that_wakes_from_a_pause…` in `crates/array/src/iscsi/screen.rs` each failed without the fix.
`a_target_that_stops_reading_for_a_while_keeps_its_session` holds the extension. The four cases above were run again on real processes with packet loss, once each, and lost nothing.

## Cost

Connections end with a TCP reset, which is not sent again. So a target keeps the session of a host that was cut off until its own keepalive or ping notices. An owner that was paused for 6 s logs in again.

## What is left, and why

A write that has left its host cannot be recalled, and no SCSI write is conditional on there being a reservation. So it still lands if something on the way has acknowledged it, as a TCP proxy does, and delivers it
after the LUN has lost its reservation: `lab/known-issues/held_write_lands_on_unreserved_lun.py`. By reading, so does one whose host stands still for under 6 s, if the takeover, the overwrite and the loss of the reservation all fit in that time,
or one whose whole machine is frozen with its clock, or whose daemon is paused between its look at the clock and the system call that follows.

Only the target can end another host's session. TARGET COLD RESET asks it to, but ends the sessions of all its LUNs. An idle owner could look at its reservation each second, and take it again. That would narrow the gap for an attached disk,
but not close it, and do nothing for one that is detached or removed. Neither was tried.

## Attack

A tester of the fix, who had not written it, found that **the limit of 6 s does not hold for a cut that follows a stall of the target.** While the window is shut, the daemon extends the kernel's limit even if its probes go unanswered.
Only the second unanswered probe ends the session, and by then they are some 6 s apart. After stalls of 3 to 11 s, the socket outlived the start of the cut by 8 to 13 s. With a stall of 4 s and a cut of 7 s, old writes landed
in 6 runs of 6, and in none of 3 with a stall of 0.3 s: `lab/known-issues/write_outlives_cut_after_a_stall.py`. There the target has a small receive buffer, and the new owner has detached the disk.
This is still open, and no fix has been tried. Ending the session when a probe is unanswered and nothing has been heard for 6 s should bring it back to about 6 s, but one lost probe would then end a slow target's session.

No slow or lossy target was kept from making progress. Drains of 40 to 50 s ran with and without the fix: through a proxy that read 30 or 200 KiB a second, through one that stopped for 7 s at a time, and with 30% or 45% of the owner's packets lost.
The fix ended no session behind a proxy. With losses, at most one session ended in each run, for the older reason that the target had gone silent. At 45% either build all but stood still.

The four new tests passed 24 times of 24 on two cores of an overloaded machine, and `held_write_lands_on_unreserved_lun.py` showed its bug 5 times of 5.
