# A clean restart beside a dead owner stranded dirty data

## How it showed

A host died, and a moment later a rolling upgrade restarted the standby of its disk. The mirror had every write, but the disk was never repaired or drained: it waited for the dead host. The audit's
`stranded` failed in 10 rounds of 12.

Found by the review of eb67427.

## Cause

A member that has restarted may be on an old copy of its flash, so a takeover cannot believe it while the owner is silent too.

## Fix

What a takeover believes is unchanged. A daemon that is asked to stop first pings every owner that has it in a write set, and stays for up to 10 s while one does not answer. The caretaker seals it
within that time. A token of clean shutdown on the flash would need no wait, but a copy of the device that was made across the shutdown has the token without the last records.

## Test

`a_member_that_is_asked_to_stop_waits_for_a_dead_owners_caretaker_and_for_no_live_owner` in `lab/sim/tests/caretakers.rs`, and
`a_standby_that_is_restarted_beside_a_dead_owner_strands_nothing` in `lab/e2e/tests/hosts.rs`.

## Cost

A stop can take 10 s longer, in which the host's own guests run on. A standby that crashes beside a dead owner still makes the disk wait, and so does an owner that dies in the moment between
answering that ping and dropping the member.

## Attack

The audit's `stranded` passed ten rounds of ten. A mirror whose owner was well and under load stopped in 40 ms.
