# A restarted daemon carried out a killed guest's write

A tester of second writers killed a QEMU while its daemon was down. The new daemon let a tool write, since that QEMU was dying, and then served the ring that the old relay handed over.

## Cause

A hand-over was never judged, and the dying QEMU stayed on the list of those that were expected back.

## Fix

A holder that a newcomer passes is struck off. [The gate](../one-gate.md) serves no hand-over whose socket is closed, or whose QEMU has been killed.

## Test

`a_killed_guest_that_is_handed_over_repeats_no_write_after_the_next_writers`, in `crates/frontend/tests/frontend/gate.rs`.
