# After its host's death, a guest's backups lack its hot-plugged disk

The developer of [an earlier fix](group-backup-lacks-part-of-a-guest.md) saw it in the code. A guest plugs a disk in at a printed address, and its host dies. `backup --group` then exits with 0 without that disk, until the guest has it open again. Only the hook's `release` lists such a disk, and no hook runs when a host dies. A disk that was added with `disk attach --guest` is a member of the group, and has no such gap.

## The attempt that was undone

Commit 6cdf0a04 had the daemon add a disk's name to the group's list as soon as a named QEMU had it. After a force, a listed disk counted wherever it was attached, and a fail-over sent it after its group. That closed the gap unless etcd was away from the hot-plug until the death. A tester of backups then found three new bugs.

| how it showed | cause |
| --- | --- |
| `backup --group alice` exited with 0 with bob's disk and data. Alice had unplugged the disk, and it had been detached and given to bob. It took a restart of the daemon, a new disk of the same name, or alice's fail-over to bob's host. After a fail-over to a third host, her backups failed instead. | The list was in etcd, but only one daemon's memory of who had last opened the disk took a name off it. The wrong guess was that this daemon would see the disk's next guest. |
| `host failover` sent a hot-plugged disk to the host that held it back, and exited with 1. | The disk followed its group after the hosts had been chosen, and that choice had not seen its holds. |
| A stopped guest's hot-plugged disk left its backups once an unnamed QEMU had opened it read-only. | That QEMU counted as another guest. |

Another tenant's data in a backup is worse than the old bug, so the commit was reverted.

## Fix

The disk's own entry now says whose it is, in `last_guest`. There is one copy of that fact, so no list can go stale. It also ends [the copying of another guest's disk](stopped-guests-backup-has-anothers-disk.md#what-is-left), and [the parting in a fail-over](failover-drops-a-stopped-guests-plugged-disk.md#what-is-left).

| event | what happens to the disk's last guest |
| --- | --- |
| A named QEMU opens the disk. | Its daemon stores that name, as soon as etcd lets it. No guest waits. libguestfs's QEMU counts as a tool. |
| The disk migrates, fails over or is forced. | It stays, in the same swap. |
| The disk is detached, or is given another group while that guest does not have it open. | It ends. |
| The guest runs for 2 s without the disk, or the hook sees it boot or stop without it. | It ends. |
| Release 0.6.0 attaches the disk anew. | That release keeps the field but not its generation, so it is in doubt. |

A backup of a running guest takes what that has open. One of a stopped guest takes the disks that name it, and first asks their hosts whether another guest has just opened one. It fails if such a disk is in doubt or on another host, or if a member names another guest. It also begins anew if a disk has left while it waited for its checkpoints. Before, it did so only if one had joined.

A fail-over places such a disk with its group, and counts its holds. It moves in a swap of its own, because a stopped or unreachable disk must not keep back a guest that can boot without it.

A shared disk has many guests, so at first it stayed on a list for each group. Its entry [now names them too](shared-disks-list-goes-stale.md).

| also weighed | why not |
| --- | --- |
| Have a hot-plugged disk join the group. | A detach leaves a disk in its group, so each unplug would need a new step. Every server of OpenStack would get a group, which changes how its volumes migrate. |
| Go by the guest's UUID. | A backup names a group, a QEMU need not have a UUID, and names must be unique already. |
| Go by the ticket. | Only the hook gives one, and a fail-over voids it. |

It costs one write of etcd when a disk gets another guest, and a few reads whenever a named QEMU opens or closes a disk. The field is at the entry's top level, and no host acts on it, so neither the format nor the wire changes. The keys under `guests/` find a guest's disks. The first version left one behind for each guest that a disk had had, so the entry now keeps the name after a detach, and the key goes with the next guest or with the disk.

## What is left

If etcd is away from the hot-plug until the host's death, nothing outside that host has heard of it. The same holds for the few milliseconds that the write takes. There are three ways on, and none was built:

- Hold the disk's first write until etcd has the name. A hot-plug would then depend on etcd.
- Have the owner tell its mirrors. That changes the wire, and a takeover would have to collect the name.
- Fail every backup of a failed-over group while its old host had an attached disk with no known guest. One spare disk would then stop them all after any death.

A client without a `-name` cannot be told from a tool, so a disk that is given to one with no detach between stays in its stopped guest's backups. A QEMU without the hook that is killed within 2 s of an unplug looks like one that was shutting down, so its backups keep that disk.

## Tests

`lab/e2e/tests/plugged_disks.rs` has the cases with real QEMUs, and its `still_open_…` shows what is left. The tester's cases are the three tests that call `check_backups_lack_disk_given_away` in `backups.rs`, `it_passes_over_a_host_that_holds_a_hot_plugged_disk_back` in `failover.rs`, and `a_stopped_guests_group_covers_its_hot_plugged_disk_after_a_tool_has_opened_it` in `libvirt_hook.rs`.
