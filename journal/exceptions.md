# The exceptions to the promises

This is as things stood at e2158fff. Several of the cases that it calls open have been fixed since, and their tests renamed. [The known issues](../docs/known-issues.md) are current.

The documents made 25 exceptions at eb67427, which `lab/audit/PROMISES.md` gave in full until 0.5.0. Each is now *fixed*, or has *no fix* for the reason given, or is *open*:
one of the [known issues](../docs/known-issues.md), with a script in `lab/known-issues` or a `still_open_` test.

| | exception | now | test or reason |
| --- | --- | --- | --- |
| X1 | Every copy is lost, perhaps unnoticed. | no fix | No copy is left to serve. Rot in an idle disk's last record is now noticed: `a_rotted_last_record_is_not_missed`. The last seconds' loss [leaves no trace](bugs/erasure-in-the-middle-passes-for-intact.md#what-is-left-and-why): `small_erasure_hides_last_write`. |
| X2 | A sync lies, or the array rots. | no fix | A false sync looks like a true one until the data is gone. Checksums could show rot, but not mend it. The volume is a plain image that others may write while it is detached, so Tandem keeps none. That is a choice, and no test shows it. |
| X3, X4 | A volume goes back by little, or under its sessions. | narrowed | Lost destage is repeated, a lost write-through stops the disk, and misses check the stamp. [What is left](bugs/volume-goes-back-unnoticed.md#what-is-left-and-why) needs a dead owner too, or sessions that stay up. The writes [just before a restart](bugs/last-writes-never-stamped.md) now get a stamp. A superblock that cannot be read [is no evidence](bugs/rolled-back-volume-opens-again.md). |
| X5 | A restored etcd is believed. | mostly fixed | `a_replaced_owner_serves_with_a_new_mirror`, `a_restored_entry_does_not_pass_for_at_rest_while_the_hosts_that_know_are_down`. Open: `dropped_mirror_opens_restored_entry`, whose fix [was undone](bugs/second-history-goes-unreported.md), `failover_omits_disk_of_restored_etcd`, and the cases in which a second history goes unreported or mixes with the first. [A snapshot of a later era](bugs/snapshot-of-a-later-era.md) has an account of its own. |
| X6 | `disk add` misses a journal. | mostly fixed | `a_forgotten_disk_of_an_odd_size_is_noticed_and_brought_back`. [What is left](bugs/add-misses-journal-after-small-resize.md) is a disk that 0.2.0 laid out: `add_misses_journal_of_earlier_release`. |
| X7 | A fence token is used twice. | fixed | It [can do no harm to data](bugs/fence-token-used-twice.md): `a_displaced_daemon_does_not_take_its_twins_opening_for_its_own`. A stop is open: `still_open_a_host_that_was_named_as_gone…`. |
| X8 | etcd and every ledger lose a resize. | mostly fixed | A recovery [takes the size from the volume](bugs/recovery-misses-resized-journal.md): `a_second_recovery_opens_a_disk_whose_resize_only_its_lun_knows_of_with_its_journal`. On Ceph: `a_recovery_finds_the_size_of_a_disk_on_ceph_that_no_ledger_knows_to_have_grown`. Open: `still_open_a_guests_superblock…`, `still_open_two_restores…` and `still_open_an_entry_from_before…`. |
| X9 | A write outlives a plain PREEMPT. | fixed on tgt | `without_abort_a_fence_waits_for_a_write_that_is_held_up_in_the_target`. A target that neither aborts nor waits at a reset gives a host no way to end a write. A write that is held up on its way to a LUN is another bug, which [ending its session](bugs/closed-socket-delivers-stale-writes.md#ending-the-sessions) has fixed. |
| X10 | Old or foreign data lands on an RBD image. | fixed for expiry | `no_fence_relies_on_a_short_ban_that_another_program_has_made`. No client can keep another from writing, or an administrator from lifting a ban. |
| X11 | An RBD image is rolled back. | closed | Every image has [a stamp past its snapshots](bugs/rbd-rollback-goes-unnoticed.md#a-stamp-past-every-snapshot). |
| X12 | A LUN is swapped under a session. | narrowed | An idle session [looks before it writes](bugs/swapped-lun-is-written.md). No write is conditional on a LUN's identity, so one that is on its way can still land. |
| X13 | A host's key can write etcd. | no fix | Any host must be able to take over any disk, and [etcd's permissions do not hold](keys.md#keeping-a-key-out-of-etcd). Only a trusted service in front of etcd and the array could limit that, which is another design. |
| X14 | A slow clock lets a stale owner read. | fixed | `slow_clocks.rs`. [Each read waits for a round trip](bugs/slow-clock-lets-stale-owner-read.md), so a hit takes two to three times as long. |
| X15 | Erased flash still counts. | fixed | `an_erased_segment_hides_its_next_record`, and `erased_flash.rs`. |
| X16 | A disk says `lost`, and nothing is. | no fix | Each case [looks like a real loss](bugs/lost-although-nothing-is.md): `drained_disk_needs_accept_loss`, and the two `still_open_…_makes_one_loss_look_like_two`. |
| X17 | A write takes effect twice, or in part. | mostly fixed | No client can tell of a vhost-user write: `a_read_completes_only_after_the_writes_whose_data_it_may_have`. [A second client can of an NBD write](bugs/unanswered-write-takes-effect-twice.md#what-is-left): `unanswered_write_takes_effect_twice`. The rest is what any disk does: it orders no requests that are in flight together, and tears large ones. |
| X18 | A guest forges the old copy of the fence. | fixed | `a_copy_of_the_fence_admits_nobody_to_a_lun_that_has_forgotten_its_keys`. |
| X19 | A disk waits for a host or an operator. | no fix | The silent host may have the last acknowledged write, and a restarted one [may have older flash](host-failover.md). Going on would break promise 2. A clean restart no longer causes it: `a_standby_that_is_restarted_beside_a_dead_owner_strands_nothing`. |
| X20 | Writes wait when nothing has room. | no fix | There is nowhere to put a second copy, and promise 4 forbids doing without. |
| X21 | A flooded link drops, or a hung file stalls others. | mostly fixed | `lab/sim/tests/slow_links.rs`, `memory_in_a_file_that_could_hang_is_refused_unless_the_host_allows_it`. With `guest_memory_in_files` the file still can. [Long waits in a flood](bugs/slow-link-carries-only-late-replies.md#what-is-left) are left, [for cold reads too](bugs/cold-reads-wait-in-a-flood.md). |
| X22 | A guest gets errors after `recover` or `detach`. | mostly fixed | `a_guest_keeps_its_disk_although_a_claim_that_never_served_is_lost_with_the_registry`, `only_force_ends_an_attachment_whose_host_is_away`. After a further loss [no recovery could keep the guest](bugs/recover-brings-disk-back-detached.md). [Before Linux 6.9](bugs/detach-misses-guest-in-other-namespace.md#before-linux-69) `detach` now refuses where it cannot know: `one_unseen_client_does_not_pass_for_another`. |
| X23 | A migration is refused after the relay is killed. | no fix | [QEMU has dropped its log of pages](bugs/killed-relay-fails-migration.md): `killed_relay_fails_migration`. A guest that has not used its disk is no longer refused. One that [resets its device](bugs/reset-device-loses-its-mark.md) can escape the refusal, which this exception never allowed: `reset_device_loses_its_mark`. |
| X24 | Speed is a goal. | stands | It is no defect of safety, and [the fixes have cost some](cost-of-the-fixes.md). |
| X25 | Four defects of changes. | fixed | `a_resize_goes_on_after_a_timeout_but_not_after_an_interrupt`, `a_resize_that_an_outage_stops_before_its_switch_lets_the_guest_go_on`, `a_recovery_keeps_the_settings_that_a_detached_disk_was_given`, `only_its_owner_grows_an_image…`. |

## Where the fixes have narrowed a promise

The README and `docs/` at 8b2a2c8d were compared with those of eb67427, line by line. None of the five promises has a new exception. These others now wait or refuse where they did not, each as the cost of a fix.

| promise | what is narrower | why |
| --- | --- | --- |
| F5 | A target that forgets its reservations while etcd is away keeps its disks waiting. | [a forged fence](bugs/forged-fence-lets-stale-owner-in.md) |
| F8 | One read of flash may take 30 s, and not 3. | [slow bad sectors](bugs/slow-bad-sector-blocks-start.md) |
| F9 | A stop can take 10 s longer. | [a stranded standby](bugs/restarted-standby-strands-dirty-data.md) |
| F11 | A loss can be accepted only once every holder has been started or retired. | [a rebooting host](bugs/accept-loss-drops-a-rebooting-hosts-data.md) |
| B6, M2 | A switch-over needs the array. If that refuses the superblock, a takeover needs a peer. | [a forked history](bugs/unfenced-handover-forks-history.md), [a lost claim](bugs/recover-brings-disk-back-detached.md) |
| B6, A8 | On Ceph a takeover waits for every placement group, and for a dead taker's mark, which is a known issue. | [a late write](bugs/rbd-late-write-after-fence.md), [a short ban](bugs/rbd-ban-expires.md) |
| M2, C3 | `--finish` fails if it cannot know that the disk has moved. `attach` cannot be repeated during a migration. | [a recovery](bugs/finish-fails-after-recover.md), [a guest that came back](bugs/forced-attach-spares-destination.md) |
| M5 | `host failover` without `--force` takes 3 s longer. | [a live host](bugs/failover-takes-a-live-host.md) |
| M8 | A boot under libvirt waits 30 s for its disks, and not 5 minutes. | [a hung `virsh list`](bugs/virsh-list-hangs-behind-a-boot.md) |
| C1, C2, C13 | A disk at rest is drained, detached or removed only with the array. A host that is down needs `detach --force`. | [a restored entry](bugs/drain-believes-restored-etcd.md), [a restart](bugs/detach-under-restarting-host.md) |
| C8 | Evacuating a host that is off waits while a second fault domain has a silent host. So do some removals, and the fail-over of a host without disks fails. | [a restored etcd](bugs/unhalted-etcd-is-believed.md) |
| C11 | An expired checkpoint must be released before the next. | [a false release](bugs/backup-outlives-its-checkpoint.md) |
| A4 | A new portal needs a disk that has been attached. | [an unfenced path](bugs/set-portal-accepts-unfenced-path.md) |
| A7 | On some of LIO's LUNs a ragged trim can wait in a full pool. | [cached zeros](bugs/full-pool-holds-a-trim-on-lio.md) |
| V4 | Guest memory in an ordinary file needs a setting, and the largest guests may have fewer disks. | [a hung file](bugs/hung-guest-memory-stops-shard.md), [address space](bugs/one-vmm-takes-all-address-space.md) |
| U3 | A machine that runs only etcd needs `certs accept` after each bundle. | [an undone revocation](bugs/revocation-is-undone.md) |

One change was no such cost, but broke D1: [an outage behind a target's cache failed reads](bugs/lio-bad-sector-hangs-disk.md#attack). That is fixed.
Three passages admit what was always so: [a device's reset in a migration](bugs/reset-device-loses-its-mark.md), [silent callers at etcd's port](bugs/silent-callers-fill-etcds-port.md), and the memory that loading an index takes.

### After 8b2a2c8d

The same comparison was made between 8b2a2c8d and 05f398ff, together with the costs in the accounts of the bugs that were fixed in between. Again none of the five promises has a new exception.

| promise | what is narrower | why |
| --- | --- | --- |
| D9 | A vhost-user read waits for a write in flight that it overlaps, even one that is held back. | [a write that took effect twice](bugs/unanswered-write-takes-effect-twice.md) |
| D11 | A deep queue of large writes can take the flash to 88%, where its neighbours are slowed too. That is a known issue. | [a deep queue](bugs/deep-queue-fills-the-flash.md) |
| F8 | A start waits a minute, and not 15 s, for flash that hangs its writes and answers its reads. | [a slow superblock](bugs/slow-bad-superblock-costs-device.md) |
| F32 | A host says that its ledger is full for 10 s after it has room again. | [mirrors that changed without end](bugs/full-ledgers-swamp-etcd.md) |
| M8 | A `virsh restore` that has given up must be repeated. | [a boot in its place](bugs/restore-is-followed-by-a-boot.md) |
| M7, M10 | A guest that loads its driver while its host has no relay is held at its destination, although it may have lost nothing. | [a reset device](bugs/reset-device-loses-its-mark.md#cost) |
| C2 | Before Linux 6.9, `detach` needs `--force` once a daemon has restarted under an NBD client in another PID namespace. | [an unseen client](bugs/detach-misses-guest-in-other-namespace.md#before-linux-69) |
| C6 | A grown disk waits if a sector that its old journal had used cannot be written. At eb67427 any bad sector there closed it for good. | [a bad sector](bugs/resize-dies-on-bad-sector.md) |
| C6, C7 | A change that has timed out, and still waits for its host to open the disk, is ended by the next of its kind. | [a late change](bugs/late-change-undoes-the-next.md) |
| C8 | A host with another cluster's flash counts as silent. | [foreign flash](bugs/foreign-flash-passes-for-a-restore.md) |
| C12 | A running guest is told of growth one takeover later. | [a size that was lost](bugs/guest-is-told-a-size-that-is-lost.md) |
| A7 | Trims give no space back on a LUN that fails a trial of its unmaps, or after a resize that moves the journal's end by exactly 64 KiB. | [a page cache](bugs/trimmed-block-stays-in-page-cache.md), [a lost note](bugs/resize-forgets-ignored-unmaps.md) |
| U1 | No host can go back to an unreleased build of 0.3, or run beside one. | [escaped records](bugs/earlier-build-misreads-escaped-records.md) |

Four bugs had been written into the promises as if they were limits. Those words are gone again, the promises stand as at eb67427, and each bug is a known issue.

| promise | what had been written | the known issue's test |
| --- | --- | --- |
| F11 | A small erasure is among the losses that Tandem may not notice. | `small_erasure_hides_last_write` |
| M2 | `--finish` succeeds only if the disk is *known* to have moved. | `an_arrival_stands_only_if_no_later_intent_can_have_been_forgotten` |
| M7, M10 | A guest that resets its device may run on incomplete memory. | `reset_device_loses_its_mark` |
| D1, F6 | A snapshot from before the loss of every ledger may cost a guest its disk. | `still_open_a_snapshot_of_a_later_era…` |

### After 05f398ff

This compares the changes to the README and `docs/` since 05f398ff, and the costs in the accounts of the bugs that were fixed since. None of the five promises has a new exception.

| promise | what is narrower | why |
| --- | --- | --- |
| F5 | While the array is away, a disk that is short of mirrors, or has the write-through policy, answers no read. Its hits used to go on until its last lease ran out, within 400 ms. | [a slow clock](bugs/slow-clock-lets-stale-owner-read.md) |
| M8 | A guest cannot migrate or be restored under libvirt if its disk has been taken by force since it booted, or if it has lost the count that shows otherwise. | [a forced-out guest](bugs/forced-out-guest-migrates-back.md) |
| M8 | A guest cannot migrate under libvirt if its definition names a host that does not have its disk. | [a guest left behind](bugs/guest-left-by-a-migration-migrates.md) |
| C5, C10 | A `--release` that finds nothing to do needs the array, or else the owner and the ledgers. | [a restored entry](bugs/release-believes-restored-etcd.md) |
| M8 | Once a restore has been asked for, a `virsh start` that gives up must be repeated, even for an autostart guest. | [a boot in its place](bugs/repeated-restore-is-followed-by-a-boot.md) |
| C5, F25 | The release of a checkpoint that is on the array waits while the array is away, and so does `--accept-restore`. | [an idle owner](bugs/idle-owner-vouches-for-old-volume.md) |
| C5, C13 | On a LUN that has lost its fence, a release or a removal waits while hosts in two fault domains are silent. | [a missing fence](bugs/missing-fence-confirms-restored-entry.md) |
| C2 | A stream of other commands for its disk can keep a detach from ending. | [a late detach](bugs/late-detach-undoes-the-next.md) |
| C1, C2, C5, C13 | For a disk that was never attached, on a LUN with much spare space, a drain, a detach, a release or a removal takes 5 s longer, and waits while hosts in two fault domains are silent. | [an unused disk's entry](bugs/entry-of-an-unused-disk-is-believed.md) |
| C8 | An evacuation fails while the host's flash has disks that etcd lacks. | [unknown disks](bugs/evacuate-overlooks-unknown-disks.md) |

Two more bugs had been written into the limits in `docs/promises.md`. Those stand as at eb67427 again, and each bug is a known issue.

| promise | what had been written | the known issue's test |
| --- | --- | --- |
| F22 | `disk add` can miss a journal at a `--size` that is too small, where X6 has only one that is too large. | `add_misses_journal_of_earlier_release` |

## The promises that the audit does not check

These were tried once by hand at 8b2a2c8d, from outside, on real processes and tgt: C11, C12, C14, C15, C17, C18, V3 to V5, A2 to A5, A7 and S1 to S7. So were the runbook's steps for an impossible entry, a deleted volume,
a disk that is left migrating or is missing after a recovery, flash that is moved or zeroed, the evacuation of a host that is off, a new password on the SAN, and certificates that end.
Real guests ran on both QEMUs, over vhost-user only. No alert was fired, so that part of C18 rests on `make test`.

Two things were wrong, and are fixed. [No command showed a LUN's portals](bugs/portals-cannot-be-seen.md), and `openapi.json` left out that two routes refuse a key.
