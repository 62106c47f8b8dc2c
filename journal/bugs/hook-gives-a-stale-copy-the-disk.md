# The hook gave a stale copy the disk

A tester of the clients found this.

## How it showed

libvirt left an idle NBD guest at both ends. The source's guest wrote on and was stopped. The stale copy then overwrote those writes (6 acknowledged, 2 on disk), after it was saved and restored, or after a refused try to migrate it back.

## Cause

The hook finished the migration in both. At the source it took the `release` of the refused arrival for a guest's departure, since any reason that it did not know counted as one.
At the destination it took a save for proof that the guest had moved, although the source's ticket was void.

## Fix

A run that never began, or for which libvirt gives any other reason, finishes nothing. A copy has no ticket once its source's is void, so its save aborts the migration, and its restore is refused.

## Test

`a_copy_whose_source_was_stopped_gets_the_disk_neither_by_a_way_back_nor_by_a_save` in `lab/e2e/tests/guests/tickets.rs`, and `a_copy_whose_source_was_stopped_has_no_ticket_to_resume_with` in the simulator.

## Cost

If the operator destroys a source's paused copy without `migrate --finish`, and saves the rightful guest before it has written, the restore needs `disk attach --resume`.
