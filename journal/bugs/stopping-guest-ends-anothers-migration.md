# The hook settled migrations wrongly when a guest stopped

## How it showed

Testers of the hook found three ways.

- One guest of a shared disk stopped while another was migrating. The disk moved at once, and the migrating guest got errors.
- With etcd away for two seconds, the hook exited with 0 and left the migration unsettled.
- A guest was saved at its destination before its idle disk had followed. The hook aborted the migration, which ended the guest's ticket.

## Cause

`settle` took any migration of the disk for the stopping guest's own, and any stop at the destination for a migration that had failed. It also read the disk's view, which shows no migration without etcd.

## Fix

It reads the entry, and so waits for etcd. It leaves a shared disk's migration alone while anything else uses the disk on this host, unless this guest has just migrated.
A save at the destination finishes the migration, if the source says that nothing uses the disk there. Finishing only after libvirt has logged `migrated` would have stranded the disk when an operator destroys the source of a migration that broke at its end.

## Test

`a_guest_that_stops_leaves_the_migration_of_another_guest_of_its_shared_disks_alone` and `without_etcd_a_guests_end_does_not_claim_to_have_settled_its_migration` in `lab/e2e/tests/libvirt_hook.rs`.
`a_guest_that_is_saved_before_its_disk_has_followed_it_can_be_restored` in `lab/e2e/tests/guests/tickets.rs`.

## Cost

Without etcd, each stop holds libvirt up for 15 s. If a tool has a shared disk open at a destination that gives up, the migration is left for `disk migrate --abort`.

## A forced-out guest did the same

A tester of the clients destroyed a forced-out guest while its successor, of another name, was migrating to that host. The hook aborted the migration, and the successor got I/O errors. The first fix had looked only at shared disks.
The hook now leaves a migration alone if its daemon says that a guest of another name has the disk there. That costs one call, of at most 3 s.
The test is `the_end_of_a_forced_out_guest_leaves_its_successors_migration_alone` in `lab/e2e/tests/guests/tickets.rs`.
