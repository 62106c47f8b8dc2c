# A group that had half arrived was split

## How it showed

A tester of groups migrated a guest that then wrote to only one of its two disks. When the destination fell silent, a fail-over or a force moved that disk alone and exited with 0. The stale guest later took the other.
`--abort` of the disk that had arrived exited with 0, and aborted nothing.

Another tester found that a force left out a disk that had never had a ticket, and that migrating an unplugged disk took its former guest's root disk along.

## Cause

Each command had its own idea of a guest's disks. A force went by host and ticket, a fail-over by attachment, and an abort by intent.

## Fix

One function of the entries, `guests_disks`, now serves them all. It joins a disk that has arrived with those that are on their way to the same host, and parts two disks whose tickets are of different runs.
Joining any two disks that have a host in common was simpler. But the death of a host with a spare disk would then have taken the others from a guest that still ran at its source.

A group that is forced back to its source gets new attachments for every disk, since the guest there has lost one. At the destination, a force that names an arrived disk finishes the migration and then ends the guest.
If the source is silent, it brings the other disks to that guest instead.

## Tests and cost

The unit tests of `guests_disks.rs`, and `a_group_that_has_half_arrived_is_taken_whole` in `lab/e2e/tests/groups.rs`. A fail-over reads each group that has a migrating disk.
A group that has half arrived cannot migrate on before `--finish`.
