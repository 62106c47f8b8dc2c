# A saved guest resumed on an image that had been restored

## How it showed

A tester of the operator's tools detached the disk of a guest that had a managed save, rolled its RBD image back, and ran `disk attach --accept-restore`. `virsh start` resumed the guest, which wrote its later state over the restored one.

## Cause

The ticket was voided only if a stamp showed the roll-back, and this image had no room for a stamp.

## Fix

`--accept-restore` voids the ticket of any run under an earlier attachment, whatever the volume shows. A guest that has started since keeps its own if the command is repeated.
Voiding it at every detach would have refused each saved guest whose disk was detached for a backup.

## Test

The simulator's `a_restore_that_no_stamp_shows_ends_a_saved_guests_ticket_and_not_its_successors`.

## Cost

After a needless `--accept-restore`, saved memory needs `disk attach --resume`. A shared disk has no ticket, and is not covered.
