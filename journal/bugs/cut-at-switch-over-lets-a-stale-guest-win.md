# A cut at the switch-over let a stale guest win

A tester of the clients found this.

## How it showed

The destination's cable was pulled as libvirt made its last call of a migration. The source resumed its guest, whose writes were acknowledged. When the cable was back, the copy at the destination took the disk and overwrote them.

## Cause

A destination's guest was admitted once, and could then take the disk however late it came.

## Options

| option | verdict |
| --- | --- |
| End the intent when the source's device starts again. | A pause and a relay's hand-over look the same, and over NBD the daemon sees nothing. |
| Have the source's hook end it. | libvirt calls no hook at the source when a migration fails. |
| End it when the destination has been silent. | libvirt may still complete the migration, if only the daemon was away. The guest would then lose its disk. |
| Compare the times of the arrival and of the source's last write. | It needs a new message, and an NBD guest is not seen to arrive until it writes. |
| After a silence, wait to see which end libvirt keeps. | Chosen. |

## Fix

A source whose destination has been silent for 5 s no longer hands over. It also swaps the entry once, so that a swap which the destination had sent cannot land late. A destination takes the disk from a live source only within 5 s of its guest's arrival.
The disk moves when the hook or the operator finishes the migration, when the source's host is dead, or when the source's QEMU has been gone for 20 s with its ticket still valid (`DoubtLateArrival`).

## Test

`a_guest_from_a_failed_switch_over_takes_the_disk` in `lab/sim/tests/rules` fails without the rule.

## What a tester of the fix found

The source's hook finished the migration however its guest had ended. Saving or stopping that guest thus gave the disk to the stale copy after all. The hook now only ends the ticket, so such a saved guest needs `migrate --abort` and `attach --resume`.
Our first mend aborted after a save, which a source's key may not do. The new test passed with that, and only the tester's script showed it.
The test is `a_guest_that_is_saved_or_stopped_at_its_source_finishes_no_migration` in `lab/e2e/tests/guests/tickets.rs`.

An NBD guest whose first write came long into the silence still counted as just arrived, and took the disk. The destination now also counts from when it last heard the source.

A ticket that was void from the start passed for a guest that had been stopped, so a rightful guest could wait for ever. The source now remembers whether there was one.

## Cost

If the destination's daemon is away for over 5 s during a migration, the guest's first write waits until libvirt has ended the source's QEMU. The disk then moves by a takeover, and starts with a cold cache. A destination that runs 0.4.0 does not take it over, so its guest waits 20 s more.

## What is left

The stale guest can still win if libvirt's own connection breaks without 5 s of silence between the daemons, and the source writes before the destination has the disk. An NBD guest that is slow to write makes that likelier.
It can also win if either daemon restarts, or the source dies, while the guest runs at both ends. No script shows these yet.
