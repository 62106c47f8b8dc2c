# After its host's death, a guest's backups lack its hot-plugged disk

**This is still open.** The developer of [an earlier fix](group-backup-lacks-part-of-a-guest.md) saw it in the code. A guest plugs a disk in at a printed address, and its host dies. `backup --group` then exits with 0 without that disk, until the guest has it open again. Only the hook's `release` lists such a disk, and no hook runs when a host dies. A disk that was added with `disk attach --guest` is a member of the group, and has no such gap.

## The attempt that was undone

Commit 6cdf0a04 had the daemon add a disk's name to the group's list as soon as a named QEMU had it. After a force, a listed disk counted wherever it was attached, and a fail-over sent it after its group. That closed the gap unless etcd was away from the hot-plug until the death. A tester of backups then found three new bugs.

| how it showed | cause |
| --- | --- |
| `backup --group alice` exited with 0 with bob's disk and data. Alice had unplugged the disk, and it had been detached and given to bob. It took a restart of the daemon, a new disk of the same name, or alice's fail-over to bob's host. After a fail-over to a third host, her backups failed instead. | The list was in etcd, but only one daemon's memory of who had last opened the disk took a name off it. The wrong guess was that this daemon would see the disk's next guest. |
| `host failover` sent a hot-plugged disk to the host that held it back, and exited with 1. | The disk followed its group after the hosts had been chosen, and that choice had not seen its holds. |
| A stopped guest's hot-plugged disk left its backups once an unnamed QEMU had opened it read-only. | That QEMU counted as another guest. |

Another tenant's data in a backup is worse than the old bug, so the commit was reverted. The first remedy below was weighed and not built: it changes what is stored with a disk, and needs more testing beside 0.6.0 than there was time for.

## Remedies left to try

- **Keep the guest with the disk, by the disk's id.** Clear it in the detach's own write, and when another named guest opens the disk. There is then no second copy to go stale. A 0.6.0 host or command clears nothing that it does not know, so the fact must either count only after `upgrade commit`, or name the attachment under which it holds. A fail-over must carry it over, and must count such disks with their group before it chooses a host.
- **Have an owner tell its mirrors the guest's name,** without waiting for etcd. That is the tester's idea. It would also cover a hot-plug while etcd is away, and it changes the wire.

## Tests

`still_open_a_groups_backup_lacks_its_plugged_disk_after_its_hosts_death` in `lab/e2e/tests/backups.rs` passes for as long as the bug is there. The next attempt must also pass the tester's cases:

- the three tests in that file that call `check_backups_lack_disk_given_away`;
- `it_passes_over_a_host_that_holds_a_hot_plugged_disk_back` in `lab/e2e/tests/failover.rs`;
- `a_stopped_guests_group_covers_its_hot_plugged_disk_after_a_tool_has_opened_it` in `lab/e2e/tests/libvirt_hook.rs`.
