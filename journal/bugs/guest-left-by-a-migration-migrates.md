# The guest that a broken migration left behind took its disk back

It is fixed for a migration, and [open for saved memory](#what-is-left-and-why).

## How it showed

`virsh migrate` from h1 to h2 lost its connection to h2 in place of the last answer. libvirt ran the guest at h2, and resumed it at h1 as well. `virsh` had reported an error, so the guest
was sent from h1 to h3 instead. That succeeded. The stale guest's next write was acknowledged over a block that h2's guest had written, and h2's guest got errors. Both front ends did it, on real processes.

Found by a tester of [the fix for a forced-out guest](forced-out-guest-migrates-back.md#attack).

## Cause

That fix counts forces, and a handover is none. Both guests had the disk's count. The hook still did not know that a guest arrives from the host that has its disk.

## Fix

**A guest may arrive only from the host that its disks are attached to.** The hook names the guest's host in its definition: at a boot or a restore by `virsh metadata`, and at a migration in the definition that it
hands back. For an arrival it compares the name that came with the entry, before it prepares the disk and again afterwards. libvirt runs one guest of a name on a host, so the disk cannot follow the other guest there.

That also keeps a guest from migrating which has lost its disk to a mistaken `migrate --finish` or `--abort`.

Counting every handover would have refused each saved guest whose disk is moved for it, and each hot-plugged disk that had ever migrated.

## Test

`a_guest_whose_disk_was_handed_to_another_host_does_not_migrate` in `lab/e2e/tests/guests/libvirt.rs`, for a guest that has booted and one that has arrived. The first case was run again with both front ends, and is refused.

## Cost

Every boot under libvirt now leaves a `virsh metadata` behind. A rightful guest is refused if its definition names another host, as an old one given to `virsh migrate --xml` may.
[The runbook](../../docs/runbook.md#a-guest-may-not-migrate-or-be-restored) says how to take the name out.

## What is left, and why

A definition that names no host is not checked, so that a guest which is running already, or whose metadata a tool has dropped, can still migrate.

A stale guest that is left running can migrate again if the operator brings the disk back to its host. It can also be saved, and restored on the host that has the disk. The name is no help there, since a saved guest may rightly move with its disk. Nor is a guest refused that was saved in good order, and whose disk another
has used since without a force. Telling these from a rightful guest takes a record of each boot and arrival in the entry, which has not been tried. `lab/known-issues/guest_left_by_migration_is_restored.py` and `guest_left_by_migration_meets_its_disk.py` beside it show the stale guest's two ways, and are expected to fail.
