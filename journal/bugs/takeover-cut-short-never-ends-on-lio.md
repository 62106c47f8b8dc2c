# A takeover that a stall cut short never ended on LIO

## How it showed

`an_owner_paused_in_mid_destage_cannot_change_the_lun_after_a_takeover` failed once, while its LUN was on a very slow drive. The taker's first login got no answer in 15 s.
Five minutes later the disk still waited, with "it is reserved for another". The end of the stall does not help. Nothing is lost.

Found by a developer, who ran the tests on a throttled drive.

## Cause

LIO behaves as if it had one flag for each initiator name and LUN, which says "registered". Adding a registration sets it, and removing any of that name clears it. Changing a registration's key leaves it alone. Without it, a PREEMPT gets a conflict.

1. The old owner holds the LUN under the usual name, and the taker has the same name.
2. The taker registers through its first session, and may not preempt its namesake. It preempts through its second, which clears the usual name's flag.
3. That PREEMPT AND ABORT waits for the stalled write, and the login is given up. So the first session's registration, which a finished login removes, stays.
4. Every later login must preempt the second session through the first. It only changes that one's key, and is refused.

So it takes two registrations under one initiator name, as when two hosts share it. With a name of its own, the same taker had the disk 3 s after the stall.

## Fix

A taker whose step is turned down gives up its registration and registers anew, before it looks and tries again (`register_anew` in `scsi/reservation.rs`).
It does so only if it has seen since that step that a lower key holds the reservation, so it never gives that up. It names its key in doing so, so a late command cannot remove a later token's.

A key that is away for a moment can make a higher taker's step fail, and in the model that taker then sometimes gave up. So a taker now gives up only if a step that was turned down twice is still needed.

Removing the first registration before the second session's turn was not chosen: a login can be cut short before that too, and it frees no LUN that is stuck already.

## Test

`a_takeover_that_a_stall_cut_short_on_lio_ends_after_the_stall` in `crates/array/tests/iscsi_fence.rs`. Without the fix, all 20 further logins fail.
The model in `the_fence_never_moves_back` now has such registrations, and PREEMPTs that work but end in a conflict.

## Cost

Up to five more commands for a step that is turned down. On LIO, that is in every takeover from a session of the same name.
