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

## Attack

A tester of this fix tried it under a real libvirtd. These did no harm: 24 boots at once and their migrations; a migration straight after a boot, and after a restore on another host; managed saves; persistent, peer-to-peer and
post-copy migrations; a guest that had been started before the hook was upgraded. No process outlived a boot that succeeded. libvirtd was not run under systemd. Two bugs were found and fixed:

- **A guest that moved while its disk was unplugged kept its old host's name**, and was refused at its next migration with a disk. The hook now takes the name from a guest that has no disk to follow.
  The test is `a_guest_that_moved_while_its_disks_were_unplugged_migrates_with_them_again` in `lab/e2e/tests/libvirt_hook.rs`.
- **An arrival that was held up for 30 s between libvirt's two calls passed for a boot**, because its note had aged. A rightful guest was refused, and a stale one was let in on the host that had its disk. A note with a mark and
  a tripwire now does not age, since it can announce no other definition. On a host with no `/etc/libvirt/qemu` there is no tripwire, and the note ages as before. The test is `an_arrival_that_was_held_up_is_still_known_by_its_mark_and_tripwire` in `crates/tandem/src/libvirt/note.rs`.

Two are open, each with a script in `lab/known-issues`. An arrival still passes for a boot if another hook drops its mark (`arrival_without_its_mark_passes_for_a_boot`). And a failed boot's `virsh metadata` tries for a minute, so
it can reach the guest that gets the same id from a restarted libvirtd (`failed_boots_count_reaches_another_guest`). The host's name is right for that guest too, but the count of forces is not, and it is refused. No fix was tried for either.

A hook from before this fix leaves the name as it is. So a guest that is named by a newer hook, and then received by an older one, is refused by the next newer one until the name is taken out. From 0.3 on every hook has the fix.

Another tester attacked those two fixes under a real libvirtd. The notes of refused and of offline migrations were made an hour old. None let a guest start on a second host, even from a definition that had been undefined again, and none hindered a rightful boot, restore or migration.
An arrival that was held up for 31 s was refused for a stale guest, and let in for a rightful one. A guest that had moved unplugged, by a migration or by a save, migrated again with its disk. Nothing was found.
