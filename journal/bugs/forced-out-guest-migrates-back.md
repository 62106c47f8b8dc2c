# A guest that was forced out took its disk back by `virsh migrate`

It is fixed under libvirt, and [refused without it](#the-second-fix-without-libvirt) unless the operator vouches for the wrong guest.

## How it showed

h1 falls silent. The operator runs `attach --force` and starts the guest on h2. h1 comes back, where the old guest gets errors, and is emptied with `virsh migrate --live` to h3.
That succeeded. The old guest's next write was acknowledged over the new guest's block, and the new guest got errors. Both front ends did it.

In a second case the old guest was saved by `virsh managedsave`, as libvirt-guests does at a reboot. When the disk was back on h1, `virsh start` resumed it, and its write was acknowledged too.

Both were found by a tester of the clients and connectors.

## Cause

A daemon knows a stale guest by its process: by its connection, its address or its age. A migration gives the guest a new process. The hook proved that a definition
arrives by migration, and never that it comes from the attachment. `virsh save` and `virsh restore` had the same gap on the host that has the disk.

## Fix

**A guest may go on in a new process only if its disks have not been taken by force since it booted.**

- The entry has a count, `times_forced`. It rises in the swap that ends an attachment or an intent whose guest may still run. [The runbook](../../docs/runbook.md#a-guest-may-not-migrate-or-be-restored) lists those.
- At a boot the hook puts each disk's count in the guest's running definition, which libvirt carries through migrations and saved memory. A boot's hook cannot change a
  definition, so it leaves a `virsh metadata` behind, which names that run of the guest by its number. A count of zero is not written, so most guests need none.
- Before a guest is received or restored, the hook compares the counts. For an arrival it does so before it prepares the disk, and again afterwards, since a force can come between.

The old host is not asked, so it does not matter whether its daemon is down, restarted or cut off. If a count fails to reach a guest, the guest is refused, and no other is let in.

| considered | why not |
| --- | --- |
| Ask every host whether it has a stale client | It misses a source whose daemon is down or cut off, and saved memory. It also holds the rightful guest back while the old one exists. |
| Refuse migrations until the forced-out host reports no client | No guest of a dead host could migrate until that host was repaired. |
| Give every guest its attachment's generation | Each migration would depend on that, and guests from before the upgrade could not leave their hosts. |

## Test

- `a_guest_that_was_forced_out_neither_migrates_nor_is_restored_and_its_heir_does_both`, in `lab/e2e/tests/guests/libvirt.rs`, with real guests and the old host's daemon dead.
- `no_way_of_taking_a_disk_lets_its_old_guest_arrive_and_each_lets_the_next`, in `lab/e2e/tests/libvirt_hook.rs`, for five ways to take a disk. The counts of a recovery and of a restored volume have no test.

Both fail without the fix. The second also found a gap in its first version, which did not count a `--finish` when a caretaker handed the disk over for a dead source.

## Cost

The entry has a new field. The hook reads the entry once more at a boot, and twice more at an arrival or a restore. It needs `virsh`.

A rightful guest is refused, until the operator gives it the count, in these cases: a disk that was once forced is hot-plugged into it; a force comes in the middle of its migration;
a tool drops its metadata; or it was saved before a force, and nothing has used the disk since.

## What the first fix left

**Without libvirt,** the operator runs `disk migrate --to` and connects two QEMUs. Take two histories in which h1 was forced out and its daemon is down. In one the new QEMU on h3 receives
h2's guest, and in the other h1's. Over NBD the daemons see the same in both: an intent, a young process at h3, an idle connection at h2, and then a write at h3. h2's QEMU keeps its connection
after its guest has left, and NBD carries nothing from the guest's past. So a rule that refuses the second refuses the first. Over vhost-user a count could travel in the guest's rings, but
the guest may reset those while it has no daemon.

**Under libvirt,** `migrate --finish` with a source that answers, and `migrate --abort`, are not counted. They end every ordinary or cancelled migration, and move a saved guest's disk, and their caller says by them
where the guest is. One that is given in error leaves a guest with errors that [can still be saved and restored](guest-left-by-a-migration-migrates.md#what-the-first-fix-left). Nor is a force counted that came before this fix, or on a disk that has since been removed and made again.
A restore is checked at libvirt's `restore` call, because `prepare` cannot tell it from a boot. A force to that very host between the two calls is missed.

## Attack

Both cases were run again under real libvirtds, with both front ends, and the old guest was refused. After a `host failover` it was also refused once etcd had been restored or emptied, and recovered. While etcd was halted, its restore was refused too.

The new guest was never refused. It was migrated and saved straight after its start, sent there and back with `--persistent` and `--p2p`, reset, snapshotted with its memory, and migrated after a restart of libvirtd and after each recovery.
Migrations whose source's daemon was killed, stopped or paused counted no force.

A guest can also go stale with no force, [when a migration's last answer is lost](guest-left-by-a-migration-migrates.md). It took its disk back by a second migration, which is fixed.
Reverting to a snapshot of memory was not run, since libvirt 9.0 made no internal one of a vhost-user guest. A later libvirt reverts to external ones, and may not make the `restore` call for that.

## The second fix: without libvirt

Under libvirt, [tickets](guest-left-by-a-migration-migrates.md#the-second-fix-tickets) have replaced the count for every disk that has had one. Without libvirt the argument above still holds: a rule that refuses the old guest
refuses the new one. So both are refused, and the operator has a way to show which is meant.

- A force lists the hosts that it is against in the entry. While any is listed, a later attachment or intent hangs up on a new QEMU with `-incoming`.
- `disk migrate --to H --from ADDRESS` lifts that, and fails unless the address is the present attachment's. Whoever migrates a guest has its command line, so a script cannot name the wrong guest by mistake. `disk attach --resume` lifts it for saved memory.
- `disk attach` and `disk migrate --to` ask each listed host that is up whether a QEMU of an ended attachment still runs there, and unlist it if none does. A retired host is unlisted unasked.

| considered | why not |
| --- | --- |
| Have the old host unlist itself | It would have to watch an entry in which it has no role, and find it again after a reboot or a new installation. Asking needs no state there. |
| Refuse only an attachment's first QEMU | The old guest could come second, after the new one has been stopped. It also needs one more fact to survive a restart. |
| Make `disk migrate --to` itself fail | Clients other than QEMU use it, and they bring no memory along. |
| Make `--from` compulsory | Every script of 0.3.0 would break, also for disks that were never forced. |

A QEMU that once arrived has `-incoming` on its command line for life. So one that has the attachment already is let in again, and so is one that is older than the attachment, which can only be hot-plugging.

### Test

`no_guest_migrates_unchecked_while_one_that_was_forced_out_may_run` in `lab/e2e/tests/guests/stale.rs`, over both front ends.

### The operator's word against a host's

`--from` with the new guest's address let the old guest in, if the operator then sent that one. `--from` and `--resume` are now refused while a listed host says that its old QEMU runs. The same test covers that.
The cost is that this QEMU must be stopped before the rightful guest can be vouched for.

A tester then had the old guest unplug the disk while its daemon was down, and run on. The rightful guest could not be migrated until that unrelated guest was shut down. The restarted daemon cannot tell such a QEMU from one that has yet
to reconnect, so the refusal stays. It now names a way out, `disk attach --unplugged-on HOST`, which takes that host off the list for good. The test is `the_operator_can_say_that_a_forced_out_guest_has_unplugged_the_disk`.
The daemon now also asks libvirt for that guest's running definition, and reports no old guest if nothing in it could be the disk. So OpenStack needs no operator for this.
The test is `a_forced_out_guest_that_unplugs_the_disk_unseen_does_not_hold_its_successor_back`.

Without libvirt the case still needs the operator, unlike in 0.4.0, as `lab/known-issues/former_guest_blocks_its_successors_migration.py` shows. Looking for the QEMU's old socket would prove nothing:
QEMU also closes that when a request finds it broken, and may connect again at any later request. Only its monitor knows, and that is not the daemon's to use.

Refusing while a listed host is *silent* would close the rest, and was rejected. That is the state after every fail-over, and the only one that `--from` exists for. No guest of a dead host could be migrated,
by hand or by OpenStack, until that host was repaired or retired.

### The third fix: the source must have seen a guest leave

While the old guest's daemon was silent, the operator could give the new guest's address to `--from`, and then send the old guest. No daemon sees where a guest comes from, but the disk's host does see that its own guest has not left.
So a guest that is migrated by hand now needs [the source's word](cut-at-switch-over-lets-a-stale-guest-win.md#the-sixth-fix-only-the-sources-word-counts) too (`DoubtGuestByHand`). With that rule alone, a routine `--finish` lost the write again. It is therefore refused while the source has a guest that it has not seen leave.

We first counted every unknown vhost-user program as a guest here, as admission does. That would have held up load generators, which have no guest to leave. Such a program now counts only if it negotiates the log of changed pages.

### What is left, and why

`--finish` is the operator's word. It is believed if the source is silent or has no guest, or with `--force`. Memory that an old guest saved to a file can be restored by hand once its QEMU has gone. In both the daemons see what they see for the rightful guest.
