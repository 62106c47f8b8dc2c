# Bugs

There is one file for each bug that was worked on after eb67427: how it showed, its cause, its fix, its test and what the fix cost. [The README](../../docs/known-issues.md) lists all the bugs that are open,
and [audits.md](../audits.md) the runs that looked for more. [The last section](#the-scripts-run-again) says what became of the scripts that first showed these bugs.

## Lost data and wrong answers

- [accept-loss-drops-a-rebooting-hosts-data.md](accept-loss-drops-a-rebooting-hosts-data.md): Accepting a loss gave up what a rebooting host still had.
- [accepted-loss-is-followed-by-another.md](accepted-loss-is-followed-by-another.md): A disk said `lost` again just after `--accept-loss`.
- [add-cuts-a-file-system-short.md](add-cuts-a-file-system-short.md): `disk add` put the journal inside a file system.
- [add-misses-journal-after-small-resize.md](add-misses-journal-after-small-resize.md): `disk add` missed a forgotten disk that had last grown by a little.
- [add-misses-journal-of-odd-size.md](add-misses-journal-of-odd-size.md): `disk add` missed a forgotten disk whose size was not round.
- [add-recover-recovers-nothing.md](add-recover-recovers-nothing.md): `disk add --recover` recovered nothing, and did not say so.
- [backup-outlives-its-checkpoint.md](backup-outlives-its-checkpoint.md): `--release` vouched for a backup whose checkpoint had gone.
- [bad-sector-hides-ledger-from-recovery.md](bad-sector-hides-ledger-from-recovery.md): One bad sector hid a ledger's last change from a recovery.
- [broken-checkpoint-raises-no-alert.md](broken-checkpoint-raises-no-alert.md): A broken checkpoint raised no problem, metric or alert.
- [config-is-misread.md](config-is-misread.md): The config misread times, sizes and fault domains.
- [dead-guests-write-lands-late.md](dead-guests-write-lands-late.md): A dead guest's write changed a block that its successor had read.
- [deferred-error-misses-flush.md](deferred-error-misses-flush.md): A deferred error did not stop the flush beside it.
- [deleting-two-ancestors-zeroes-a-volume.md](deleting-two-ancestors-zeroes-a-volume.md): Deleting two ancestors at once zeroed parts of a volume.
- [discard-shows-as-dirty.md](discard-shows-as-dirty.md): A discard of 16 TB showed as 16 TB dirty.
- [drain-believes-restored-etcd.md](drain-believes-restored-etcd.md): `drain`, `detach` and `remove` believed a restored entry.
- [earlier-build-misreads-escaped-records.md](earlier-build-misreads-escaped-records.md): An earlier build of 0.3 served wrong data after a roll-back, or beside a later one.
- [entry-of-an-unused-disk-is-believed.md](entry-of-an-unused-disk-is-believed.md): A restored entry from before a disk's first attachment was believed of a LUN without a fence.
- [erased-segment-hides-new-write.md](erased-segment-hides-new-write.md): An erased segment hid the next write.
- [erasure-in-the-middle-passes-for-intact.md](erasure-in-the-middle-passes-for-intact.md): Flash that was erased in its middle passed for intact. **It is still open for the last few seconds' records.**
- [etcd-forgets-the-format.md](etcd-forgets-the-format.md): etcd forgot the cluster's format, or made one up.
- [evacuate-believes-halted-etcd.md](evacuate-believes-halted-etcd.md): `host evacuate` believed a halted etcd.
- [evacuate-overlooks-unknown-disks.md](evacuate-overlooks-unknown-disks.md): `host evacuate` let a host go whose flash had disks that etcd lacked.
- [failed-command-hides-its-first-step.md](failed-command-hides-its-first-step.md): `host evacuate` and `host retire` failed without saying what they had done.
- [failed-fua-write-hides-lost-destage.md](failed-fua-write-hides-lost-destage.md): A failed FUA write hid the loss of a destaged one.
- [failover-forgets-moves-with-etcd.md](failover-forgets-moves-with-etcd.md): A repeated `host failover` forgot its moves with etcd.
- [failover-takes-a-live-host.md](failover-takes-a-live-host.md): `host failover` took the disks of a host that was alive.
- [fence-token-used-twice.md](fence-token-used-twice.md): An epoch and a fence token were used twice. **It can still stop a disk.**
- [flash-file-goes-through-the-page-cache.md](flash-file-goes-through-the-page-cache.md): A flash file was written through the page cache.
- [flash-in-memory-only-warns.md](flash-in-memory-only-warns.md): Flash in memory drew only a warning.
- [flash-overwrites-another-users-drive.md](flash-overwrites-another-users-drive.md): The daemon took a drive that held somebody's file system.
- [encrypted-volume-loses-its-end.md](encrypted-volume-loses-its-end.md): An encrypted volume on Ceph lost its last 2 MB.
- [flatten-leaves-room-that-a-retype-cuts-off.md](flatten-leaves-room-that-a-retype-cuts-off.md): A flatten left room in an image, which a retype cut off.
- [forced-attach-spares-destination.md](forced-attach-spares-destination.md): A guest that was forced out took its disk back.
- [forced-detach-keeps-acknowledging.md](forced-detach-keeps-acknowledging.md): A forced detach served its client until the drain had ended, and one that timed out was dropped.
- [forced-out-guest-migrates-back.md](forced-out-guest-migrates-back.md): A guest that was forced out took its disk back by `virsh migrate`.
- [fifteen-seeds.md](fifteen-seeds.md): Fifteen fresh seeds fail, all but one with several drives. **It is open.**
- [old-skip-map-hides-records.md](old-skip-map-hides-records.md): A drive that had gone back in time kept an old map, which hid later records. **It remains with `skip_map` on.**
- [forecasts-are-far-off.md](forecasts-are-far-off.md): The forecasts of time to drain and time to full were far off.
- [forged-fence-lets-stale-owner-in.md](forged-fence-lets-stale-owner-in.md): A forged copy of the fence let a stale owner in.
- [given-up-resize-misleads-add.md](given-up-resize-misleads-add.md): `disk add --recover` believed a resize that had been given up.
- [guest-forges-record-and-kills-hosts.md](guest-forges-record-and-kills-hosts.md): A guest's data was taken for a record.
- [guest-left-by-a-migration-migrates.md](guest-left-by-a-migration-migrates.md): The guest that a broken migration left behind took its disk back. **It is still open for a snapshot of memory that libvirt does not list.**
- [guest-forges-superblock-for-add.md](guest-forges-superblock-for-add.md): `disk add` believed a superblock that a guest had written.
- [guest-forges-superblock-kills-fleet.md](guest-forges-superblock-kills-fleet.md): One sector of a guest's data aborted every daemon.
- [hook-overlooks-a-guests-disk.md](hook-overlooks-a-guests-disk.md): The hook overlooked a disk whose path was spelled differently.
- [hook-starts-guest-twice.md](hook-starts-guest-twice.md): The intent of a crashed destination let a guest start twice.
- [idle-owner-vouches-for-old-volume.md](idle-owner-vouches-for-old-volume.md): Commands vouched for a volume that had gone back in time, without looking at it.
- [interrupted-discard-leaves-no-fence.md](interrupted-discard-leaves-no-fence.md): A repeated `disk remove --discard` did not fence the volume.
- [last-writes-never-stamped.md](last-writes-never-stamped.md): The last writes of a claim never got a stamp.
- [late-attach-undoes-the-next.md](late-attach-undoes-the-next.md): An attach that waited at a host without etcd was made after a later one had taken it back.
- [late-change-undoes-the-next.md](late-change-undoes-the-next.md): A resize that waited at a silent host was made after a later one had kept the old size.
- [late-checkpoint-is-given-to-the-next-job.md](late-checkpoint-is-given-to-the-next-job.md): A request that was held up in the network made the checkpoint that the next job was given.
- [late-detach-undoes-the-next.md](late-detach-undoes-the-next.md): A detach that was draining ended an attachment which a later attach had confirmed.
- [late-release-ends-the-next-checkpoint.md](late-release-ends-the-next-checkpoint.md): A release that was held up in the network ended the next checkpoint.
- [libvirt-leftover-intent-steals-disk.md](libvirt-leftover-intent-steals-disk.md): A migration that moved nothing let a guest start twice.
- [long-names-share-a-serial.md](long-names-share-a-serial.md): Two disks of one guest had the same serial number.
- [lost-superblock-still-counts.md](lost-superblock-still-counts.md): Flash that no start would accept still counted as a copy.
- [migrate-back-kills-guest.md](migrate-back-kills-guest.md): A guest that was migrated there and back lost its disk.
- [migration-trusts-last-frame.md](migration-trusts-last-frame.md): A migration's destination trusted a frame that its source doubted.
- [neighbour-takes-writes-error.md](neighbour-takes-writes-error.md): Another write took a bad sector's error.
- [other-sector-size-shows-as-up.md](other-sector-size-shows-as-up.md): A host with another sector size was cut off, and showed as up.
- [poison-entry-kills-every-host.md](poison-entry-kills-every-host.md): One impossible entry aborted every daemon that met it.
- [rbd-ban-expires.md](rbd-ban-expires.md): A ban that another program had made expired under a new owner.
- [rbd-new-space-is-not-zeros.md](rbd-new-space-is-not-zeros.md): A resize gave the guest whatever lay past its disk.
- [rbd-resize-shrinks-image.md](rbd-resize-shrinks-image.md): A late `disk resize` cut an image short.
- [rbd-rollback-goes-unnoticed.md](rbd-rollback-goes-unnoticed.md): The roll-back of an RBD image goes unnoticed. **It is still open for an image that has no stamp, if no sampled write goes back.**
- [recover-wedges-grown-rbd-disk.md](recover-wedges-grown-rbd-disk.md): A recovery looked for a grown RBD disk's journal in the wrong place.
- [recovered-disk-has-its-old-size.md](recovered-disk-has-its-old-size.md): A disk that was brought back after a resize had its old size.
- [missing-fence-confirms-restored-entry.md](missing-fence-confirms-restored-entry.md): A LUN that showed no fence passed for one that bore a restored entry out.
- [recovery-misses-resized-journal.md](recovery-misses-resized-journal.md): A recovery could not open a disk whose resize only its volume knew of.
- [cut-off-add-writes-in-a-larger-disk.md](cut-off-add-writes-in-a-larger-disk.md): A `disk add` that was cut off left a sector in a larger disk's data.
- [reimage-loses-a-volumes-snapshots.md](reimage-loses-a-volumes-snapshots.md): A reimage on Ceph lost the volume's snapshots.
- [retype-without-etcd-boots-the-old-copy.md](retype-without-etcd-boots-the-old-copy.md): A retype without etcd booted the old copy.
- [revert-on-lvm-keeps-later-writes.md](revert-on-lvm-keeps-later-writes.md): A revert on LVM kept later writes.
- [rollback-past-a-replacement-waits.md](rollback-past-a-replacement-waits.md): Drives that went back past a replacement made a disk wait.
- [shared-disk-meets-stale-memory.md](shared-disk-meets-stale-memory.md): A guest that had booted elsewhere was restored from its old memory, on a shared disk.
- [recovery-undoes-a-detach.md](recovery-undoes-a-detach.md): A recovery brought back an attachment that had been detached.
- [refused-add-writes-in-another-disk.md](refused-add-writes-in-another-disk.md): A refused `disk add` left a sector in another disk's data.
- [release-believes-restored-etcd.md](release-believes-restored-etcd.md): `disk checkpoint --release` believed a restored etcd.
- [release-forgets-removed-disk.md](release-forgets-removed-disk.md): `--release` vouched for a checkpoint of a disk that had been removed and added again.
- [remove-believes-empty-etcd.md](remove-believes-empty-etcd.md): `disk remove` believed an empty etcd.
- [repeated-trim-trusts-cached-zeros.md](repeated-trim-trusts-cached-zeros.md): A repeated trim trusted zeros in the target's cache.
- [reset-device-loses-its-mark.md](reset-device-loses-its-mark.md): A guest that resets its device in a migration that has lost its relay has no mark. **It is narrowed, and still open.**
- [resize-forgets-ignored-unmaps.md](resize-forgets-ignored-unmaps.md): A resize forgot that its LUN ignores unmaps.
- [resize-zeroes-only-copy-in-journal.md](resize-zeroes-only-copy-in-journal.md): A resize zeroed the only copy of a write.
- [restored-entry-lacks-a-mirror.md](restored-entry-lacks-a-mirror.md): A restored entry lacked the mirror that had the last writes.
- [stale-entry-puts-fence-in-guests-data.md](stale-entry-puts-fence-in-guests-data.md): An entry from before a resize put the fence's copy in the guest's data.
- [closed-connection-escapes-the-fence.md](closed-connection-escapes-the-fence.md): On LIO, a stalled write of a closed connection escaped the fence. **It is still open if that connection's whole portal group is down, or no longer admits its host.**
- [unknown-domain-counts-as-another.md](unknown-domain-counts-as-another.md): A host that has just restarted can free a copy, and leave both others in one fault domain.
- [closed-socket-delivers-stale-writes.md](closed-socket-delivers-stale-writes.md): A closed socket delivered a stale owner's writes to a LUN without a reservation.
- [stale-zeros-pass-tgts-fence.md](stale-zeros-pass-tgts-fence.md): A stale owner's zeros passed the fence on tgt.
- [second-resize-hides-the-first.md](second-resize-hides-the-first.md): A second resize hid the first from a recovery.
- [restart-forgets-unreadable-record.md](restart-forgets-unreadable-record.md): A restart forgot a record that could not be read.
- [restored-etcd-leaves-nothing-to-do.md](restored-etcd-leaves-nothing-to-do.md): A restored etcd showed `failover` and `remove` nothing to do.
- [restored-etcd-revives-stale-owner.md](restored-etcd-revives-stale-owner.md): A restored etcd revived a stale owner.
- [resumed-guest-loses-its-mark.md](resumed-guest-loses-its-mark.md): A guest that is resumed in mid-migration can arrive without its mark.
- [retire-takes-a-running-host.md](retire-takes-a-running-host.md): `host retire` gave up the flash of a host that was running.
- [rolled-back-volume-opens-again.md](rolled-back-volume-opens-again.md): A disk that had stopped for a rolled-back volume opened again.
- [rotted-newest-record-is-silent.md](rotted-newest-record-is-silent.md): Rot in the last copy of the newest record went unnoticed.
- [second-history-corrupts-the-first.md](second-history-corrupts-the-first.md): A second history's records replaced the first's.
- [set-portal-accepts-unfenced-path.md](set-portal-accepts-unfenced-path.md): `disk set --portal` accepted a path under another reservation.
- [slow-clock-lets-stale-owner-read.md](slow-clock-lets-stale-owner-read.md): A stale owner with a slow clock could answer a read.
- [slow-write-outlives-plain-preempt.md](slow-write-outlives-plain-preempt.md): A slow write outlived a plain PREEMPT.
- [smaller-rbd-image-kills-daemon.md](smaller-rbd-image-kills-daemon.md): A write past a shrunken image's end was taken for whole, or aborted the daemon.
- [snapshot-of-a-later-era.md](snapshot-of-a-later-era.md): A snapshot passed for newer, because eras were counted anew. **Two narrower cases are open.**
- [stale-owner-takes-removed-lun.md](stale-owner-takes-removed-lun.md): A stale owner reserved a LUN that had been given to somebody else.
- [start-right-after-offline-migration.md](start-right-after-offline-migration.md): A start that followed an offline migration at once took the disk.
- [stranger-freezes-control-thread.md](stranger-freezes-control-thread.md): A caller with no key cut a host off from etcd and its peers.
- [swapped-lun-is-written.md](swapped-lun-is-written.md): A LUN that was swapped in under a session was written to for a second. **It is still open for a write that is on its way.**
- [target-failure-counts-as-success.md](target-failure-counts-as-success.md): iSCSI's "Target Failure" counted as success.
- [trimmed-block-stays-in-page-cache.md](trimmed-block-stays-in-page-cache.md): A trimmed block read as its old data, from LIO's page cache.
- [two-guests-share-a-disk.md](two-guests-share-a-disk.md): Two guests on one host were both served.
- [two-histories-mix.md](two-histories-mix.md): The records of a history that was given up were taken for the other's. **A disk can still say `lost` although nothing is.**
- [unseen-history-shares-positions.md](unseen-history-shares-positions.md): Flash that had missed a recovery had records where the log went on.
- [unanswered-write-takes-effect-twice.md](unanswered-write-takes-effect-twice.md): A guest saw an unanswered write take effect twice. **A second client still can, after an NBD write or a migration.**
- [unfenced-handover-forks-history.md](unfenced-handover-forks-history.md): An epoch that its volume did not know was opened twice.
- [volume-goes-back-unnoticed.md](volume-goes-back-unnoticed.md): A volume that goes back by little, or under its sessions, is not noticed. **Three narrower cases are open.**
- [write-spans-accepted-loss.md](write-spans-accepted-loss.md): A write that spans an accepted loss is acknowledged without its first parts.

## Hangs, crashes and guests that lose their disks

- [lost-then-waiting.md](lost-then-waiting.md): A disk says `lost`, and accepting that then waits for a dead drive. **It is still open.**
- [returning-mirror-waits-for-the-array.md](returning-mirror-waits-for-the-array.md): A mirror that returns while the array is away may not count. **It is still open.**
- [adopted-frame-is-awaited-for-ever.md](adopted-frame-is-awaited-for-ever.md): A disk waits for ever after it has adopted a frame that the array never took.
- [attach-succeeds-without-sockets.md](attach-succeeds-without-sockets.md): `attach` printed sockets that did not exist.
- [busy-host-closes-its-miss-window.md](busy-host-closes-its-miss-window.md): A busy host read from an idle array one request at a time. **A host that delays every read still does.**
- [change-stops-guest-for-outage.md](change-stops-guest-for-outage.md): A change that was given up stopped its guest for a whole outage.
- [change-waits-for-host-without-path.md](change-waits-for-host-without-path.md): A detached disk could not be changed while one host had no path to its volume.
- [checkpoint-export-never-finishes.md](checkpoint-export-never-finishes.md): A backup from a slow array never ended.
- [clean-index-ends-write-back.md](clean-index-ends-write-back.md): Clean index entries kept a host writing through.
- [early-request-passes-for-a-broken-migration.md](early-request-passes-for-a-broken-migration.md): A request before DRIVER_OK froze QEMU.
- [freebsd-refuses-the-disk.md](freebsd-refuses-the-disk.md): FreeBSD's driver would refuse a vhost-user disk.
- [unfinished-flash-operation-counts-as-a-fault.md](unfinished-flash-operation-counts-as-a-fault.md): An operation that the kernel put off counted as a fault of the drive.
- [copyset-recruits-an-evacuated-host.md](copyset-recruits-an-evacuated-host.md): An owner dropped and recruited an evacuated host of its fixed set for ever.
- [orphans-past-the-bound-never-drain.md](orphans-past-the-bound-never-drain.md): Some of a dead host's many disks never got a caretaker.
- [two-starts-split-detached-disks.md](two-starts-split-detached-disks.md): Two starts at once could each take some of a guest's detached disks.
- [write-throughs-flood-array.md](write-throughs-flood-array.md): A full host kept four times its window at a slow array, and a takeover waited for minutes.
- [hedges-cost-work-until-destaged.md](hedges-cost-work-until-destaged.md): Every hedged write cost its owner work until it was destaged.
- [hedges-hold-reads-after-a-failover.md](hedges-hold-reads-after-a-failover.md): Reads waited for a round trip for each hedge in the log.
- [unfinished-writes-stall-detach.md](unfinished-writes-stall-detach.md): A detach never drained while unfinished write-throughs were left.
- [search-takes-the-older-slot.md](search-takes-the-older-slot.md): A search for a moved superblock took its older slot.
- [cold-reads-wait-in-a-flood.md](cold-reads-wait-in-a-flood.md): Cold reads waited for half a minute while writes flooded the link.
- [command-crashes-leaving-ceph.md](command-crashes-leaving-ceph.md): A command that gave up while it used Ceph crashed on its way out.
- [command-overtakes-timed-out-resize.md](command-overtakes-timed-out-resize.md): A command with nothing to do overtook a resize that had timed out.
- [concurrent-adds-misjudge-target.md](concurrent-adds-misjudge-target.md): Two `disk add` commands at once misjudged a target.
- [dead-superblock-sector-costs-device.md](dead-superblock-sector-costs-device.md): One dead sector under a superblock cost the whole device.
- [dead-taker-leaves-its-mark.md](dead-taker-leaves-its-mark.md): On Ceph, a taker that died as it replaced a short ban left its mark for good. **It is still open for a host that stays down.**
- [deep-queue-fills-the-flash.md](deep-queue-fills-the-flash.md): One deep queue filled the flash, and its neighbours wrote through.
- [deleted-volume-pins-its-disk.md](deleted-volume-pins-its-disk.md): A disk whose volume was gone could never be removed.
- [destination-loads-journal-frame-by-frame.md](destination-loads-journal-frame-by-frame.md): A migration's destination loaded the journal one frame at a time.
- [destination-reads-ask-again-and-again.md](destination-reads-ask-again-and-again.md): A destination's reads asked again every 20 ms.
- [detach-misses-guest-in-other-namespace.md](detach-misses-guest-in-other-namespace.md): `detach` took the disk of an idle guest in another PID namespace.
- [detach-under-restarting-host.md](detach-under-restarting-host.md): `disk detach` took a guest's disk while its daemon restarted.
- [displaced-ledger-is-not-counted.md](displaced-ledger-is-not-counted.md): The simulator did not count a displaced daemon's ledger.
- [drained-disk-needs-accept-loss.md](drained-disk-needs-accept-loss.md): A drained disk waits for `--accept-loss`. **It is open.**
- [ended-session-is-kept.md](ended-session-is-kept.md): A LUN that was unmapped for a moment was never used again.
- [etcd-certificate-ends-unannounced.md](etcd-certificate-ends-unannounced.md): Nothing warned that etcd's certificate was about to end.
- [excerpt-beyond-any-disk-stops-holder.md](excerpt-beyond-any-disk-stops-holder.md): A request for sectors beyond any disk stopped their holder.
- [failed-unmap-stops-destage.md](failed-unmap-stops-destage.md): A trim that the target could not unmap stopped destage.
- [file-backed-guest-arrives-without-disk.md](file-backed-guest-arrives-without-disk.md): A guest whose memory is a file can migrate to a host that refuses it. **It is open.**
- [finish-denies-move-after-recovery.md](finish-denies-move-after-recovery.md): `disk migrate --finish` denied a move after a recovery, seen again.
- [finish-fails-after-recover.md](finish-fails-after-recover.md): `disk migrate --finish` denied a move after a recovery. **It is still open if the destination's ledger is lost.**
- [flash-without-guards-loses-its-id.md](flash-without-guards-loses-its-id.md): Flash from before the guards loses its id with one superblock. **It cannot be fixed.**
- [foreign-flash-passes-for-a-restore.md](foreign-flash-passes-for-a-restore.md): Another cluster's flash passed for a sign that etcd was restored.
- [full-journal-freezes-a-guest.md](full-journal-freezes-a-guest.md): With no mirror, overwrites stopped until the whole log was destaged.
- [copies-of-bad-blocks-fill-the-journal.md](copies-of-bad-blocks-fill-the-journal.md): With no mirror, copies of unwritable blocks filled the journal for good.
- [full-ledgers-swamp-etcd.md](full-ledgers-swamp-etcd.md): Mirrors with full ledgers were changed round and round.
- [full-partner-ledger-drops-disk.md](full-partner-ledger-drops-disk.md): A partner dropped the second record of a disk.
- [full-pool-holds-a-trim-on-lio.md](full-pool-holds-a-trim-on-lio.md): On LIO, a trim with a ragged end waited while the pool was full. **It is still open for a LUN whose unmaps have not been tried.**
- [full-volume-stops-its-neighbours.md](full-volume-stops-its-neighbours.md): One full volume stopped every disk on its shard.
- [garbled-inventory-stops-taker.md](garbled-inventory-stops-taker.md): A garbled inventory stops the host that takes over.
- [going-back-halts-cluster.md](going-back-halts-cluster.md): A host that went back from the next release halted the cluster.
- [guest-exit-stalls-shard.md](guest-exit-stalls-shard.md): A large guest's end stopped its shard.
- [guest-is-told-a-size-that-is-lost.md](guest-is-told-a-size-that-is-lost.md): A guest on Ceph was told of a size that a recovery then took back.
- [guest-printed-no-progress-once.md](guest-printed-no-progress-once.md): An emulated guest once printed no progress after its first boot. **The cause is not known.**
- [halted-etcd-raises-no-alert.md](halted-etcd-raises-no-alert.md): No metric said that etcd was halted.
- [hook-error-kills-running-guests.md](hook-error-kills-running-guests.md): A comment in Tandem's settings made libvirt kill every guest.
- [idle-host-counts-as-lost-ledger.md](idle-host-counts-as-lost-ledger.md): A recovery counts an idle host's ledger as lost.
- [index-load-outgrows-memory-budget.md](index-load-outgrows-memory-budget.md): Loading a tiny index took memory in proportion to the log.
- [journaled-rbd-image-stays-full.md](journaled-rbd-image-stays-full.md): A journaled RBD image took no writes once its pool had been full.
- [killed-relay-fails-migration.md](killed-relay-fails-migration.md): A migration completes without its relay, and the destination refuses the guest. **It is still open for a guest that uses its disk.**
- [late-flash-is-never-opened.md](late-flash-is-never-opened.md): Flash that appeared after its daemon had started was never used.
- [late-swap-undoes-next-command.md](late-swap-undoes-next-command.md): An interrupted command took effect after the one that took it back.
- [lio-bad-sector-hangs-disk.md](lio-bad-sector-hangs-disk.md): On LIO, a bad sector hung its disk.
- [lio-without-write-cache-is-unusable.md](lio-without-write-cache-is-unusable.md): No host could log in to a LUN of LIO without a write cache.
- [lost-although-nothing-is.md](lost-although-nothing-is.md): A disk says `lost` although nothing is. **It is open.**
- [lost-although-owner-answers.md](lost-although-owner-answers.md): A disk said `lost` although its old owner answered with every write.
- [lost-ping-waits-for-a-heartbeat.md](lost-ping-waits-for-a-heartbeat.md): After a link broke, one lost ping cost a whole heartbeat.
- [lost-summary-makes-reads-wait.md](lost-summary-makes-reads-wait.md): Reads waited for a summary although every record was there.
- [many-changes-stall-guest.md](many-changes-stall-guest.md): After 16 changes in a row, each stopped the guest for 10 s.
- [mark-crashes-guest-in-its-bios.md](mark-crashes-guest-in-its-bios.md): A migration crashed a guest that still read its disk through the BIOS.
- [memory-map-change-hangs-disk.md](memory-map-change-hangs-disk.md): A change of a guest's memory map hung its disk.
- [memory-map-changes-under-io.md](memory-map-changes-under-io.md): Changes of the memory map under I/O hung a guest's disk.
- [migrated-guest-misses-resize.md](migrated-guest-misses-resize.md): A paused guest that was migrated was never told that its disk had grown. **It is still open before QEMU 9.0.**
- [mirror-without-etcd-still-counts.md](mirror-without-etcd-still-counts.md): A mirror without etcd counted as a copy, and blocked every takeover.
- [outage-of-etcd-ends-write-back.md](outage-of-etcd-ends-write-back.md): With etcd away, an owner that had once missed its mirrors never used them again. **It is still open if etcd fails in mid-drop.**
- [retired-device-stops-its-host.md](retired-device-stops-its-host.md): A retired device that came back took its host down.
- [slow-zeroing-drive-never-starts.md](slow-zeroing-drive-never-starts.md): A drive that writes its zeros never got through its first start.
- [stalled-flash-stays-uncounted.md](stalled-flash-stays-uncounted.md): With etcd away, an owner's flash never counted again after a stall.
- [takeover-waits-for-unwritable-superblock.md](takeover-waits-for-unwritable-superblock.md): A takeover waited for a superblock that could not be written, although a mirror had room.
- [moving-bad-sector-starves-drain.md](moving-bad-sector-starves-drain.md): No drain ended while the array kept failing a write here or there.
- [new-portal-waits-for-a-hung-login.md](new-portal-waits-for-a-hung-login.md): A new portal was ignored while a login hung.
- [new-san-password-strands-disks.md](new-san-password-strands-disks.md): A new password on the SAN stranded its disks.
- [old-relay-is-left-a-zombie.md](old-relay-is-left-a-zombie.md): A daemon that started afresh left its old relay as a zombie.
- [one-vmm-takes-all-address-space.md](one-vmm-takes-all-address-space.md): One VMM with 18 disks kept large guests from starting. **It is still open for a tenant with several processes.**
- [pathless-caretakers-tell-nobody.md](pathless-caretakers-tell-nobody.md): Two caretakers without a path gave way only to each other.
- [paused-guest-is-held-by-false-mark.md](paused-guest-is-held-by-false-mark.md): A paused guest that was migrated whole could never be resumed.
- [paused-guest-misses-resize.md](paused-guest-misses-resize.md): A paused guest was never told that its disk had grown.
- [portals-cannot-be-seen.md](portals-cannot-be-seen.md): No command showed the portals that a new password needs.
- [random-reads-outgrow-memory-budget.md](random-reads-outgrow-memory-budget.md): Random reads took memory outside the budget.
- [recover-brings-disk-back-detached.md](recover-brings-disk-back-detached.md): A recovery took a disk from its guest.
- [recover-omits-disks-of-full-ledger.md](recover-omits-disks-of-full-ledger.md): A recovery left out disks that were in use.
- [recover-trips-over-its-own-fence.md](recover-trips-over-its-own-fence.md): `recover` could not repeat its own fence.
- [recover-undoes-disk-set.md](recover-undoes-disk-set.md): A recovery undid `disk set`.
- [reinstall-leaves-daemon-disabled.md](reinstall-leaves-daemon-disabled.md): The daemon no longer started at boot after `apt remove` and `apt install`.
- [repeated-trims-stall-a-shard.md](repeated-trims-stall-a-shard.md): Repeated trims stalled whoever loaded the index.
- [resize-cannot-be-called-off.md](resize-cannot-be-called-off.md): An interrupted resize went on.
- [resize-dies-on-bad-sector.md](resize-dies-on-bad-sector.md): After a resize over a harmless bad sector, the disk never opened again.
- [restarted-standby-strands-dirty-data.md](restarted-standby-strands-dirty-data.md): A clean restart beside a dead owner stranded dirty data.
- [paused-start-is-followed-by-a-boot.md](paused-start-is-followed-by-a-boot.md): A `virsh start --paused` that gave up is followed by a plain start. **It is still open.**
- [restore-is-followed-by-a-boot.md](restore-is-followed-by-a-boot.md): A `virsh restore` that gave up was followed by a boot.
- [restored-ca-key-is-overwritten.md](restored-ca-key-is-overwritten.md): A restored `ca.key` was overwritten.
- [late-ring-size-misplaces-the-mark.md](late-ring-size-misplaces-the-mark.md): A ring whose size followed its addresses had a migration's mark in the wrong place.
- [ring-without-a-size.md](ring-without-a-size.md): A ring that had no size yet made the relay panic, and close that connection.
- [second-preempt-locks-up-lio.md](second-preempt-locks-up-lio.md): A second PREEMPT AND ABORT locked up LIO.
- [takeover-cut-short-never-ends-on-lio.md](takeover-cut-short-never-ends-on-lio.md): A takeover that a stall cut short never ended on LIO.
- [slow-bad-page-in-ledger-delays-start.md](slow-bad-page-in-ledger-delays-start.md): A bad page in the ledger delayed its host's start by minutes.
- [slow-bad-sector-blocks-start.md](slow-bad-sector-blocks-start.md): A sector that was slow to fail kept a host from reading its flash.
- [slow-bad-sector-flaps-device.md](slow-bad-sector-flaps-device.md): A sector that was slow to fail took the device out of service at every read.
- [slow-bad-superblock-costs-device.md](slow-bad-superblock-costs-device.md): A superblock's sector that took 8 s to fail cost the whole device.
- [slow-link-carries-only-late-replies.md](slow-link-carries-only-late-replies.md): A slow link filled with replies that nobody waited for.
- [slow-sector-stops-recovery.md](slow-sector-stops-recovery.md): A LUN's sector that was slow to fail kept its disk stopped after a recovery. **It is still open for a superblock's sector, and for one that takes over four minutes.**
- [slow-volume-starves-destage.md](slow-volume-starves-destage.md): One slow volume all but stopped the destage of the others.
- [stale-client-blocks-fixed-address.md](stale-client-blocks-fixed-address.md): A stale client kept the rightful guest from the fixed address.
- [stopped-device-never-reconnects.md](stopped-device-never-reconnects.md): On QEMU 7.2, a stopped device that loses its relay never gets its disk back. **It is open.**
- [stopped-guest-follows-dead-migration.md](stopped-guest-follows-dead-migration.md): A guest that stops after its destination has crashed could not start on its own host.
- [stuck-caretaker-is-never-relieved.md](stuck-caretaker-is-never-relieved.md): A caretaker without a path to the volume kept all others away.
- [stuck-write-keeps-daemon-down.md](stuck-write-keeps-daemon-down.md): One hung write kept every later daemon from starting.
- [three-copies-test-looks-too-late.md](three-copies-test-looks-too-late.md): A test of three copies failed on a busy machine.
- [two-torn-slots-keep-disk-stopped.md](two-torn-slots-keep-disk-stopped.md): Two torn slots kept a disk stopped after its volume was put right.
- [upgrade-strands-rbd-disks.md](upgrade-strands-rbd-disks.md): The upgrade from eb67427 stranded every RBD disk.
- [upgraded-flash-is-read-through.md](upgraded-flash-is-read-through.md): After the upgrade from eb67427, every start read through the whole flash.
- [virsh-list-hangs-behind-a-boot.md](virsh-list-hangs-behind-a-boot.md): `virsh list` hung while a guest's boot waited for etcd.
- [virsh-list-hangs-behind-hook.md](virsh-list-hangs-behind-hook.md): `virsh list` hung while the hook waited.
- [waiting-handover-repairs-nothing.md](waiting-handover-repairs-nothing.md): A destination that waited for the array replaced no dead copy.

## Security

- [accept-passes-over-a-broken-list.md](accept-passes-over-a-broken-list.md): `certs accept` succeeded without a bundle's list.
- [connection-outlives-its-vmm.md](connection-outlives-its-vmm.md): A dead VMM's connection kept its guest's memory for good.
- [core-dump-holds-guests-memory.md](core-dump-holds-guests-memory.md): The daemon's core dump had every guest's memory.
- [etcd-accepts-tls-1-2.md](etcd-accepts-tls-1-2.md): etcd accepted TLS 1.2.
- [hung-guest-memory-stops-shard.md](hung-guest-memory-stops-shard.md): A guest's memory in a file that hung stopped its neighbours' disks.
- [lingering-socket-stops-relay.md](lingering-socket-stops-relay.md): One VMM stopped the relay from taking any guest's connection.
- [local-user-blocks-certificates.md](local-user-blocks-certificates.md): Any local user could stop revocations and renewals.
- [monitor-key-stops-hosts.md](monitor-key-stops-hosts.md): The monitor's key shut the admin out, and cut a host off from etcd.
- [password-with-question-mark.md](password-with-question-mark.md): A password reached etcd's keys and the logs.
- [removed-disk-leaves-data-in-ceph.md](removed-disk-leaves-data-in-ceph.md): A removed disk left its journal in Ceph.
- [revocation-is-undone.md](revocation-is-undone.md): An old bundle, or an older copy of the certificates, undid a revocation.
- [revoked-key-keeps-etcd.md](revoked-key-keeps-etcd.md): A thief kept etcd after a revocation that was checked. **It is still open until the operator removes the member that the check now finds.**
- [rewrapped-list-shuts-etcd.md](rewrapped-list-shuts-etcd.md): A thief could rewrap the revocation list, and shut everyone out of etcd for good.
- [silent-callers-fill-etcds-port.md](silent-callers-fill-etcds-port.md): Callers with no key can fill etcd's client port. **It is open.**
- [unread-replies-stop-all-guests.md](unread-replies-stop-all-guests.md): A VMM that read no replies took vhost-user away from its host.
- [unscraped-host-raises-no-alert.md](unscraped-host-raises-no-alert.md): No alert fired for a host that could not be scraped, or that died while it was evacuated.
- [vmm-kills-relay.md](vmm-kills-relay.md): Three messages from one VMM aborted the relay of every guest.

## Found while fixing

- [write-fails-on-a-rotten-journal.md](write-fails-on-a-rotten-journal.md): A large write failed if another write's record between its parts was lost, and the checker excused that.
- [cached-frame-hides-later-frames.md](cached-frame-hides-later-frames.md): A frame that was only in the array's cache hid later frames.
- [called-off-resize-covers-fence.md](called-off-resize-covers-fence.md): A resize that was called off could leave a LUN without the copy of its fence.
- [destination-without-a-path-is-ready.md](destination-without-a-path-is-ready.md): A destination without a path to the array said that it was ready.
- [empty-host-exits-to-rejoin.md](empty-host-exits-to-rejoin.md): A host with no data exited when etcd held another cluster.
- [erasure-cut-short-passes-for-intact.md](erasure-cut-short-passes-for-intact.md): Flash whose erasure was cut short passed for intact.
- [failed-read-leaves-a-stretch-unmarked.md](failed-read-leaves-a-stretch-unmarked.md): A read that failed during formatting made sound flash pass for erased.
- [failed-write-is-read-and-then-gone.md](failed-write-is-read-and-then-gone.md): A failed write is read by the next owner, and later is gone.
- [failover-is-always-overtaken.md](failover-is-always-overtaken.md): `host failover` never moved a disk for which other commands kept coming.
- [finish-is-not-counted.md](finish-is-not-counted.md): `migrate --finish` was undone by an earlier command, or finished a later migration.
- [held-read-overtakes-repeated-write.md](held-read-overtakes-repeated-write.md): A read that was held saw a write that was yet to be repeated.
- [idle-disk-leaves-a-held-guest.md](idle-disk-leaves-a-held-guest.md): A guest that was held at its destination lost its idle disk at the source.
- [lio-drops-a-fua-writes-error.md](lio-drops-a-fua-writes-error.md): LIO dropped the error of a write with the FUA bit.
- [old-data-completes-torn-record.md](old-data-completes-torn-record.md): Old data with the right checksum completed a torn record.
- [rbd-late-write-after-fence.md](rbd-late-write-after-fence.md): A dead owner's write changed a checkpoint that was on Ceph.
- [refused-write-through-outwaits-its-cause.md](refused-write-through-outwaits-its-cause.md): A write that a full volume refused went on waiting when the log would have taken it.
- [refused-writes-tear-both-slots.md](refused-writes-tear-both-slots.md): Refused writes tore both slots of the superblock.
- [repeated-restore-is-followed-by-a-boot.md](repeated-restore-is-followed-by-a-boot.md): A `virsh restore` that was repeated was followed by a boot.
- [second-history-goes-unreported.md](second-history-goes-unreported.md): A second history went unreported after one more epoch.
- [status-calls-a-running-host-down.md](status-calls-a-running-host-down.md): `status` called a running host down.
- [stuck-write-through-stops-destage.md](stuck-write-through-stops-destage.md): A write-through to a bad sector stopped its disk's destage.
- [timed-out-set-is-called-off.md](timed-out-set-is-called-off.md): A change of copies that timed out was called off, or came after the command that took it back.
- [unhalted-etcd-is-believed.md](unhalted-etcd-is-believed.md): `evacuate` and `remove --keep-fence` believed a restored etcd that nobody had halted.
- [unmapped-memory-escapes-the-account.md](unmapped-memory-escapes-the-account.md): Memory that was still to be unmapped used up the daemon's addresses.

## Worked on after e2158fff

- [abort-and-set-believe-a-restored-etcd.md](abort-and-set-believe-a-restored-etcd.md): `--abort`, `--finish` and `disk set` believed a restored etcd.
- [abort-returns-before-either-host-knows.md](abort-returns-before-either-host-knows.md): `disk migrate --abort` returned while the destination still answered reads.
- [accepted-restore-waits-for-the-snapshots-hosts.md](accepted-restore-waits-for-the-snapshots-hosts.md): An accepted restore waited for the snapshot's hosts.
- [add-accepts-unwritable-data-pool.md](add-accepts-unwritable-data-pool.md): `disk add` accepted an image whose data pool it could not write.
- [add-overwrites-data-near-an-old-frame.md](add-overwrites-data-near-an-old-frame.md): `disk add` overlooked data near an old journal's frame.
- [add-recover-ends-no-session.md](add-recover-ends-no-session.md): `disk add --recover` ended a reservation and no session.
- [add-takes-another-volume-for-a-repeat.md](add-takes-another-volume-for-a-repeat.md): `disk add` took another volume for a repeat.
- [arrived-guest-is-restored-unchecked.md](arrived-guest-is-restored-unchecked.md): A guest of 0.4.0's that had migrated was still restored unchecked.
- [arriving-lun-breaks-shared-session.md](arriving-lun-breaks-shared-session.md): An arriving LUN broke its neighbours' session.
- [attach-during-pool-migration-is-discarded.md](attach-during-pool-migration-is-discarded.md): A volume that was attached during its migration was discarded.
- [attach-during-snapshot-reimage.md](attach-during-snapshot-reimage.md): An attach did not wait for a reimage from a snapshot.
- [attach-overtakes-a-waiting-reimage.md](attach-overtakes-a-waiting-reimage.md): An attach overtook a reimage that waited for a copy.
- [audit-passes-what-it-cannot-see.md](audit-passes-what-it-cannot-see.md): The audit's scenario `debt` proved nothing, and its checker passed two wrong histories.
- [autostart-gives-up-at-a-leftover-migration.md](autostart-gives-up-at-a-leftover-migration.md): An autostart gave up at a leftover migration.
- [bad-fence-sector-stops-every-login.md](bad-fence-sector-stops-every-login.md): One bad sector stopped every login.
- [bad-ledger-page-makes-a-drive-old.md](bad-ledger-page-makes-a-drive-old.md): One bad page of a ledger made its drive an older copy.
- [banned-neighbour-loses-its-lock.md](banned-neighbour-loses-its-lock.md): An idle image stayed without its lock after its client was banned.
- [benchmark-cannot-fill-a-slow-machines-cache.md](benchmark-cannot-fill-a-slow-machines-cache.md): A test of the benchmark needed a fast machine.
- [borrowed-pair-escapes-its-ending.md](borrowed-pair-escapes-its-ending.md): A LUN used sessions that no taker would end.
- [both-copies-stay-in-one-rack.md](both-copies-stay-in-one-rack.md): Both copies stayed in one rack.
- [bystander-takes-from-owner-without-etcd.md](bystander-takes-from-owner-without-etcd.md): A host that held nothing took a disk from a running owner.
- [caretakers-test-outwaits-hold.md](caretakers-test-outwaits-hold.md): A caretaker's test waited for less than `hold`.
- [ceph-conf-aborts-the-daemon.md](ceph-conf-aborts-the-daemon.md): A bad ceph.conf aborted the daemon.
- [change-freezes-a-cut-off-owner.md](change-freezes-a-cut-off-owner.md): A change froze an owner that was cut off from its log.
- [contract-test-hangs-on-ceph.md](contract-test-hangs-on-ceph.md): The test of the arrays' contract hung on Ceph.
- [copied-flash-file-stops-its-host.md](copied-flash-file-stops-its-host.md): A copy of a flash file on XFS kept its daemon from starting.
- [crash-during-trims-blocks-changes.md](crash-during-trims-blocks-changes.md): A crash during trims held up every change of the disk.
- [cut-at-switch-over-lets-a-stale-guest-win.md](cut-at-switch-over-lets-a-stale-guest-win.md): A cut at the switch-over let a stale guest win.
- [cut-off-owner-never-makes-way.md](cut-off-owner-never-makes-way.md): An owner that was cut off from its log never made way.
- [dead-arrival-takes-a-saved-guests-ticket.md](dead-arrival-takes-a-saved-guests-ticket.md): A dead arrival cost a saved guest its ticket.
- [dead-clients-writes-hold-up-reads.md](dead-clients-writes-hold-up-reads.md): A dead client's writes behind a limit held up every other client.
- [dead-destination-takes-a-live-guests-disk.md](dead-destination-takes-a-live-guests-disk.md): A disk's earlier migration passed for half of its group's.
- [deleting-leftover-attachment-detaches-guest.md](deleting-leftover-attachment-detaches-guest.md): Deleting a leftover attachment detached the running guest.
- [destroyed-copys-write-lands-later.md](destroyed-copys-write-lands-later.md): A destroyed copy's write landed on newer data.
- [detach-forgets-a-forced-out-guest.md](detach-forgets-a-forced-out-guest.md): A detach made a host forget a guest that had been forced out.
- [detach-misses-guest-whose-relay-died.md](detach-misses-guest-whose-relay-died.md): A detach without force succeeded under a guest whose relay had died.
- [detached-disk-keeps-its-holders.md](detached-disk-keeps-its-holders.md): A detached disk kept its holders.
- [detached-disk-waits-for-its-owners-path.md](detached-disk-waits-for-its-owners-path.md): A detached disk did not drain while its host had no path to the array.
- [discard-writes-its-fence-into-the-data.md](discard-writes-its-fence-into-the-data.md): `disk remove --discard` wrote its fence into the data.
- [draining-snapshots-block-every-attach.md](draining-snapshots-block-every-attach.md): Waiting snapshots stopped a back end's attaches.
- [drive-is-let-go-in-mid-survey.md](drive-is-let-go-in-mid-survey.md): A drive was let go in the middle of its survey.
- [dying-drives-scenario-starves-itself.md](dying-drives-scenario-starves-itself.md): The scenario of a dying drive stopped its own writes.
- [emptied-socket-folder-hides-a-guest.md](emptied-socket-folder-hides-a-guest.md): An emptied socket folder hid a forced-out guest.
- [evacuated-host-is-still-needed.md](evacuated-host-is-still-needed.md): A takeover waited for a host that had been evacuated.
- [evacuated-server-cannot-resume.md](evacuated-server-cannot-resume.md): An evacuated server could not resume.
- [failed-migration-aborts-the-previous-one.md](failed-migration-aborts-the-previous-one.md): A failed live migration aborted the one before it.
- [failed-start-rewrites-a-numbered-guests-ticket.md](failed-start-rewrites-a-numbered-guests-ticket.md): A failed start overwrote the ticket of a guest whose name was a number.
- [failover-clings-to-a-pathless-destination.md](failover-clings-to-a-pathless-destination.md): A fail-over kept to a destination that could not take the group.
- [failover-from-old-host-stops-the-upgrade.md](failover-from-old-host-stops-the-upgrade.md): A fail-over from a host of 0.3.0 stopped the upgrade.
- [failover-gives-a-stale-copy-the-disk.md](failover-gives-a-stale-copy-the-disk.md): A fail-over gave a stale copy the disk.
- [failover-loops-on-an-unchecked-size.md](failover-loops-on-an-unchecked-size.md): A fail-over never ended if one disk always failed its check of size.
- [failover-passes-over-the-destination.md](failover-passes-over-the-destination.md): A fail-over took a disk from the guest at its migration's destination.
- [stopped-guests-backup-has-anothers-disk.md](stopped-guests-backup-has-anothers-disk.md): A stopped guest's backups had a disk that had gone to another guest.
- [failover-picks-a-host-without-a-path.md](failover-picks-a-host-without-a-path.md): A fail-over gave disks to the one host that could not reach the array.
- [failover-switches-off-the-journals-pacing.md](failover-switches-off-the-journals-pacing.md): After a fail-over without a mirror, overwrites stopped until the debt had drained.
- [fifth-force-forgets-a-guest.md](fifth-force-forgets-a-guest.md): A fifth force made a disk forget its first old guest.
- [first-host-without-array-stops-cinder.md](first-host-without-array-stops-cinder.md): One host's lost path to the array stopped a Cinder back end.
- [force-after-slow-handover-does-nothing.md](force-after-slow-handover-does-nothing.md): A force after a slow handover shut nobody out.
- [force-for-each-disk-ends-its-own-address.md](force-for-each-disk-ends-its-own-address.md): Forcing each disk of a group in turn ended the first one's new address.
- [force-on-the-same-host-spares-the-group.md](force-on-the-same-host-spares-the-group.md): A force on a group's own host ended only one disk.
- [forced-detach-waits-for-cut-off-host.md](forced-detach-waits-for-cut-off-host.md): A forced detach waited for a host that only etcd heard.
- [forced-out-guest-uses-up-the-limit.md](forced-out-guest-uses-up-the-limit.md): A forced-out guest's queue used up its successor's limit.
- [four-seeds-fail.md](four-seeds-fail.md): Four seeds of the simulator fail.
- [full-in-says-never-while-flash-fills.md](full-in-says-never-while-flash-fills.md): `FULL IN` gave no warning while etcd or one volume was away.
- [full-pool-keeps-an-unused-disk.md](full-pool-keeps-an-unused-disk.md): A disk that had never been opened could not be removed from a full pool.
- [full-pool-lets-a-journaled-image-roll-back.md](full-pool-lets-a-journaled-image-roll-back.md): A journaled image was rolled back under its live owner.
- [full-pool-zeroes-a-clones-data.md](full-pool-zeroes-a-clones-data.md): A full pool zeroed a clone's data, and broke librbd's journal.
- [garbled-drive-is-removed-unrepaired.md](garbled-drive-is-removed-unrepaired.md): A drive with damaged records was removed before their repair.
- [going-back-fails-large-requests.md](going-back-fails-large-requests.md): Going back to 0.3.0 failed a guest's large requests.
- [group-backup-lacks-part-of-a-guest.md](group-backup-lacks-part-of-a-guest.md): A backup of a group still succeeded with a part of its guest.
- [group-moves-with-a-stopped-disk.md](group-moves-with-a-stopped-disk.md): A force moved a group although one of its volumes had gone back in time.
- [guest-gets-past-the-note-of-its-snapshot.md](guest-gets-past-the-note-of-its-snapshot.md): A guest got past the note of its snapshot.
- [guest-lost-its-second-cpus-timer.md](guest-lost-its-second-cpus-timer.md): An emulated guest lost its second CPU's timer while it booted.
- [guest-with-a-checkpoint-is-not-restored.md](guest-with-a-checkpoint-is-not-restored.md): A guest that read a checkpoint could not be restored.
- [guests-note-outlives-its-use.md](guests-note-outlives-its-use.md): A guest's note kept a disk that the guest no longer had.
- [half-arrived-group-is-split.md](half-arrived-group-is-split.md): A group that had half arrived was split.
- [held-write-is-never-woken.md](held-write-is-never-woken.md): A held write was not woken when there was room again.
- [hook-gives-a-stale-copy-the-disk.md](hook-gives-a-stale-copy-the-disk.md): The hook gave a stale copy the disk.
- [hook-overlooks-a-single-quoted-path.md](hook-overlooks-a-single-quoted-path.md): The hook overlooked a disk that was given as JSON with single quotes.
- [hook-undoes-a-change-of-a-stopped-guest.md](hook-undoes-a-change-of-a-stopped-guest.md): The hook undid a change of a guest that had just stopped.
- [host-clings-to-stalled-etcd-member.md](host-clings-to-stalled-etcd-member.md): Hosts stayed with a member of etcd whose disk had hung.
- [huge-setting-kills-the-daemon.md](huge-setting-kills-the-daemon.md): A huge tuning value killed the daemon.
- [hung-block-device-holds-its-daemon.md](hung-block-device-holds-its-daemon.md): A hung block device kept its daemon from exiting.
- [internal-snapshot-is-reverted-unchecked.md](internal-snapshot-is-reverted-unchecked.md): A guest went back to an internal snapshot unchecked.
- [internal-snapshot-stops-a-plain-boot.md](internal-snapshot-stops-a-plain-boot.md): An internal snapshot stopped a plain boot.
- [isolated-host-is-not-named.md](isolated-host-is-not-named.md): A host's trouble with etcd hid its other troubles.
- [joining-drive-is-stranded.md](joining-drive-is-stranded.md): `host drive add` never returned if the other drive died meanwhile.
- [kept-stamp-grows-the-next-disks-image.md](kept-stamp-grows-the-next-disks-image.md): An earlier disk's stamp grew the next disk's image.
- [late-drive-at-a-dismissed-path.md](late-drive-at-a-dismissed-path.md): A late drive was never taken in where another had been removed.
- [late-drive-loses-to-a-removed-one.md](late-drive-loses-to-a-removed-one.md): A host gave up a drive that was only late.
- [late-drives-test-erases-the-only-copy.md](late-drives-test-erases-the-only-copy.md): The test of a late drive erased the only copy.
- [late-frame-stays-in-new-space.md](late-frame-stays-in-new-space.md): A late frame stayed in a grown disk's new space.
- [late-ledger-keeps-a-missing-drive.md](late-ledger-keeps-a-missing-drive.md): A ledger that was read late kept a missing drive from leaving.
- [listed-snapshot-passes-for-a-managed-save.md](listed-snapshot-passes-for-a-managed-save.md): A listed snapshot of memory passed for a managed save.
- [medium-errors-test-misses-its-warning.md](medium-errors-test-misses-its-warning.md): The test of a medium error missed its warning.
- [migration-misses-an-attach.md](migration-misses-an-attach.md): A migration shrank a volume that was extended meanwhile.
- [migration-takes-a-shared-disk.md](migration-takes-a-shared-disk.md): A migration took a shared disk from its other guest.
- [moved-host-is-called-at-its-old-address.md](moved-host-is-called-at-its-old-address.md): A host that had moved was called at its old address.
- [new-disk-repeats-a-chosen-serial.md](new-disk-repeats-a-chosen-serial.md): A new disk got the serial number that was chosen for another.
- [new-limit-inherits-old-debt.md](new-limit-inherits-old-debt.md): A new limit inherited the debt of one that had been lifted.
- [new-run-at-the-source-admits-a-stale-copy.md](new-run-at-the-source-admits-a-stale-copy.md): A new run at the source let a stale copy take the disk.
- [novas-resume-is-refused-unwritten.md](novas-resume-is-refused-unwritten.md): A server's resume is refused although nobody has written.
- [novas-resumed-guest-waits-for-etcd.md](novas-resumed-guest-waits-for-etcd.md): A resumed server's first write waited for etcd.
- [novas-stale-copy-takes-the-disk.md](novas-stale-copy-takes-the-disk.md): Under OpenStack, a stale copy took the disk.
- [old-drive-wins-over-a-late-one.md](old-drive-wins-over-a-late-one.md): A replaced drive won over the real one, which was late.
- [old-journal-needs-force.md](old-journal-needs-force.md): `disk add` needed `--force` for an old journal of Tandem's own.
- [old-recover-undoes-unsharing.md](old-recover-undoes-unsharing.md): The recovery of 0.3.0 made a disk shared again.
- [open-peer-port-passes-the-check.md](open-peer-port-passes-the-check.md): `certs check` and a revocation passed although etcd's peer port was open.
- [partners-lack-a-third-domain.md](partners-lack-a-third-domain.md): Some hosts had no partner in a small third domain.
- [peer-outage-freezes-a-serving-owner.md](peer-outage-freezes-a-serving-owner.md): An owner misjudged whether a holder could drain its disk.
- [printed-guest-cannot-migrate-after-upgrade.md](printed-guest-cannot-migrate-after-upgrade.md): A guest at a printed address could not migrate after the upgrade.
- [prompt-excuse-does-nothing.md](prompt-excuse-does-nothing.md): An early `host excuse` succeeded and did nothing.
- [protected-before-etcd-knows.md](protected-before-etcd-knows.md): `underprotected_bytes` reached 0 before etcd knew.
- [qemu-cannot-reach-another-socket-dir.md](qemu-cannot-reach-another-socket-dir.md): Under the packaged unit, QEMU could not reach another `socket_dir`.
- [rbd-growth-uses-up-the-write-limit.md](rbd-growth-uses-up-the-write-limit.md): Growing an RBD image stopped its destage.
- [rbd-lock-is-broken-without-a-ban.md](rbd-lock-is-broken-without-a-ban.md): An owner broke another program's lock without banning it.
- [rbd-rollback-past-a-resize-is-forgiven.md](rbd-rollback-past-a-resize-is-forgiven.md): The roll-back of an RBD image to before a resize was forgiven.
- [rbd-rollback-to-an-earlier-disks-stamp.md](rbd-rollback-to-an-earlier-disks-stamp.md): A roll-back to an earlier disk's stamp went unnoticed.
- [rbd-sample-is-blind-to-ext4s-superblock.md](rbd-sample-is-blind-to-ext4s-superblock.md): A sample of an RBD image could not see a change of ext4's superblock.
- [rbd-stamp-overwrites-data.md](rbd-stamp-overwrites-data.md): An RBD image's stamp overwrote data past a wrong size.
- [read-only-disk-changes-after-its-drain.md](read-only-disk-changes-after-its-drain.md): A read-only disk changed after its drain.
- [read-only-disk-hangs-after-restart.md](read-only-disk-hangs-after-restart.md): A restart hung the reads of a disk that had been set read-only.
- [read-only-flash-stops-the-daemon.md](read-only-flash-stops-the-daemon.md): Flash that had turned read-only kept its daemon from starting.
- [read-only-passes-over-a-detached-owner.md](read-only-passes-over-a-detached-owner.md): `disk set --read-only` returned while a detached disk's owner took writes.
- [read-only-waits-for-a-dead-host.md](read-only-waits-for-a-dead-host.md): `disk set --read-only` and an abort waited for a host that no longer mattered.
- [reads-wait-for-a-guest-that-reset-its-disk.md](reads-wait-for-a-guest-that-reset-its-disk.md): Reads waited without end for a guest that had reset its disk.
- [reapers-interrupt-one-another.md](reapers-interrupt-one-another.md): Reapers that run together interrupt one another.
- [reboot-uses-the-destinations-address.md](reboot-uses-the-destinations-address.md): A server could not reboot after an interrupted live migration.
- [rebuild-with-dirty-data-fails.md](rebuild-with-dirty-data-fails.md): A rebuild failed if its root volume had much dirty data.
- [recover-forgets-a-forced-out-guest.md](recover-forgets-a-forced-out-guest.md): A recovery forgot the latest forced-out guest.
- [recover-forgets-a-retirement.md](recover-forgets-a-retirement.md): A recovery forgot that a host was retired, for good.
- [recover-succeeds-with-no-host.md](recover-succeeds-with-no-host.md): A recovery exited with 0 although etcd was empty and no host had answered.
- [regrown-rbd-image-loses-its-dirty-data.md](regrown-rbd-image-loses-its-dirty-data.md): A regrown RBD image opened only without its dirty data.
- [remembered-damage-keeps-a-missing-drive.md](remembered-damage-keeps-a-missing-drive.md): Damage of a disk that had left kept a missing drive from leaving.
- [removal-drops-the-repaired-copy.md](removal-drops-the-repaired-copy.md): A removal dropped a host's only good copy of a record.
- [removal-of-a-hung-drive-never-returns.md](removal-of-a-hung-drive-never-returns.md): The removal of a drive that had just hung never returned.
- [removal-takes-the-last-good-drive.md](removal-takes-the-last-good-drive.md): A removal took a host's last good drive out of use.
- [removal-takes-the-next-disk-of-that-name.md](removal-takes-the-next-disk-of-that-name.md): One removal removed two disks of the same name.
- [remove-accepts-a-lun-from-before-its-add.md](remove-accepts-a-lun-from-before-its-add.md): `disk remove` accepted a LUN that had gone back to before it was added.
- [remove-accepts-a-rolled-back-rbd-image.md](remove-accepts-a-rolled-back-rbd-image.md): `disk remove` accepted a rolled-back RBD image.
- [remove-accepts-a-rolled-back-volume.md](remove-accepts-a-rolled-back-volume.md): `disk remove` called a volume that had lost writes a plain image.
- [removed-drive-joins-after-a-slow-open.md](removed-drive-joins-after-a-slow-open.md): A drive that was slow to open joined again after its removal.
- [removed-drive-ousts-the-new-set.md](removed-drive-ousts-the-new-set.md): A removed drive came back once its set had been replaced.
- [removed-drives-path-misleads-a-start.md](removed-drives-path-misleads-a-start.md): A blank drive is judged by its path.
- [renamed-machine-uses-its-old-key.md](renamed-machine-uses-its-old-key.md): A machine that had joined as a new host used its old key.
- [repeated-delete-discards-retyped-volume.md](repeated-delete-discards-retyped-volume.md): Deleting a retyped volume's old image discarded its live disk.
- [repeated-force-cuts-off-the-new-guest.md](repeated-force-cuts-off-the-new-guest.md): A force that was repeated after a restart ended the rightful guest.
- [repeated-from-admits-a-stale-copy.md](repeated-from-admits-a-stale-copy.md): A repeated `--from` gave a stale copy the disk.
- [replaced-owner-probes-a-removed-volume.md](replaced-owner-probes-a-removed-volume.md): A replaced caretaker probed the volume of a removed disk.
- [replaced-program-drops-an-autostart.md](replaced-program-drops-an-autostart.md): An upgrade during a hook's wait dropped an autostart.
- [replugged-disk-is-hung-up-on.md](replugged-disk-is-hung-up-on.md): The relay hung up on a disk that was plugged in again.
- [reset-drive-is-never-reopened.md](reset-drive-is-never-reopened.md): A drive that came back as another device was never opened again.
- [restart-forgets-a-rotten-last-write.md](restart-forgets-a-rotten-last-write.md): A restart forgot that the last write had rotted.
- [restart-forgets-rot.md](restart-forgets-rot.md): A restart made a rotten copy count again.
- [restore-takes-its-disks-by-force.md](restore-takes-its-disks-by-force.md): A restore took its disks by force, and so refused itself.
- [restored-format-stops-a-spare-host.md](restored-format-stops-a-spare-host.md): A restore of etcd stopped an unused host that had two drives.
- [restored-guest-at-printed-address-overwrites.md](restored-guest-at-printed-address-overwrites.md): A guest was restored unchecked if its disk was at a printed address.
- [resumed-guest-cannot-plug-a-disk.md](resumed-guest-cannot-plug-a-disk.md): A resumed guest could not hot-plug a disk that was failed over.
- [retired-hosts-disk-raises-nothing.md](retired-hosts-disk-raises-nothing.md): A disk on a dead, retired host raised nothing in `status`.
- [retirement-forgets-a-running-guest.md](retirement-forgets-a-running-guest.md): `host retire --keep-key` forgot a forced-out guest that still ran.
- [retried-migration-arrives-without-its-disk.md](retried-migration-arrives-without-its-disk.md): A retried migration succeeded, and left its guest with a dead disk.
- [reused-lun-number-starves-the-new-disk.md](reused-lun-number-starves-the-new-disk.md): A disk whose LUN had gone kept cutting off the disk that had its number.
- [rightful-guest-is-told-to-stop.md](rightful-guest-is-told-to-stop.md): `migrate --from` told the operator to stop the rightful guest.
- [rigs-initiator-name-is-invalid.md](rigs-initiator-name-is-invalid.md): The OpenStack rig could not revert a volume on LIO.
- [rollback-while-stamps-are-refused.md](rollback-while-stamps-are-refused.md): A volume that refused or hid its stamps could go back unnoticed.
- [rotten-inode-stops-the-daemon.md](rotten-inode-stops-the-daemon.md): A rotten inode, or a drive that had shrunk, kept its daemon from starting.
- [saved-guest-resumes-on-a-restored-image.md](saved-guest-resumes-on-a-restored-image.md): A saved guest resumed on an image that had been restored.
- [saved-guest-resumes-on-another-disk.md](saved-guest-resumes-on-another-disk.md): A saved guest resumed on another disk of the same name.
- [saved-source-loses-a-printed-disk.md](saved-source-loses-a-printed-disk.md): A stale copy took a disk at a printed address from a saved guest.
- [second-checkpoint-uri-dies-in-a-restart.md](second-checkpoint-uri-dies-in-a-restart.md): A checkpoint's second URI went for good in a restart.
- [second-plug-shuts-out-the-first-guest.md](second-plug-shuts-out-the-first-guest.md): A restart took a shared disk from the guest that had hot-plugged it first.
- [second-qemu-behind-another-process.md](second-qemu-behind-another-process.md): A second QEMU was served if another process connected for it.
- [setting-passes-over-a-host-without-etcd.md](setting-passes-over-a-host-without-etcd.md): `disk set` succeeded although the disk's host had not heard.
- [simulated-operator-misjudges-drives.md](simulated-operator-misjudges-drives.md): Three mistakes of the simulator with several drives.
- [sizing-overlooks-write-through-disks.md](sizing-overlooks-write-through-disks.md): `tandem sizing` overlooked write-through disks.
- [skipped-segments-stay-unmarked.md](skipped-segments-stay-unmarked.md): Skipped segments never got their marks.
- [slowed-drafts-expire.md](slowed-drafts-expire.md): A slowed disk's drafts expired, and crossed the link twice.
- [small-write-waits-for-a-large-one.md](small-write-waits-for-a-large-one.md): Under a limit, a small write waited until a large one was paid for.
- [smaller-drive-is-never-taken-back.md](smaller-drive-is-never-taken-back.md): A host's smaller drive was refused after being late once.
- [snapshot-grows-with-later-extend.md](snapshot-grows-with-later-extend.md): A snapshot had the size of a later extend.
- [sound-entry-aborts-its-owner.md](sound-entry-aborts-its-owner.md): An entry that passed its check could abort its owner.
- [stale-memory-is-restored-without-libvirt.md](stale-memory-is-restored-without-libvirt.md): Stale memory was restored without libvirt.
- [stalled-host-carries-out-old-request.md](stalled-host-carries-out-old-request.md): A host that came back carried out a request that its caller had given up.
- [stalled-lun-and-a-force-close-lio.md](stalled-lun-and-a-force-close-lio.md): With one LUN stalled, ending a host's sessions closed LIO to every host.
- [standby-takes-from-owner-without-etcd.md](standby-takes-from-owner-without-etcd.md): A standby took the disk of an owner that its mirror still heard.
- [start-writes-to-a-removed-drive.md](start-writes-to-a-removed-drive.md): A start wrote to a drive that had been removed.
- [status-piles-up-forecasts.md](status-piles-up-forecasts.md): Repeated calls of `status` piled up forecasts.
- [stopping-guest-ends-anothers-migration.md](stopping-guest-ends-anothers-migration.md): The hook settled migrations wrongly when a guest stopped.
- [stranded-owner-never-serves-again.md](stranded-owner-never-serves-again.md): An owner made way for a drain that nobody could do.
- [suspect-drives-cannot-give-one-up.md](suspect-drives-cannot-give-one-up.md): A missing drive could not be given up while the others were suspect.
- [takeover-awaits-a-dropped-frame.md](takeover-awaits-a-dropped-frame.md): A takeover waited for a frame that the array had dropped.
- [takeover-cuts-rbd-rollback-short.md](takeover-cuts-rbd-rollback-short.md): A takeover cut an RBD roll-back short.
- [tests-child-closes-a-lingering-socket.md](tests-child-closes-a-lingering-socket.md): A test's child hung on a socket that lingers.
- [timed-lease-trusts-clocks.md](timed-lease-trusts-clocks.md): `timed_read_lease` let a replaced guest read stale data.
- [torn-physical-sector-takes-a-neighbour.md](torn-physical-sector-takes-a-neighbour.md): A torn physical sector destroyed an acknowledged write.
- [trims-count-as-work.md](trims-count-as-work.md): A trim's length counted as work.
- [two-seeds-hang.md](two-seeds-hang.md): Two seeds that hung.
- [unmounted-flash-is-taken-for-blank.md](unmounted-flash-is-taken-for-blank.md): A flash file that was mounted late was taken for blank.
- [unplugged-disk-admits-a-snapshot.md](unplugged-disk-admits-a-snapshot.md): An unplugged disk admitted a snapshot of memory.
- [unreadable-superblock-drops-witnesses.md](unreadable-superblock-drops-witnesses.md): An owner forgot its witnesses when the superblock failed.
- [upgrade-loop-waits-for-slowness.md](upgrade-loop-waits-for-slowness.md): The manual's loop for upgrades never ended under heavy load.
- [upload-blocks-a-live-migration.md](upload-blocks-a-live-migration.md): The manual promised a migration during an upload to Glance, which Cinder refuses.
- [uri-with-a-nul-is-retried.md](uri-with-a-nul-is-retried.md): A URI with a NUL was tried until the time limit.
- [waiting-drains-shut-the-admin-port.md](waiting-drains-shut-the-admin-port.md): Waiting drains took all of a host's admin connections.
- [waits-that-guard-against-a-loss.md](waits-that-guard-against-a-loss.md): Three waits whose remedies would allow a loss.
- [write-is-acknowledged-after-its-start-was-lost.md](write-is-acknowledged-after-its-start-was-lost.md): A write was acknowledged after its start was lost.
- [write-outruns-a-failed-sync.md](write-outruns-a-failed-sync.md): One thread acknowledged a write just after another's sync had failed.
- [write-through-is-lost-with-its-owner.md](write-through-is-lost-with-its-owner.md): A write-through was lost unnoticed together with its owner.

## Worked on after bd92db90

What the lists above call open may since have become [a limit](../../docs/promises.md#changes-that-tandem-cannot-see).

- [hook-misspells-a-snapshots-ending.md](hook-misspells-a-snapshots-ending.md): The hook did not know libvirt's word for a revert.
- [lost-disk-acknowledges-writes.md](lost-disk-acknowledges-writes.md): A disk that says `lost` acknowledges writes, and why they are not held.
- [refused-add-fails-a-guests-writes.md](refused-add-fails-a-guests-writes.md): A refused `disk add` failed the writes of the LUN's guest.
- [torn-physical-sector-takes-a-neighbour.md](torn-physical-sector-takes-a-neighbour.md): A power cut could tear an acknowledged write that shared a physical sector.
- [torn-snapshot-is-added.md](torn-snapshot-is-added.md): `disk add` took a snapshot that held a state which the guest never had.
- [control-thread-overflows-its-stack.md](control-thread-overflows-its-stack.md): A debug build's control thread ran out of stack.
- [recovery-adopts-a-lone-foreign-ledger.md](recovery-adopts-a-lone-foreign-ledger.md): One machine with foreign flash was a majority, once every ledger of the cluster was lost.
- [existing-is-refused-as-existing.md](existing-is-refused-as-existing.md): A group's checkpoint with `--existing` was refused while an interrupted run's was being stored.

## Worked on after 95bc5039

- [adopted-guest-boots-without-its-snapshot.md](adopted-guest-boots-without-its-snapshot.md): An adopted guest booted without its snapshot.
- [adoption-or-release-leaves-its-guest-paused.md](adoption-or-release-leaves-its-guest-paused.md): An adoption or a release left its guest paused.
- [another-hosts-backup-destroys-a-running-one.md](another-hosts-backup-destroys-a-running-one.md): A backup on one host destroyed the run that was under way on another.
- [backup-builds-on-a-damaged-image.md](backup-builds-on-a-damaged-image.md): A backup rested on a damaged image.
- [backup-succeeds-across-a-rollback.md](backup-succeeds-across-a-rollback.md): A backup exited with 0 although its volume had gone back in time.
- [backup-takes-unreadable-parent-for-holes.md](backup-takes-unreadable-parent-for-holes.md): A backup of a clone stored zeros for its parent's data.
- [backups-key-makes-no-checkpoint-by-command.md](backups-key-makes-no-checkpoint-by-command.md): `disk checkpoint` ignored the backups' key.
- [busy-shard-takes-its-flash-for-slow.md](busy-shard-takes-its-flash-for-slow.md): A busy shard took its own flash for slow.
- [damaged-mount-note-lets-another-file-pass.md](damaged-mount-note-lets-another-file-pass.md): A damaged `mounts.json` let another file pass for the flash.
- [erased-drive-is-taken-back.md](erased-drive-is-taken-back.md): A drive that had been erased got guests' data again.
- [failed-backup-stops-the-next.md](failed-backup-stops-the-next.md): Six ways in which backups failed night after night.
- [failed-restore-deletes-the-managed-save.md](failed-restore-deletes-the-managed-save.md): A restore that gave up cost the guest its managed save.
- [restored-guest-cannot-finish-its-release.md](restored-guest-cannot-finish-its-release.md): A release could not be finished once its paused guest had been saved.
- [flattened-parent-gives-a-clone-wrong-data.md](flattened-parent-gives-a-clone-wrong-data.md): A clone of a clone read zeros, or another volume's later writes.
- [forced-neighbour-passes-for-a-hung-path.md](forced-neighbour-passes-for-a-hung-path.md): On LIO, forcing one disk off a host lost data of another.
- [forwarded-read-shows-a-first-try.md](forwarded-read-shows-a-first-try.md): A reader at a migration's destination saw a write twice.
- [full-cache-never-learns-a-file.md](full-cache-never-learns-a-file.md): A full cache never took up a file that was read in order.
- [full-ledger-passes-for-full-flash.md](full-ledger-passes-for-full-flash.md): Full ledgers stopped repair, and kept disks writing through for good.
- [full-socket-folder-lets-a-second-writer-in.md](full-socket-folder-lets-a-second-writer-in.md): A full socket folder let a second writer in.
- [guest-older-than-the-install.md](guest-older-than-the-install.md): A guest that was older than the installation could be neither adopted nor resumed.
- [hung-write-lands-after-a-restart.md](hung-write-lands-after-a-restart.md): A hung write landed on the next run's records.
- [inverted-range-passes-for-no-records.md](inverted-range-passes-for-no-records.md): An impossible range in an inventory passed for "no records".
- [killed-guests-write-lands-on-the-next-writers.md](killed-guests-write-lands-on-the-next-writers.md): A killed guest's write replaced the next writer's.
- [lio-hides-a-session-that-it-closes.md](lio-hides-a-session-that-it-closes.md): A login succeeded beside a stalled write that LIO itself was closing.
- [lio-owner-writes-without-proof.md](lio-owner-writes-without-proof.md): On LIO, an owner wrote although it had not ended the old sessions.
- [lost-portal-ends-the-wait-on-lio.md](lost-portal-ends-the-wait-on-lio.md): On LIO, taking a silent portal away lost data.
- [lvm-driver-cuts-an-extended-volume.md](lvm-driver-cuts-an-extended-volume.md): The LVM driver cut off the new part of an extended volume.
- [many-disks-stop-a-restart.md](many-disks-stop-a-restart.md): A daemon with about 1,170 disks never restarted under systemd.
- [memory-that-nobody-counts.md](memory-that-nobody-counts.md): Indexes escaped their budget, and removed disks left memory behind.
- [migrating-rbd-image-aborts-daemons.md](migrating-rbd-image-aborts-daemons.md): An image in `rbd migration` aborted daemons, or stopped its disk.
- [migration-strands-a-second-guest.md](migration-strands-a-second-guest.md): A migration took a shared disk from a second guest.
- [one-disk-aborts-host-after-host.md](one-disk-aborts-host-after-host.md): One disk aborted host after host.
- [polling-spends-a-cpu-quota.md](polling-spends-a-cpu-quota.md): Polling spent a CPU quota.
- [power-cut-makes-hosts-disown-their-drives.md](power-cut-makes-hosts-disown-their-drives.md): One power cut made hosts refuse their own drives.
- [reboot-drops-a-disk-from-the-guests-backups.md](reboot-drops-a-disk-from-the-guests-backups.md): A backup of a guest's group silently lacked some of its disks.
- [recovery-fences-another-clusters-disk.md](recovery-fences-another-clusters-disk.md): A recovery fenced a LUN that another cluster had taken.
- [release-cuts-a-grown-disk.md](release-cuts-a-grown-disk.md): A release cut a grown disk to its old size.
- [removal-calls-another-drive-erased.md](removal-calls-another-drive-erased.md): `host drive remove` said `It is erased` of a drive that had guests' data.
- [removal-erases-another-users-drive.md](removal-erases-another-users-drive.md): `host drive remove` zeroed somebody else's file system.
- [removed-disks-fill-the-flash.md](removed-disks-fill-the-flash.md): After a recovery, removed disks filled the flash.
- [renewal-makes-the-next-backup-miss-changes.md](renewal-makes-the-next-backup-miss-changes.md): A renewal made a second checkpoint, and later backups lacked the writes in between.
- [restart-forgets-a-writer-behind-a-fork.md](restart-forgets-a-writer-behind-a-fork.md): A restart forgot a writer that was behind a forking proxy, or out of sight.
- [forked-writer-leaves-two-places.md](forked-writer-leaves-two-places.md): A forked writer left two places.
- [shrunk-memory-passes-for-a-crash.md](shrunk-memory-passes-for-a-crash.md): A VMM that shrank its memory hung its host.
- [shrunk-memory-gives-a-read-no-data.md](shrunk-memory-gives-a-read-no-data.md): A read was answered without its data after a VMM had lost a page.
- [saved-guest-resumes-on-an-edited-volume.md](saved-guest-resumes-on-an-edited-volume.md): A saved guest resumed on a volume that had been edited.
- [dpkgs-copy-of-the-hook-stops-every-start.md](dpkgs-copy-of-the-hook-stops-every-start.md): dpkg's copy of the hook stopped every start.
- [qemus-user-reads-and-stops-backups.md](qemus-user-reads-and-stops-backups.md): QEMU's user could read and stop other guests' backups.
- [upgrade-waits-for-an-unprotected-drive.md](upgrade-waits-for-an-unprotected-drive.md): An upgrade's loop waited for good on an unprotected drive.
- [slow-array-holds-up-another.md](slow-array-holds-up-another.md): One array's slow volumes held up a drain to another.
- [small-reads-overtake-a-large-one.md](small-reads-overtake-a-large-one.md): Tools' reads kept a guest's large read out.
- [window-feeds-itself.md](window-feeds-itself.md): The window of small writes fed itself.
- [reader-shuts-an-unseen-guest-out.md](reader-shuts-an-unseen-guest-out.md): A reader shut an unseen guest out.
- [stale-copy-behind-a-proxy-takes-the-disk.md](stale-copy-behind-a-proxy-takes-the-disk.md): A stale copy behind a proxy took the disk.
- [stale-copy-takes-a-shared-disk.md](stale-copy-takes-a-shared-disk.md): A stale copy took a shared disk.
- [restart-forgets-a-hidden-guest.md](restart-forgets-a-hidden-guest.md): A restart forgot that a client was a guest.
- [restart-lets-an-unjudged-vmm-write.md](restart-lets-an-unjudged-vmm-write.md): After a restart, a VMM that had never been judged wrote beside a guest.
- [upgrade-gives-a-disk-to-a-newcomer.md](upgrade-gives-a-disk-to-a-newcomer.md): An upgrade gave a running guest's disk to a newcomer.
- [adopted-guest-misses-a-resize.md](adopted-guest-misses-a-resize.md): An adopted guest that had rebooted did not see its disk grow.
- [restart-replays-a-killed-guests-write.md](restart-replays-a-killed-guests-write.md): A restarted daemon carried out a killed guest's write.
- [restart-splits-a-guests-disks.md](restart-splits-a-guests-disks.md): A restart of the source split a guest's disks between its two copies.
- [reused-lun-number-skips-the-ending.md](reused-lun-number-skips-the-ending.md): An earlier disk's fail-over counted for the next disk at its LUN's number.
- [revived-disks-mirrors-store-nothing.md](revived-disks-mirrors-store-nothing.md): The mirrors of a revived disk acknowledged writes without storing them.
- [second-server-is-taken-for-a-migration.md](second-server-is-taken-for-a-migration.md): The second server of a multi-attach volume was taken for a migration.
- [silent-source-has-no-guests.md](silent-source-has-no-guests.md): A silent source counted as having no guests.
- [slow-first-arrival-passes-for-a-boot.md](slow-first-arrival-passes-for-a-boot.md): A slow first arrival at a host passed for a boot.
- [targets-ping-breaks-a-busy-session.md](targets-ping-breaks-a-busy-session.md): A target's ping ended a healthy, busy session.
- [torn-fill-stops-a-later-log.md](torn-fill-stops-a-later-log.md): A torn fill made an idle disk say `lost` much later.
- [torn-upload-stays-an-active-image.md](torn-upload-stays-an-active-image.md): A torn upload stayed an active image.
- [torn-write-says-lost.md](torn-write-says-lost.md): A power cut that tore a write made disks say `lost`.
- [uefi-cannot-read-a-large-kernel.md](uefi-cannot-read-a-large-kernel.md): A UEFI guest could not read a large kernel.
- [unprotected-drive-is-accepted.md](unprotected-drive-is-accepted.md): The daemon formatted drives that one power cut can tear.
- [unread-drive-stops-all-repair.md](unread-drive-stops-all-repair.md): Nothing was repaired while any drive was being read.
- [unreadable-initiator-name-is-ignored.md](unreadable-initiator-name-is-ignored.md): The daemon logged in under another name than its machine's.
- [write-through-disk-is-never-repaired.md](write-through-disk-is-never-repaired.md): The dirty data of a disk that had been set to write-through was never repaired.
- [dead-host-drops-a-plugged-disk-from-backups.md](dead-host-drops-a-plugged-disk-from-backups.md): After its host's death, a guest's backups lacked its hot-plugged disk. A part is still open.
- [failover-drops-a-stopped-guests-plugged-disk.md](failover-drops-a-stopped-guests-plugged-disk.md): Some fail-overs dropped a stopped guest's hot-plugged disk from its backups.
- [failover-picks-a-host-that-holds-back.md](failover-picks-a-host-that-holds-back.md): A fail-over chose the host that held the disk back.
- [restore-returns-damaged-data.md](restore-returns-damaged-data.md): A restore returned damaged data with status 0.
- [shared-disks-list-goes-stale.md](shared-disks-list-goes-stale.md): A guest's backups kept a shared disk that it had unplugged.
- [recovery-drops-a-guests-shared-disk.md](recovery-drops-a-guests-shared-disk.md): A recovery or an upgrade took a shared disk out of a stopped guest's backups.
- [regrouped-disk-stays-in-a-former-guests-backups.md](regrouped-disk-stays-in-a-former-guests-backups.md): A disk in another's group stayed in its former guest's backups.
- [holder-refuses-nothing-for-space.md](holder-refuses-nothing-for-space.md): An evacuation in debt filled a host's flash, and its disks waited for a minute.
- [migrated-disk-never-gets-its-log-in-debt.md](migrated-disk-never-gets-its-log-in-debt.md): In debt, a migrated disk's host never got its dirty data.
- [disk-in-debt-gets-no-checkpoint.md](disk-in-debt-gets-no-checkpoint.md): A disk in debt got no checkpoint, and so no backup.
- [every-mirrored-disk-takes-156-kb.md](every-mirrored-disk-takes-156-kb.md): Each disk that a host mirrored took 156 KB of memory.
- [commands-take-a-deadline-for-a-verdict.md](commands-take-a-deadline-for-a-verdict.md): Commands took their own deadlines for verdicts.
- [commit-succeeds-without-committing.md](commit-succeeds-without-committing.md): `upgrade commit` succeeded although no host was upgraded.
- [disk-is-attached-to-an-evacuated-host.md](disk-is-attached-to-an-evacuated-host.md): A guest could boot on a host that could be switched off.
- [disk-stays-on-a-slow-mirror.md](disk-stays-on-a-slow-mirror.md): After a short stall, a disk stayed on a slow mirror.
- [drain-forecast-ignores-small-trims.md](drain-forecast-ignores-small-trims.md): `DRAINS IN` ignored small trims.
- [drive-stays-out-after-third-failure.md](drive-stays-out-after-third-failure.md): A drive stayed out after its third failure.
- [etcd-only-machine-restarts-a-daemon.md](etcd-only-machine-restarts-a-daemon.md): A machine that ran only etcd restarted a daemon for ever.
- [hidden-write-lands-without-evidence-on-lio.md](hidden-write-lands-without-evidence-on-lio.md): A write that LIO hid landed on newer data in three more ways.
- [journaled-images-backup-waits-for-a-full-pool.md](journaled-images-backup-waits-for-a-full-pool.md): A backup of a journaled image waited for as long as its pool was full.
- [password-with-the-prefix-stays-clear.md](password-with-the-prefix-stays-clear.md): A password that began with `{encrypted}` stayed on flash in the clear.
- [retired-host-keeps-the-backups-key.md](retired-host-keeps-the-backups-key.md): A retired host kept the backups' key.
- [sandbox-shuts-the-daemon-out.md](sandbox-shuts-the-daemon-out.md): The unit's sandbox shut the daemon out of its own files.
- [slow-etcd-gets-more-work.md](slow-etcd-gets-more-work.md): A slow etcd was given more work, and a restarted host never served.
- [status-advises-the-wrong-remedy.md](status-advises-the-wrong-remedy.md): `status` advised the wrong remedy, or none.
- [status-passes-a-port-that-drops-jumbo-frames.md](status-passes-a-port-that-drops-jumbo-frames.md): `status` and `doctor` passed a port that dropped jumbo frames.

## The scripts, run again

A review of eb67427 left 103 scripts that showed bugs on real processes. They are not kept in the project, where each fix has a test of its own. Somebody who wrote none of the fixes ran all of them unchanged, once each, and read their output.
That was on a release build of 4ecd4627, three at a time, at load averages of 100 to 180 on 32 cores. Guests ran on QEMU 7.2, unless their script asks for 10.

- **fixed** (92): the script set its case up, and the bug was absent. Three scripts did not reach all of their case, and their rows say what was run in their place.
- **refused** (8): Tandem refuses a step that the case needs, makes it wait, or no longer takes it, so the rest was not tried. The row names the step, and the test that shows this.
- **open** (3): the bug, or a part of it, is still there, and is a [known issue](../../docs/known-issues.md).

As a control, all had been run on eb67427, where 100 showed their bugs. The other three depend on timing. In three runs there, `second_history_corrupts_the_first` and `accept_loss_drops_a_rebooting_hosts_data`
each showed its bug once, and `resize_zeroes_only_copy_in_journal` never did. So their rows rest on what they printed, and not on their verdicts.

Each script had been run before, at 05f398ff, and at 82d1a02c and 03e211f3 or else at 988c4a26. No verdict has changed since 05f398ff, but see the row of `random_reads_outgrow_memory_budget`. At 03e211f3 the resize in `resize_dies_on_bad_sector` once took 24 s, and so outlasted its command.

### Scripts of lost data and wrong answers

| script | at 4ecd4627 | what happened |
| --- | --- | --- |
| [`failed_fua_write_hides_lost_destage`](failed-fua-write-hides-lost-destage.md) | fixed | The drain waits while the sector is bad, and the write is then on the volume. |
| [`neighbour_takes_writes_error`](neighbour-takes-writes-error.md) | fixed | The write or the drain waits, and the write is then on the volume. |
| [`deferred_error_misses_flush`](deferred-error-misses-flush.md) | fixed | The drain waits through the deferred errors, and the write is then on the volume. |
| [`repeated_trim_trusts_cached_zeros`](repeated-trim-trusts-cached-zeros.md) | fixed | The drain waits, and the zeros are then on the volume. |
| [`resize_zeroes_only_copy_in_journal`](resize-zeroes-only-copy-in-journal.md) | fixed | The write is there, but the script races with its destage, so this proves nothing. In a copy of the script that sets the error before the takeover, the resize waited at 05f398ff, and the write was kept. That copy loses it at eb67427. |
| [`lost_superblock_still_counts`](lost-superblock-still-counts.md) | fixed | `status` reports the flash, and the write survives the restart. |
| [`erased_segment_hides_new_write`](erased-segment-hides-new-write.md) | fixed | The owner notices the erasure, and writes through. The guest reads the new write. |
| [`forced_attach_spares_destination`](forced-attach-spares-destination.md) | fixed | The old guest's write fails, and the disk keeps the new guest's. |
| [`hook_starts_guest_twice`](hook-starts-guest-twice.md) | fixed | The second start fails. [A stopped guest that cannot start at home](stopped-guest-follows-dead-migration.md), which the script also shows but does not judge, is fixed too. |
| [`libvirt_leftover_intent_steals_disk`](libvirt-leftover-intent-steals-disk.md) | fixed | The second start fails, and the first guest works. |
| [`start_right_after_offline_migration`](start-right-after-offline-migration.md) | fixed | Both second starts fail, and three live migrations succeed. |
| [`migrate_back_kills_guest`](migrate-back-kills-guest.md) | refused | The second `migrate --to`, until the first has been finished. The guest works. The test is `the_source_takes_no_guest_until_the_migration_is_settled`. |
| [`dead_guests_write_lands_late`](dead-guests-write-lands-late.md) | fixed | Both reads give the same data. |
| [`retire_takes_a_running_host`](retire-takes-a-running-host.md) | fixed | `host retire` leaves both hosts running. |
| [`failover_takes_a_live_host`](failover-takes-a-live-host.md) | fixed | The guest keeps its disk in all three cases. |
| [`poison_entry_kills_every_host`](poison-entry-kills-every-host.md) | refused | The requests for one copy and for none. No daemon dies. The test is `a_change_that_no_disk_can_bear_is_refused`. |
| [`guest_forges_superblock_kills_fleet`](guest-forges-superblock-kills-fleet.md) | refused | `disk add` over the forged superblock. No daemon dies. The test is `a_superblock_that_a_guest_made_up_is_data_and_gives_a_smaller_disk_no_epoch`. |
| [`guest_forges_superblock_for_add`](guest-forges-superblock-for-add.md) | refused | `disk add` over the forged superblock. No daemon dies. The test is `a_superblock_that_a_guest_made_up_is_data_and_gives_a_smaller_disk_no_epoch`. |
| [`guest_forges_record_and_kills_hosts`](guest-forges-record-and-kills-hosts.md) | fixed | The guest learns the id, no daemon dies, and its neighbour can write. |
| [`stranger_freezes_control_thread`](stranger-freezes-control-thread.md) | fixed | The long chain costs no measurable time, and the lease stays current. |
| [`restored_etcd_revives_stale_owner`](restored-etcd-revives-stale-owner.md) | fixed | The stale owner answers neither a read nor a write. |
| [`second_history_corrupts_the_first`](second-history-corrupts-the-first.md) | fixed | The stale guest gets no acknowledgement, and the rightful writes reach the volume. |
| [`unfenced_handover_forks_history`](unfenced-handover-forks-history.md) | refused | The first write at a destination that cannot reach the array waits, so the script ends before it restores etcd. The test is `a_handover_waits_for_the_array_and_says_so`. |
| [`evacuate_believes_halted_etcd`](evacuate-believes-halted-etcd.md) | fixed | `host evacuate` fails for all three hosts, and says why. |
| [`drain_believes_restored_etcd`](drain-believes-restored-etcd.md) | fixed | All three commands fail, and say why. |
| [`remove_believes_empty_etcd`](remove-believes-empty-etcd.md) | fixed | `disk remove` fails, and says why. |
| [`bad_sector_hides_ledger_from_recovery`](bad-sector-hides-ledger-from-recovery.md) | fixed | The guest reads the write. |
| [`add_recover_recovers_nothing`](add-recover-recovers-nothing.md) | fixed | At the wrong size the command fails, and adds no disk. |
| [`recover_wedges_grown_rbd_disk`](recover-wedges-grown-rbd-disk.md) | fixed | The disk opens, with the write in its new space. |
| [`recovered_disk_has_its_old_size`](recovered-disk-has-its-old-size.md) | fixed | The disk has its new size and its data. |
| [`restart_forgets_unreadable_record`](restart-forgets-unreadable-record.md) | fixed | The disk still says `lost` after the restart. |
| [`rotted_newest_record_is_silent`](rotted-newest-record-is-silent.md) | fixed | The disk says `lost`, and no read is answered. |
| [`accept_loss_drops_a_rebooting_hosts_data`](accept-loss-drops-a-rebooting-hosts-data.md) | fixed | All 8 MiB are kept, but the script's evacuation had put them on the array, so this proves nothing. In a copy that kills the old owner and holds up the array instead, the disk waits for that host, and keeps them. That copy loses them at eb67427. |
| [`last_writes_never_stamped`](last-writes-never-stamped.md) | fixed | All four disks stop. |
| [`set_portal_accepts_unfenced_path`](set-portal-accepts-unfenced-path.md) | fixed | `disk set --portal` fails in both cases. |
| [`slow_write_outlives_plain_preempt`](slow-write-outlives-plain-preempt.md) | fixed | The detach waits for the slow write, and the guest reads the later one. |
| [`forged_fence_lets_stale_owner_in`](forged-fence-lets-stale-owner-in.md) | fixed | The stale owner writes nothing. |
| [`stale_owner_takes_removed_lun`](stale-owner-takes-removed-lun.md) | fixed | The LUN's next disk drains and reads its own data. |
| [`smaller_rbd_image_kills_daemon`](smaller-rbd-image-kills-daemon.md) | fixed | The drain fails, the daemon lives, and the write is kept. |
| [`rbd_resize_shrinks_image`](rbd-resize-shrinks-image.md) | refused | The command no longer grows the image itself, but leaves that to the owner, so the script's stall never happens. No image is cut short. The bug's file says what a stalled owner does. The test is `only_its_owner_grows_an_image_and_the_new_space_is_zeros_whatever_the_image_had`. |
| [`rbd_new_space_is_not_zeros`](rbd-new-space-is-not-zeros.md) | fixed | All of the new space reads as zeros. |
| [`backup_outlives_its_checkpoint`](backup-outlives-its-checkpoint.md) | **open** | Two jobs without names still share a checkpoint. The renewal is fixed. A copy of the script whose jobs give `--job` passed at 82d1a02c. |
| [`target_failure_counts_as_success`](target-failure-counts-as-success.md) | fixed | The guest reads the right data. |

### Scripts of hangs, crashes and slowness

| script | at 4ecd4627 | what happened |
| --- | --- | --- |
| [`second_preempt_locks_up_lio`](second-preempt-locks-up-lio.md) | fixed | The write is answered, and the target does not lock up. |
| [`lio_bad_sector_hangs_disk`](lio-bad-sector-hangs-disk.md) | fixed | The read fails, the fail-over succeeds, and writes go on. |
| [`lio_without_write_cache_is_unusable`](lio-without-write-cache-is-unusable.md) | fixed | The disk drains, and a new one attaches. |
| [`full_volume_stops_its_neighbours`](full-volume-stops-its-neighbours.md) | fixed | The healthy disk is written and drained. It writes through, since the full volume's disk has filled the flash. |
| [`slow_volume_starves_destage`](slow-volume-starves-destage.md) | fixed | The drain beside the slow volume takes 10.6 s, and the control 3.9 s. |
| [`restarted_standby_strands_dirty_data`](restarted-standby-strands-dirty-data.md) | fixed | A caretaker drains the disk. |
| [`mirror_without_etcd_still_counts`](mirror-without-etcd-still-counts.md) | fixed | The guest is served after its owner has restarted. |
| [`stuck_caretaker_is_never_relieved`](stuck-caretaker-is-never-relieved.md) | fixed | Another caretaker drains the disk. |
| [`late_flash_is_never_opened`](late-flash-is-never-opened.md) | fixed | The guest is served. |
| [`stuck_write_keeps_daemon_down`](stuck-write-keeps-daemon-down.md) | fixed | The first start succeeds in all three cases. |
| [`slow_link_carries_only_late_replies`](slow-link-carries-only-late-replies.md) | fixed | At 10 Mbit/s repair gains all of the 34 MiB that the link carries. With six owners at 100 Mbit/s it gains 77 of 345 MiB while guests read, and the oldest read is 15 s old. No connection is dropped. |
| [`memory_map_change_hangs_disk`](memory-map-change-hangs-disk.md) | fixed | The disk works. |
| [`memory_map_changes_under_io`](memory-map-changes-under-io.md) | fixed | The disk works, and gives no wrong data. |
| [`hook_error_kills_running_guests`](hook-error-kills-running-guests.md) | fixed | The guest works after libvirt has restarted. |
| [`going_back_halts_cluster`](going-back-halts-cluster.md) | fixed | Nothing halts. The script writes the next release's record itself. The host does read that: a copy that changes a known field halts etcd. |
| [`resize_dies_on_bad_sector`](resize-dies-on-bad-sector.md) | fixed | The resize succeeds in 12 s, and the guest reads its data. |
| [`concurrent_adds_misjudge_target`](concurrent-adds-misjudge-target.md) | fixed | None of 237 pairs of commands misjudges the target. |
| [`recover_trips_over_its_own_fence`](recover-trips-over-its-own-fence.md) | fixed | `recover` succeeds after the dropped connection. |
| [`failed_unmap_stops_destage`](failed-unmap-stops-destage.md) | fixed | The disk drains, and stays in write-back. |
| [`journaled_rbd_image_stays_full`](journaled-rbd-image-stays-full.md) | fixed | Both drains fail while the pool is full, and succeed once it has room. |
| [`new_san_password_strands_disks`](new-san-password-strands-disks.md) | fixed | A repeated `disk add` stores the password, and the fail-over succeeds. |
| [`restored_ca_key_is_overwritten`](restored-ca-key-is-overwritten.md) | fixed | The bundle is refused, and the key is kept. |
| [`detach_under_restarting_host`](detach-under-restarting-host.md) | fixed | The detach fails, and the guest works. |
| [`late_swap_undoes_next_command`](late-swap-undoes-next-command.md) | fixed | In all three cases the disk stays where the later command put it. |
| [`full_journal_freezes_a_guest`](full-journal-freezes-a-guest.md) | fixed | The longest pause in the writes is 0.5 s. |
| [`clean_index_ends_write_back`](clean-index-ends-write-back.md) | fixed | The disk is in write-back. |
| [`change_stops_guest_for_outage`](change-stops-guest-for-outage.md) | fixed | The guest works while etcd is away. The second half gives a resize only 20 s, and that takes over 30 s to hold the guest's writes. In a copy that allows 120 s, run at 05f398ff, the resize was given up and the guest worked. |
| [`slow_bad_sector_blocks_start`](slow-bad-sector-blocks-start.md) | fixed | The host starts, and the guest reads its data. |
| [`slow_bad_sector_flaps_device`](slow-bad-sector-flaps-device.md) | fixed | The flash stays in service. The first two reads over a sector that takes 4 s to fail wait 16 s each. |
| [`dead_superblock_sector_costs_device`](dead-superblock-sector-costs-device.md) | fixed | The host starts, and the guest reads its data. |
| [`lost_summary_makes_reads_wait`](lost-summary-makes-reads-wait.md) | fixed | The read is answered. |
| [`index_load_outgrows_memory_budget`](index-load-outgrows-memory-budget.md) | fixed | The takeover after 2,150,000 trims takes 2 MiB. |
| [`repeated_trims_stall_a_shard`](repeated-trims-stall-a-shard.md) | fixed | The first read takes 0.5 s, after one trim or 30,000. |
| [`random_reads_outgrow_memory_budget`](random-reads-outgrow-memory-budget.md) | fixed | A block takes 41 bytes, and `index_bytes` counts 28. It took 14 at 05f398ff, so the script was run again, and **then said `BUG`**, with 67. [The journal](../audits.md#the-runs-at-4ecd4627) has what was found. |
| [`guest_exit_stalls_shard`](guest-exit-stalls-shard.md) | fixed | The neighbour waits 10 ms as a guest of 6 GiB ends, and 11 ms in the control. |
| [`checkpoint_export_never_finishes`](checkpoint-export-never-finishes.md) | fixed | The export makes 6.19 MiB/s, and the disk's own socket 6.25. |
| [`new_portal_waits_for_a_hung_login`](new-portal-waits-for-a-hung-login.md) | fixed | The write is answered through the new portal. |
| [`deleted_volume_pins_its_disk`](deleted-volume-pins-its-disk.md) | fixed | `disk remove --discard` succeeds, and the mirror is evacuated. |
| [`recover_omits_disks_of_full_ledger`](recover-omits-disks-of-full-ledger.md) | refused | The attach that a full ledger could not record. `recover` finds all 149 disks that were attached. The test is `a_host_whose_ledger_is_full_refuses_disks_and_a_recovery_finds_all_that_it_took`. |
| [`recover_undoes_disk_set`](recover-undoes-disk-set.md) | fixed | The limit, the weight and the portal survive. |
| [`paused_guest_is_held_by_false_mark`](paused-guest-is-held-by-false-mark.md) | fixed | The guest works. |
| [`attach_succeeds_without_sockets`](attach-succeeds-without-sockets.md) | fixed | `attach` fails, and `status` warns. |
| [`finish_fails_after_recover`](finish-fails-after-recover.md) | fixed | `--finish` succeeds. |
| [`finish_denies_move_after_recovery`](finish-denies-move-after-recovery.md) | fixed | `--finish` says that the disk has moved. |
| [`paused_guest_misses_resize`](paused-guest-misses-resize.md) | fixed | The guest sees the new size. |
| [`resize_cannot_be_called_off`](resize-cannot-be-called-off.md) | fixed | The size stays, and the next change succeeds at once. |
| [`many_changes_stall_guest`](many-changes-stall-guest.md) | fixed | Each of 18 resizes holds the guest for 0.1 s. |
| [`halted_etcd_raises_no_alert`](halted-etcd-raises-no-alert.md) | fixed | Every host reports `tandem_host_etcd_halted`. |
| [`etcd_certificate_ends_unannounced`](etcd-certificate-ends-unannounced.md) | fixed | `status --check`, `certs check` and the metric all warn. |
| [`fast_volume_slows_destage_for_good`](../array-windows.md) | fixed later | The drain was 12 times as slow. No data is at risk. |

### Scripts of security holes

| script | at 4ecd4627 | what happened |
| --- | --- | --- |
| [`vmm_kills_relay`](vmm-kills-relay.md) | fixed | The relay lives, and the neighbour's disk works. |
| [`unread_replies_stop_all_guests`](unread-replies-stop-all-guests.md) | fixed | A new guest is served, and a resumed one works. |
| [`lingering_socket_stops_relay`](lingering-socket-stops-relay.md) | fixed | After 2,207 attempts by the hostile VMM, a new guest is served. |
| [`hung_guest_memory_stops_shard`](hung-guest-memory-stops-shard.md) | refused | The file, as guest memory. The neighbour's write is answered. The test is `memory_in_a_file_that_could_hang_is_refused_unless_the_host_allows_it`. |
| [`core_dump_holds_guests_memory`](core-dump-holds-guests-memory.md) | fixed | The dump lacks the guest's memory, and the daemon dies in 0.1 s. |
| [`revoked_key_keeps_etcd`](revoked-key-keeps-etcd.md) | **open** | The script passes, because `host retire` and `certs check` now fail and name the thief's member. But the thief reads and writes etcd until the operator removes that. |
| [`revocation_is_undone`](revocation-is-undone.md) | fixed | The key stays refused in both cases. |
| [`monitor_key_stops_hosts`](monitor-key-stops-hosts.md) | fixed | The admin's command succeeds, and the lease stays current. |
| [`local_user_blocks_certificates`](local-user-blocks-certificates.md) | fixed | The host stores the revocation, and takes up the certificate. |
| [`password_with_question_mark`](password-with-question-mark.md) | fixed | The second LUN is added, and no log has the password. |

### Scripts that were written later

These bugs had their first scripts in `lab/known-issues`. Those were run as they were at 7dcb682d, once each, on a release build of 988c4a26, at load averages of 50 to 200.

| script | at 988c4a26 | what happened |
| --- | --- | --- |
| [`add_misses_journal_of_odd_size`](add-misses-journal-of-odd-size.md) | fixed | Both adds fail. [A narrower case](add-misses-journal-after-small-resize.md) is open. |
| [`detach_misses_guest_in_other_namespace`](detach-misses-guest-in-other-namespace.md) | fixed | The detach fails, before the restart and after it. |
| [`drained_disk_needs_accept_loss`](drained-disk-needs-accept-loss.md) | **still shows** | The disk waits for `--accept-loss`. |
| [`dropped_mirror_opens_restored_entry`](second-history-goes-unreported.md) | **still shows** | The guest reads old data, and `recover` then reports two histories. |
| [`etcd_accepts_tls_1_2`](etcd-accepts-tls-1-2.md) | fixed | etcd refuses TLS 1.2, and accepts 1.3. |
| [`failed_write_is_read_and_then_gone`](failed-write-is-read-and-then-gone.md) | fixed | Both reads give the same data. The script's present form, which kills the host sooner, **still shows** the bug. |
| [`failover_forgets_moves_with_etcd`](failover-forgets-moves-with-etcd.md) | fixed | The moved disk is listed again. |
| [`full_partner_ledger_drops_disk`](full-partner-ledger-drops-disk.md) | fixed | None of 133 disks is missing. |
| [`killed_relay_fails_migration`](killed-relay-fails-migration.md) | **still shows** | The source says `completed`, and the destination refuses the guest. |
| [`one_vmm_takes_all_address_space`](one-vmm-takes-all-address-space.md) | fixed | With 18 of the VMM's connections held, a large guest starts. |
| [`recover_brings_disk_back_detached`](recover-brings-disk-back-detached.md) | fixed | The disk comes back attached, and the guest's read succeeds. |
| [`restored_etcd_leaves_nothing_to_do`](restored-etcd-leaves-nothing-to-do.md) | fixed | Both commands fail, and say why. |
| [`stale_client_blocks_fixed_address`](stale-client-blocks-fixed-address.md) | fixed | The rightful guest is served. |
| [`unnamed_jobs_share_a_checkpoint`](backup-outlives-its-checkpoint.md) | **still shows** | The second unnamed job's release exits with 0. A named job's fails. |
| [`virsh_list_hangs_behind_a_boot`](virsh-list-hangs-behind-a-boot.md) | fixed | `virsh list` answers once the hook has given up, after about 20 s, and the start fails. A first try lacked the packaged files, and could not start libvirt. |
