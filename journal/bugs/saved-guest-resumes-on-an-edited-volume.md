# A saved guest resumed on a volume that had been edited

A tester of the operator's tools saved a guest, detached its disk, and wrote to the plain image. `virsh start` attached the disk again, and resumed the old memory on it.

## Cause

A detach kept the ticket. [That was chosen](saved-guest-resumes-on-a-restored-image.md) so that a saved guest's disk could be detached for a backup. But Tandem cannot tell a tool that reads a detached volume from one that writes to it,
and already drops its cache and its maps of changes for that reason. A backup of an attached disk needs no detach.

## Fix

The rule is `DetachEndsTicket`. A detached disk's ticket admits nobody, and its next attach voids it. The refusal names `disk attach --resume`.

Voiding the ticket in the detach would have been one line. It would have missed a disk that 0.6.0 had detached, and one that a recovery brings back detached. Nothing new is stored.
A managed save, Nova's suspend and the move of a stopped guest's group leave a disk attached, so they need no new step.

## Tests

The simulator's `a_saved_guests_disk_is_detached`, and `a_guest_whose_disk_was_detached_is_restored_only_if_vouched_for` under libvirt.
The story of `--accept-restore` now moves its disk in place of a detach, which would have ended the ticket by itself.

## Cost, and what is left

A saved guest whose disk was detached only to be read needs `disk attach --resume`. A host of 0.6.0 that attaches the disk still keeps the ticket. A shared disk has none.
