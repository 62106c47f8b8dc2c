# Journal

Why Tandem is as it is: each decision's problem, the options and their numbers, and the wrong guesses. An entry tells of
the code as it was when the decision was made. [docs/architecture.md](../docs/architecture.md) describes it as it is now.

## The data path

- [log-positions.md](log-positions.md): why a record's number is its position in the log, and is never used twice.
- [record-layout.md](record-layout.md): how records lie on flash, and what each guest byte costs there.
- [write-path.md](write-path.md): where a small write's time goes, and what shortened it.
- [write-cost.md](write-cost.md): batching, allocations, admission in steps, and mapping flash that is in memory.
- [shards.md](shards.md): several threads for the data path, with one identity and one pool of flash, and the order of a turn.
- [tail.md](tail.md): tracing the slowest writes, comparing designs within one run, and why one thread missed 200 µs.
- [measuring.md](measuring.md): a stand-in for a drive under the real io_uring code, and clusters that take turns on the same cores.
- [reads.md](reads.md): a checksum for each block, finding a block without its header, and reads without a task.
- [array-windows.md](array-windows.md): telling a queue at the array from an array that is slower, and sizing zeros by their time.
- [read-proof.md](read-proof.md): asking one member for a read's lease, letting writes carry it, and the timed lease that is off.
- [cold-start.md](cold-start.md): what a miss fetches, and keeping cold disks' queue off the array.
- [warm-restart.md](warm-restart.md): keeping the read cache across a clean restart, and what ends its token.
- [power-cut-of-the-site.md](power-cut-of-the-site.md): early hosts that claimed the fleet's disks, and which disks can do without a host that stays off.
- [restart-without-etcd.md](restart-without-etcd.md): what a daemon would need in order to serve again while etcd has no quorum.
- [five-hundred-hosts.md](five-hundred-hosts.md): what etcd is sent and what is read from it, tombstones, and a run of 500 hosts.
- [copysets.md](copysets.md): placing three copies on fixed sets of hosts.
- [idle-disks.md](idle-disks.md): keeping hundreds of idle disks out of a busy one's way.
- [limits.md](limits.md): where a request waits for its disk's limits on reads, writes and bytes.
- [standby.md](standby.md): a standby mirror that takes late records, against replacing the mirror through etcd.
- [small-write.md](small-write.md): where one small write's time goes, and what each attempt to shorten it gained.
- [large-writes.md](large-writes.md): how large writes were first kept from delaying small ones.
- [drafts.md](drafts.md): sending a large write before it has a position, and moving its bytes on any core.
- [large-requests.md](large-requests.md): what large requests cost small writes, keyed digests, and where a MiB's time goes.
- [mixed-traffic.md](mixed-traffic.md): which queue a slow write stands in among reads and large writes, and why priority could not remove it.
- [polling-cores.md](polling-cores.md): one thread that runs every shard, spare ones that wake under load, and a quiet host.
- [surges.md](surges.md): one disk's surge of small requests, whose turn comes first, and a sibling shard that sends its records.
- [tasks-without-io.md](tasks-without-io.md): async procedures inside a protocol that does no I/O.
- [event-loop.md](event-loop.md): polling, sleeping or adapting, and how the loop reaches flash and peers.
- [peer-links.md](peer-links.md): what a message between hosts costs, our own TLS records, and small messages passing large ones.
- [real-disk.md](real-disk.md): flash on a real disk: unwritten extents, and one sync for many writes.
- [block-device.md](block-device.md): what io_uring cost a polling thread, and how much of `mixed` on a loop device is the device's.
- [limits-again.md](limits-again.md): which limits of 0.6.0 were bugs after all, and why the others stay.
- [one-gate.md](one-gate.md): one gate between every connection and the host, and what a daemon must record for the next.
- [front-ends.md](front-ends.md): NBD and vhost-user-blk on the data path's own thread, with guests that are not trusted.
- [nbd-and-other-requests.md](nbd-and-other-requests.md): why a busy disk's NBD stream fell behind, three designs for it, and what reads, trims, exports and drains take.
- [guest-queues.md](guest-queues.md): what a request costs in a front end, the buffer pool, small requests passing large ones, and overload.
- [overload.md](overload.md): a bound for every queue, and deadlines that leave out the wait in them.
- [slow-links.md](slow-links.md): timers that allow for the queue on a link, what starved destage in a flood, and a drain on a full flash.
- [vhost-migration.md](vhost-migration.md): keeping a migrating guest's memory and rings right when its daemon dies, without completing in order.
- [relay-replay.md](relay-replay.md): hiding a daemon's restart from QEMU, by replaying the set-up to the next one.
- [hostile-clients.md](hostile-clients.md): descriptors that will not close, address space, and stale clients' requests.
- [addresses.md](addresses.md): keeping a forced-out guest out when it reconnects, and refusing to detach under a live one.
- [link-threads.md](link-threads.md): one shard with two link threads, in place of relief and spare threads, and where the queue still is.
- [calm-links.md](calm-links.md): a sleeping second link, a host with two cores, and a dead connection.
- [long-steps.md](long-steps.md): which steps of other work hold a shard, and what shortened them.
- [writes-first.md](writes-first.md): how far reads should give way to writes, link threads that sum a backlog, and the ideas that gained nothing.
- [where-the-time-goes.md](where-the-time-goes.md): the main job on 240 hosts and on one machine, phase by phase, beside its limit.
- [real-storm.md](real-storm.md): debt, a repair storm and a wave of maintenance together on real processes, and the question for 240 hosts.
- [cheaper-writes.md](cheaper-writes.md): records made in place, the index's leaves, and what each gained.
- [cheaper-reads.md](cheaper-reads.md): pacing bulk at the drive, large direct reads, and the shard's long steps.
- [repair-and-bulk.md](repair-and-bulk.md): one rule for background work, help for a flooded bulk thread, and what stands in the way of the goals.
- [overloaded-shard.md](overloaded-shard.md): the profile of a shard with no idle turn, and the work that it made for itself.
- [cheaper-requests.md](cheaper-requests.md): the profile-guided build, and what the ring, the answer and the flash ring cost a shard.

## Destage, repair and recovery

- [spare-copies.md](spare-copies.md): how spare copies are freed, and why the storm of 48 hosts filled a ledger.
- [marks-of-space.md](marks-of-space.md): how full a holder lets each kind of record make it, and what maintenance in debt costs.
- [one-fault.md](one-fault.md): how four ordinary faults held innocent guests, and what each costs now.
- [aim-and-relog.md](aim-and-relog.md): aiming writes, compacting and logging data again, and what each gains.
- [hold.md](hold.md): how long dirty data waits for overwrites, against how much is at risk.
- [bridging.md](bridging.md): reading a gap from the array to save a write.
- [credit.md](credit.md): pacing writers as the cache fills, the heaviest first.
- [array-journal.md](array-journal.md): why the array journal carries invalidation records ("notes") and not data.
- [repair.md](repair.md): who copies after a death, and among how many partners.
- [storm-costs.md](storm-costs.md): a cost for each kind of work in the storms, and why a rack's repair had become slower.
- [failed-flash.md](failed-flash.md): a device that fails or hangs while its host lives, and why that is never final.
- [several-drives.md](several-drives.md): what several drives in a host mean to a holder, to owners and to a takeover; the index's budget; bounded holders.
- [drive-roster.md](drive-roster.md): how a host knows which drives it has, why a missing one leaves by itself, and what may be formatted.
- [skip-map.md](skip-map.md): a start that reads only the segments that may be needed.
- [labels-first.md](labels-first.md): never writing both ends of a segment at once, without making a guest wait for a label.
- [damaged-flash.md](damaged-flash.md): whose a damaged segment is, when scattered damage counts against a device, and testing bad segments.
- [index-load.md](index-load.md): loading the index of 100 million records after a crash.
- [resize.md](resize.md): moving the array journal when a disk grows, and why a change is a new epoch.
- [checkpoints.md](checkpoints.md): holding a position in the log as an image, with no cost to a write.
- [lazy-index.md](lazy-index.md): serving writes while the index loads.
- [outlines.md](outlines.md): serving reads while it loads, and migrating before it has been copied.
- [hedged-logs.md](hedged-logs.md): the replica map and repair, with a million hedges in a log.
- [first-read.md](first-read.md): the first read after a fail-over, with one shard and a million hedges.

## Around it

- [adopting-guests.md](adopting-guests.md): how a running guest's disks pass through an overlay, and why each state is safe.
- [one-instant.md](one-instant.md): one instant for several disks' checkpoints, with no write waiting.
- [array-layers.md](array-layers.md): how the array crate is layered, so that SCSI is written once for two transports.
- [one-daemon-a-name.md](one-daemon-a-name.md): refusing a second daemon under a host's name, without slowing a restart.
- [stuck-daemon.md](stuck-daemon.md): telling a stuck thread from a slow device or a pause, and starting without flash.
- [crashing-disks.md](crashing-disks.md): keeping one disk from crashing host after host, at no cost to ordinary deaths.
- [keys.md](keys.md): revoking a host's key, why etcd's own permissions would not do, and how a retired host comes back.
- [passwords-on-flash.md](passwords-on-flash.md): why only the password is encrypted, under a key in the state directory, and how the clear copies are erased.
- [one-format.md](one-format.md): asking about old formats once, and the offline commit.
- [upgrades.md](upgrades.md): two numbers for rolling upgrades, fixtures that find new messages by themselves, and leaving 0.2.
- [iscsi-fencing.md](iscsi-fencing.md): making a fence that only rises out of SCSI reservations.
- [kernel-paths.md](kernel-paths.md): Fibre Channel, through the kernel's paths.
- [iscsi-paths.md](iscsi-paths.md): several portals with one active path, and noticing a controller that has hung.
- [waiting-for-old-sessions.md](waiting-for-old-sessions.md): one verdict on whether an owner may write yet, and why LIO needs one portal group.
- [hidden-sessions.md](hidden-sessions.md): how a command window shows that LIO may be closing a session by itself.
- [shared-iscsi-sessions.md](shared-iscsi-sessions.md): two sessions for all of a target's LUNs, and the write that such a session lets past a fence.
- [shared-ceph-clients.md](shared-ceph-clients.md): four clients for all of a pool's images, although a ban hits a whole client.
- [ceph.md](ceph.md): making a fence that only rises out of Ceph's blocklist, and handing over without it.
- [giving-space-back.md](giving-space-back.md): trims that free a thin LUN, and still read as zeros.
- [array-errors.md](array-errors.md): bad sectors, full pools and lost commands at the array.
- [volume-identity.md](volume-identity.md): knowing a volume by what it is, and what `disk add` may overwrite.
- [volume-rollback.md](volume-rollback.md): noticing a volume that has gone back in time, with no false alarm and for few writes.
- [host-failover.md](host-failover.md): moving all of a dead host's disks, safely and more than once.
- [groups.md](groups.md): moving a guest's disks in one transaction, starting it on any host, and when a host is silent.
- [openstack.md](openstack.md): the drivers for Cinder and Nova, how they cope with long drains, and what the scenario and tempest showed.
- [whole-api.md](whole-api.md): every command in the admin API, from the command line's own definitions.
- [registry-and-admin.md](registry-and-admin.md): how hosts use etcd, and how the operator's commands work.
- [restored-etcd.md](restored-etcd.md): noticing a restore by the raft index, with no help from any host.
- [turns-at-etcd.md](turns-at-etcd.md): keeping etcd's load from following the guests'.
- [serving-while-reading.md](serving-while-reading.md): a restart that does not wait for its flash to be read.
- [stripes.md](stripes.md): choosing a log's drive alike on every host, and the odds of a loss.
- [incremental-backups.md](incremental-backups.md): a map of changed chunks that survives every change of owner.
- [backup-digests.md](backup-digests.md): finding damage in a chain of backups, and what that costs each run.
- [recovery.md](recovery.md): noticing that etcd has lost data, and rebuilding it from the hosts and the array.
- [recovery-doubts.md](recovery-doubts.md): one simulated procedure for `tandem recover`, doubts that outlast it, and eras that do not repeat.
- [halting.md](halting.md): which evidence may halt the cluster: stray members, old and foreign flash, and other releases.
- [modules.md](modules.md): cutting the owner into modules that own their state, and showing that nothing else changed.
- [two-programs.md](two-programs.md): keeping the test tools out of the daemon, and why the simulator keeps its own stamps.
- [sick-parts.md](sick-parts.md): going round the owner's own drive, a slow holder and a link that drops packets, and an owner that is cut off.
- [slow-disks.md](slow-disks.md): naming why a disk is slow without taking load for a fault, and estimating a drain.
- [fleet-views.md](fleet-views.md): a status that fits 240 hosts, errors' codes, and reloading settings.
- [nbd-under-libvirt.md](nbd-under-libvirt.md): an NBD disk that outlives its daemon under a libvirt that drops `<reconnect>`.
- [trace.md](trace.md): finding where slow writes wait, in the daemon that ships.

## Checking it

- [simulator.md](simulator.md): how the simulator judges, the bugs that it found, and the one that it missed.
- [harsher-seeds.md](harsher-seeds.md): faults of single commands, the excuses that were narrowed, and the verdict on those that were to be wider.
- [five-seeds.md](five-seeds.md): unreadable flash that passed for empty, a dead host that was listed again, and a checker that did not wait.
- [eighty-eight-seeds.md](eighty-eight-seeds.md): what broke in two million seeds, sorted by cause, and why failed flash is silent and never lost.
- [audit.md](audit.md): judging the promises from clients' history, and making faults bite.
- [earlier-runs.md](earlier-runs.md): the fault tests, seeds, power cuts and planted bugs of 0.2.0 and the builds around it.
- [audits.md](audits.md): each run of the audit in `lab/audit`, and the promises that it broke.
- [bugs/README.md](bugs/README.md): one file for each bug that was worked on, and what became of the scripts that showed them.
- [exceptions.md](exceptions.md): what became of each exception to the promises, and which promises the fixes have narrowed.
- [cost-of-the-fixes.md](cost-of-the-fixes.md): latency, migrations and fail-overs, before and after the fixes of the known bugs.
- [contradictions.md](contradictions.md): where the documents of 0.4.0 disagreed, and how each was settled.
- [separate-machines.md](separate-machines.md): power cuts, a slow network and 240 hosts, and the herd that they found.
- [power-cuts.md](power-cuts.md): fault tests through io_uring on drives that lose unsynced writes, and the broken builds that they catch.
- [forgotten-histories.md](forgotten-histories.md): the last failing seeds, a denser mix of faults, and what a recovery can do about a past that nobody remembers.
- [last-commit.md](last-commit.md): why an owner needs no mirror to take over from itself after a recovery.
- [refused-work.md](refused-work.md): what was kept of the work that failed CI, and where its features are.
- [review.md](review.md): what an adversarial reading of the protocol found, left and ruled out.
- [test-time.md](test-time.md): why `make test` runs its stages side by side, and how many cores tests use.
- [load-generator.md](load-generator.md): a generator that can see a 100 µs tail.
- [test-array.md](test-array.md): an array that holds its latency and budget, and is as unkind as a real one.
- [local-cluster.md](local-cluster.md): many clusters on one machine, none in another's way.
