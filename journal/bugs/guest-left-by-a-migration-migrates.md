# The guest that a broken migration left behind took its disk back

It is fixed. The first fix covered a migration alone, and [tickets](#the-second-fix-tickets) cover the rest.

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

## What the first fix left

A definition that names no host is not checked, so that a guest which is running already, or whose metadata a tool has dropped, can still migrate.

A stale guest that is left running can migrate again if the operator brings the disk back to its host. It can also be saved, and restored on the host that has the disk. The name is no help there, since a saved guest may rightly move with its disk. Nor is a guest refused that was saved in good order, and whose disk another
has used since without a force. Telling these from a rightful guest takes a record of each boot and arrival in the entry.

## Attack

A tester of this fix tried it under a real libvirtd. These did no harm: 24 boots at once and their migrations; a migration straight after a boot, and after a restore on another host; managed saves; persistent, peer-to-peer and
post-copy migrations; a guest that had been started before the hook was upgraded. No process outlived a boot that succeeded. libvirtd was not run under systemd. Two bugs were found and fixed:

- **A guest that moved while its disk was unplugged kept its old host's name**, and was refused at its next migration with a disk. The hook now takes the name from a guest that has no disk to follow.
  The test is `a_guest_that_moved_while_its_disks_were_unplugged_migrates_with_them_again` in `lab/e2e/tests/libvirt_hook.rs`.
- **An arrival that was held up for 30 s between libvirt's two calls passed for a boot**, because its note had aged. A rightful guest was refused, and a stale one was let in on the host that had its disk. A note with a mark and
  a tripwire now does not age, since it can announce no other definition. On a host with no `/etc/libvirt/qemu` there is no tripwire, and the note ages as before. The test is `an_arrival_that_was_held_up_is_still_known_by_its_mark_and_tripwire` in `crates/tandem/src/libvirt/note.rs`.

Two stayed open until the second fix. An arrival still passes for a boot if another hook drops its mark (`arrival_without_its_mark_passes_for_a_boot`). And a failed boot's `virsh metadata` tries for a minute, so
it can reach the guest that gets the same id from a restarted libvirtd (`failed_boots_count_reaches_another_guest`). The host's name is right for that guest too, but the count of forces is not, and it is refused. 

A hook from before this fix leaves the name as it is. So a guest that is named by a newer hook, and then received by an older one, is refused by the next newer one until the name is taken out. From 0.3 on every hook has the fix.

Another tester attacked those two fixes under a real libvirtd. The notes of refused and of offline migrations were made an hour old. None let a guest start on a second host, even from a definition that had been undefined again, and none hindered a rightful boot, restore or migration.
An arrival that was held up for 31 s was refused for a stale guest, and let in for a rightful one. A guest that had moved unplugged, by a migration or by a save, migrated again with its disk. Nothing was found.

## The second fix: tickets

Four scripts showed what was left, on 0.3.0: a stale guest was restored, migrated once its disk was back, or arrived without its mark, and a failed boot's count reached another guest.

**A guest may resume only with the disk's ticket.** [The manual](../../docs/install.md#tickets) has the rule. `entry/ticket.rs` has the state, which is one of *never issued*, *void* and *valid*, and beside it the next run.

- The entry records the attachment and the QEMU process that a ticket was issued to. A write finds out from one flag whether that QEMU has the disk. If it has not, the write waits for a swap that voids the ticket (`Rule::VoidTicketFirst`).
- The check that counts is made at libvirt's `started` call, by the daemon, which sees `-incoming` on QEMU's command line. So no mark has to survive for an arrival to be checked. The earlier calls check too, so that a stale guest never gets an intent.
- The ticket took the place of the random mark that told an arrival from a second start.
- A recovery keeps the copy with the most changes. It voids the ticket if two copies have as many and differ, or if the other has seen more forces.
- The `virsh metadata` that a boot leaves behind now stops trying when the libvirtd that called the hook has gone. Ids are unique within one libvirtd's life.

| considered | why not |
| --- | --- |
| Void at every handover or detach | A saved guest could not follow its disk to another host. |
| Void when another QEMU connects | A restore's own QEMU connects before `started`, and a refused one would cost the rightful image its ticket. Tools would be missed. |
| Void in the background, without holding the write | The daemon can die between the answer and the swap. The simulator's story does that. |
| Replace the ticket in one step at a restore | With two disks, one could take the new ticket while the other timed out. The saved image would then be refused for good after a single fault. So each disk first records the next run, and the hook confirms when all have. If the confirmation is lost, the first write does it. |
| Make a boot's ticket at `started` | `virsh metadata` would start just as `virsh start` returns, and race with the caller's next command. From `prepare` it is already queued on the guest's lock. |
| Have the hook find QEMU's command line through libvirt's pid file | The daemon needs the process anyway, and the two may be in different PID namespaces. |
| Derive the ticket from QEMU's process, so that a hot-plugged disk gets it at its first write | The process is not known at `migrate`, the only call that can change an arrival's definition. |
| Name the guest by its UUID in `virsh metadata` | A failed boot's ticket would reach the next run of the same guest, which is the likeliest thing to follow. |
| Delete the counts of forces and the host's name | A 0.3.0 hook needs them until the upgrade is committed, and so does a disk that has never had a ticket. |

A wrong guess on the way: that a force need not void, since the next write would. The old guest could then have migrated between the force and that write, and taken the disk from a successor that had only read.

### Test

`lab/e2e/tests/guests/tickets.rs` has each case under real libvirtds, and `lab/sim/tests/rules/tickets.rs` the voiding across a crash and without etcd. `crates/tandem/src/libvirt/metadata.rs` has the failed boot.
The two tests of the first fixes now run on a shared disk, which gets no ticket.

### Cost

One swap for each disk at a boot or an arrival, two at a restore, and one at a voiding. The write that voids waits for etcd. A guest's own writes test one flag.

A rightful guest is refused, until the operator vouches for it, if its metadata was dropped, or if it hot-plugged a disk that has had another guest's ticket. So is one that is saved before `virsh metadata` has reached it, and
saved memory whose restore another hook refused after this one had admitted it.

A disk that has never had a ticket keeps the first fix's gaps until its guest next boots, arrives or is restored. Saved memory that is restored without libvirt is not checked, since nothing comes with it.

### Attack on the tickets

A tester who had not written them used libvirt 9.0 and QEMU 7.2, with a two-disk vhost-user guest and an NBD guest that both verify their disks. Five things did not hold.

**A snapshot of a running guest's memory was restored.** After `virsh snapshot-create-as --memspec`, more writes, `virsh destroy` and `virsh restore` of the snapshot's file, the guest found sectors that its memory
knew nothing of, on both front ends. The snapshot has the run's ticket, libvirt calls no hook for it, and the later writes are the guest's own. Now a run that ends without a save loses its ticket, and
the hook does not believe a ticket that a listed snapshot of memory has (`libvirt/snapshots.rs`). The first covers `--no-metadata` and other hosts, and the second a power cut or a later save. `-loadvm` counts as incoming.

| considered | why not |
| --- | --- |
| Admit only a ticket that the hook has marked as saved | If etcd is away at the save, the rightful guest is refused. |
| Compare the rings' positions with those at the device's last stop | It misses NBD and a reset device, and has 16 bits. |
| Void when QEMU logs its memory and then writes on | A cancelled migration looks the same, and a paused snapshot logs nothing. |
| Compare the time of the file with that of the last write | The hook is not told the file, and a copy has a new time. |

What is left needs both gaps at once: libvirt on the restoring host does not list the snapshot, and the run ended in a save or without a `release` call that reached etcd. The two images then come with the same
definition. `a_snapshot_that_libvirt_never_listed_passes_for_a_later_save_to_a_file` shows it. The cost is a swap at each stop, and that a `virsh save` is refused while a snapshot of the same run is listed.

**A hot-plugged disk that had once had another guest's ticket kept its new guest from migrating, and from being restored.** 0.3.0 allowed both. The daemon now gives such a disk the ticket that the same QEMU has on another disk.
It finds that in the ledger, which all shards share, so there is no new state. A guest that has a ticket on no disk still needs `--from`. Going back to 0.3.0's checks for it would have let in an arrival whose metadata was dropped.

**A running guest's first write could wait for etcd, however long after its start.** That was so for a hot-plugged disk, for a QEMU started by hand on a disk that had been under libvirt, and after `--resume`. The swap is now made when a running
guest connects, and the operator's vouching is used up in the background. A boot that fails after QEMU has connected therefore voids the ticket of saved memory, as one that succeeds always did.

**A guest could be left without its new ticket, and its next managed save was refused.** The `virsh metadata` stopped trying once the hook's caller had gone. That was at once if a site's script called the hook without `exec`, and also if libvirtd was
killed at the end of a restore. It now always tries once, and goes on while the guest's QEMU lives. The first guess was that a save had overtaken `virsh metadata`, but that was never seen, in 20 saves straight after a start.

**An emulator with another name got no ticket.** On a disk that had had one, its guest would have needed `--from` at every migration. libvirt gives every emulator `-name guest=`, so that now counts as QEMU.

These held: a kill of the daemon, of etcd or of libvirtd around each call of the hook in a migration and in a managed restore; cancelled and post-copy migrations; a power cut under a managed save; migrations after a force while the old host stayed dead;
and a guest that 0.3.0 had booted, through the upgrade and its commit. `lab/sim/tests/rules/random_tickets.rs` draws lives of boots, saves, tools' writes, moves, forces, crashes and restored registries, and checks that exactly the rightful guest resumes. 3,000 seeds found nothing.

Two things were only read. A forced-out host whose socket folder has been emptied under a running QEMU says that its old guest is gone, until that QEMU connects again. And the hook does not check a disk that a restored guest has at a printed address.

### Snapshots after a power cut

The first option above was taken after all, since a refusal costs less than a loss. In format 3 a run counts as unsaved until the hook reports its save, and until then its memory is restored only on a host that has a managed save of the guest.
A managed save is not reported if its host lists a snapshot of the run. The test is `a_snapshot_of_memory_is_not_restored_after_a_run_whose_end_no_hook_saw`.
The cost is a swap at each save, and `disk attach --resume` after a `virsh save` during which etcd or the daemon was away for 15 s.

What is left is a run that did end in a save. Its two images come with the same definition, and libvirt names neither file to the hook. Requiring `--resume` for every `virsh restore` would close that, but vouching also lifts the check for others' writes,
which is the likelier harm. So that would lose more data than it saved.
A separate confirmation that keeps that check was weighed too, and not built. It would name no file, so the operator who takes the snapshot for the save would give it all the same, and every `virsh restore` would need it.

A tester of that fix left an old managed save of the guest on the restoring host, and the snapshot was admitted (55 writes acknowledged, 8 on disk). The hook had asked only whether such a file exists.
It now asks whether libvirt is reading it. The test is `an_old_managed_save_does_not_admit_a_snapshot_of_memory`.

### Finding the image

A second reader suggested finding the image among libvirtd's open files, and comparing its time with the save's. The first half works (`libvirt/images.rs`): an image begins with its definition, and so with its ticket.
It settles the case in which the hook also knows the save's file. While a host has a run's managed save, as after a shutdown of the host, it refuses any other image of that run.
The test is `an_unlisted_snapshot_of_memory_does_not_pass_for_the_managed_save_of_its_run`. The cost is that a copy of a managed save is refused beside its original.

libvirt has closed the file of a `virsh save` before it calls the hook, so only the time is left for that, and it was not built:

- A snapshot that was copied or edited after the save has a later time, and passes. Copying is how an image gets to a host that does not list it.
- On shared storage the time is the file server's, and the save's would be the host's.
- The hook hears of a save only once QEMU has exited, which has no bound. So the rightful image is always the older, and a margin must either refuse some saves or pass some snapshots.

### Which of that is a limit

It was argued that all that was left is a limit: the operator gives a guest old memory without its old disk, and Tandem cannot see it. That was wrong in three cases, where the hook knew enough and threw it away.

| case | cause | fix |
| --- | --- | --- |
| The run ended in a managed save. A snapshot was restored on another host, or after `virsh managedsave-remove`. | The hook reported the save, which admits every image of the run. | A managed save is never reported. The host that has the file admits it. |
| The run ended in `virsh save` with a snapshot listed. The snapshot was restored on another host, or after its metadata was deleted. | The same report. | Such a save is not reported. |
| A guest of Nova's had resumed, and was then destroyed. A snapshot was restored. | Nova's path never asked whether the run was saved. | It asks, and reports saves by the same rule. |

The tests are `a_managed_save_admits_no_snapshot_of_its_run_on_any_host_and_can_itself_be_moved`, `a_snapshot_of_memory_does_not_pass_for_a_later_save_nor_hinder_a_managed_one` and `a_server_that_has_resumed_does_not_go_back_to_a_snapshot_of_its_memory`.
The cost is `--resume` for a `virsh save` that was made with a snapshot listed, which needed a step before too, and for a managed save that is restored from outside libvirt's folder. A managed save costs one swap less.

One case remains. The run has a snapshot that libvirt did not list when the run ended in `virsh save`, and the operator names that snapshot's file. The hook's calls are then the same, with the same definitions, as for the save's own file.

| weighed | why not |
| --- | --- |
| Resume only a managed save unasked. | Every `virsh restore` would need `--resume`. That names no file, so it would be given for the snapshot too, and it lifts the check for others' writes, which is the likelier harm. |
| Give the definition a new ticket after each snapshot, or every second. | libvirt calls no hook for a snapshot, so this needs a root process that watches each guest. A save that overtakes it, or that comes while it is down, still shares the snapshot's ticket. |
| Have QEMU put a fresh number into each image, through `-object dbus-vmstate`, and load only the last. | This should tell the images apart exactly, and was not tried. It needs a bus and a helper on each host and a change to every guest, and a fault of either would fail saves and migrations that work today. |

A run that began before format 3 was committed has no `is_unsaved`, so its snapshots pass after a power cut too, until the guest next boots, arrives or is restored.
