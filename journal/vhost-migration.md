# Migrating a vhost-user guest while its daemon dies

## The problem

Three faults showed with real guests on QEMU 7.2, each when a daemon stopped near a live migration. QEMU's source
(7.2.22, 10.0.2 and 10.1.0) explains them.

| fault | cause |
| --- | --- |
| The source's daemon restarts, and the guest's memory is wrong afterwards, with no error | When the socket closes, QEMU marks the device stopped before it cleans up, and it collects no dirty log from a stopped device. It collects once in each pass over memory, so a pass's worth of disk reads is never sent. Before 10.1 it then completes the migration |
| The guest leaves a dead daemon, and requests are repeated and skipped | With no back end to ask, QEMU restarts each ring at its used index. That is right only if requests completed in order. The in-flight region knows better, but stays behind |
| The destination's daemon restarts while its QEMU waits, and the disk hangs | Before 9.1, QEMU removes its socket's handlers on a disconnection, and puts them back only if the device was running. It reconnects, but never negotiates, and never notices a disconnection again |

## Unfinished requests

| option | cost |
| --- | --- |
| Complete in order | A small write waits behind every read miss on its queue. See below |
| The destination refuses | A guest could never leave a host whose daemon will not start |
| Compare the two rings at the destination | Cannot work. Each holds only the last 128 entries, and more than that can overtake one 4 ms read |
| Note heads in the used ring's unpublished entries | Stays in the device's own memory. But publishing an entry overwrites its note, and we found no order of stores that survives a crash there |
| **Reorder the available ring** | Two 2-byte stores for a request that overtakes another, in place of the in-flight region's five for every request |

`tandem-lab bench --workload mixed --owners 1`, at 8,333 writes a second over 21 disks, with the two builds in turn:

| completion | small writes' median, µs: the median of three runs (and the worst) |
| --- | --- |
| in any order | 253 (270) |
| in order | 2,460 (3,934) |

The machine had a load of 75 to 100 on 32 cores. That put p99 at tens of milliseconds for both, so only the medians say anything.

The available ring now always holds exactly the unfinished requests, from the used index on, which makes QEMU's guess right.
The virtio specification gives that ring to the driver, so this steps outside it. It is safe for any driver that does not read its old
entries back to learn what it offered. Only Linux guests were run.

A crash between the store to the available ring and the used index leaves one head there twice. No driver can cause that, so it is
the sign to take the replaced head from the used entry, which was written first. A property test crashes at that point.

## The dirty log

| option | what is left |
| --- | --- |
| Mark all memory dirty on reconnecting | Wrong memory whenever the switch-over comes before the reconnection |
| Complete a read only once QEMU has collected its pages | Every read in a migration takes a pass over memory |
| The destination refuses | The source's QEMU has said `completed` by then, and whoever quits it on that word loses the guest. It would happen at every upgrade that meets a migration |
| Keep the connection in systemd's descriptor store | Nothing without systemd, and the switch-over freezes the guest until the daemon is back |
| Serve QEMU 7.2's unnegotiated connection | Mends only the third fault, and only until the next restart, which that QEMU no longer notices |
| **A relay process that holds the socket** | The relay itself can be killed |

All three faults come from the moment at which the socket closes, so we chose to control that moment. We first meant to give a second
process only a copy of the socket. It could not have known whether the daemon had died between reading a message and replying. A relay
through which every message passes does know, and learns the rings and the log with no protocol of its own.

The first and third options are kept for a relay that is killed. The mark that the destination looks for is in whichever of the used
ring's two kick-suppression fields the driver must ignore. To hold the guest, the destination needs QEMU to be waiting for a reply after it
has named its rings. QEMU 7.2 waits for none there unless the back end offers `VHOST_USER_PROTOCOL_F_STATUS`, so the relay offers it.

The price is that a guest whose daemon restarts in mid-migration has no disk for up to two passes over its memory: one for the log, and one
for the clearing of the mark. The relay could instead replay the device's set-up to the new daemon, and QEMU would then never see a
disconnection. That needs a way to prove to the new daemon which attachment a connection belongs to, and [was built later](relay-replay.md).

## A VMM that blocks the data thread

The relay also checks each descriptor, where a check that blocks holds up one connection only. That leaves a full call eventfd, whose
`O_NONBLOCK` the VMM can clear. The kernel's own signalling never blocks, so an interrupt is now a no-op on an io_uring with that eventfd
registered. A million of each took 265 to 269 ns of CPU time as a `write`, and 467 to 487 ns as a no-op.

## Can the tests fail?

The guest used to check each read buffer 64 reads later. It now also keeps 16 MiB of buffers for 4,096 rounds, checks them all the while,
and reads every sector before it overwrites it.

| left out | what failed, on QEMU 7.2 |
| --- | --- |
| the relay | Both tests of pages read in mid-migration, with wrong bytes, and the test of a restarted destination, with a hang. In `make migrations`, all four vhost-user guests, within seven migrations between them: two with wrong bytes and two with hangs |
| the reordering | The guest that leaves a dead daemon, with `id 1 is not a head!` and an I/O error |
| the io_uring | The test with a full eventfd, which hangs |

`make migrations` moves four guests over vhost-user and one over NBD, 20 times each:

| QEMU | seed | completed at once | daemons killed or stopped | switch-overs with the source's daemon dead | with the destination's dead | errors, hangs, wrong bytes |
| --- | --- | --- | --- | --- | --- | --- |
| 7.2.22 | 1 | 100 | 119 | 40 | 23 | 0 |
| 7.2.22 | 2 | 100 | 115 | 27 | 21 | 0 |
| 10.0.2 | 1 | 100 | 118 | 31 | 20 | 0 |
| 10.0.2 | 2 | 100 | 112 | 29 | 24 | 0 |

The guests ran under emulation, not KVM.

The fuzz target `vhost_user` found one fault in its first three minutes. A VMM that asked for acknowledgements before it had asked for the
features got none from the daemon, and the relay waited for one for ever. That stalled only its own connection.
With that mended, it was clean for 21 core-minutes, or 200,802 inputs.

## Migrating without libvirt, in detail

This is how 0.6.0 behaves, in more detail than [front-ends.md](../docs/front-ends.md) needs.

3. Migrate as usual. A guest's disk moves only on its source's word. A device's stop counts as that only if the device has run without a break since before `--to`, and the source's daemon was serving the disk then. So a guest that was paused, resumed or booted meanwhile needs `--finish`. If all of the guest's disks use vhost-user, the source sees their devices stop, and each disk moves when the guest starts to run on h2.
   NBD shows nothing of the kind, so the guest's first write on h2 waits for step 5. Under libvirt, the source's libvirt gives the word instead.

`--finish` is refused while the source has a guest that it has not seen leave, because the guest at the destination may then be another one. `--force` moves the disk all the same, and the source's guest gets only errors.
A source that is silent for three seconds is passed over, so be sure that its guest has left. A tool needs no such word: its first write at the destination moves the disk, as any client's does on a shared disk.
A QEMU that boots at the destination gets the disk as soon as the source has no client. Until then its reads wait too, and over NBD so does QEMU's start. If the source's guest writes meanwhile, that ends the migration.
An unknown vhost-user program counts as a guest here if it negotiates the log of changed pages, which live migration needs.

**Only the disk's present guest may migrate,** and no daemon can see where a guest comes from. `--from` checks that: it fails unless the address, given as a path or an
NBD URI, is the present attachment's. You may leave it out, unless the disk has been taken by force and its old guest may still run. A QEMU with `-incoming` is then refused until the old host
is back and that guest's QEMU has gone, or the host is retired. `disk attach` and `disk migrate --to` ask that host each time. To restore saved memory meanwhile, use `disk attach --resume`.
Both options are refused while that host says that the old QEMU still runs. A daemon that was down can tell that the old guest has unplugged the disk meanwhile only if libvirt runs it, with no `<qemu:commandline>`.

After a cancelled migration, quit the destination's QEMU and run `tandem disk migrate NAME --abort`. Once that returns, the destination serves nothing. It waits while neither the source nor the destination can reach etcd. It first asks every host whether etcd has lost a later migration.
Once the guest has run at the destination, the source cannot be resumed.
Until the disk has moved, Tandem cannot tell on which host the guest runs. So `disk attach` and `disk migrate --to` are refused for
the source, as for any third host. `--finish` or `--abort` settles that. `attach --force` at the source aborts the migration too.
`--finish` can be repeated, and succeeds if, and only if, the disk is where it was last sent. If it fails, `disk show` says which host has the disk.

The guest's requests wait until the daemon is back, as at any other time. The migration may complete, fail or be cancelled meanwhile,
and the guest's memory and disk are right. Over NBD, QEMU waits for the source's daemon before it switches over. Over vhost-user it
does not, so a guest can also be moved away from a daemon that will not start. Without libvirt, that takes `--finish`. The destination finds the unfinished requests in the guest's rings.

While a guest migrates away, its relay keeps a copy of the connection and of the device's state with the daemon, which gives it to systemd too.
If the relay is killed, a new one carries on from that copy, and logs `another has taken over`. QEMU sees nothing, and the migration goes on.

| what is killed | what happens |
| --- | --- |
| The relay, even as it passes on a message or hands over to the next daemon | The daemon starts another at once, and serves the guest meanwhile |
| The relay and the daemon, under systemd 246 or later | The next daemon's relay takes over. Until then QEMU stands still if it stops the device, as it does to switch over. If no daemon will start, `systemctl stop tandem-host` closes the connection |
| The relay and the daemon, without systemd | The connection closes |
| The relay, and then the new one before it has logged that | The connection closes |

## The switch-over in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

A daemon knows a stale guest by its process, and a migration or a restore gives a guest a new one. So under libvirt the entry has the guest's ticket, with the
attachment and the QEMU that it was issued to. While that QEMU does not have the attachment, writes wait until a compare-and-swap has voided the ticket. A running guest does not leave that to its first write: the swap is made when
it connects, and gives the disk the ticket that this QEMU has on another disk, if there is one. A guest that resumes is first recorded as the
*next* run. Its ticket replaces the old one at the handover, or for a restore when all of its disks have admitted it, so a start that fails leaves the old ticket valid.

If libvirt loses touch with a destination at the switch-over, it resumes the guest at the source, and the copy at the destination is stale (`migration/switch_over.rs`). So a source hands over only when it knows that its guest has left.
Over vhost-user it sees the migration stop the device. A save does the same, and a copy can be made unseen whenever the device is stopped. So the stop counts only if the device had run without a break since before the source learned of the intent. The source notes that time in a file, once a read lease has shown that no caretaker had the disk by then, and the relay keeps the time of the device's last start, so a restart forgets neither (`frontend/src/intent_note.rs`, `vhost_user/uptime.rs`). Otherwise it asks libvirt whether the guest is still stopped for the switch-over, and the hook tells it when libvirt has ended that QEMU.
Once one disk has followed the guest, the others take no more writes at the source. If libvirt says that the guest runs there, the source ends the migration. It does not wait for the copy to ask: from the arrival's announcement on, it asks each second whether the guest has been resumed and libvirt's job is over. Failing all that, the disk moves only at `migrate --finish`.
Silence, death and the passing of time never count, because the destination cannot tell a source that died just after a good switch-over from one whose guest had gone on. For the same reason, a fail-over or a force to the destination makes a new attachment, unless another of the guest's disks has followed it already.
The hook leaves its word in a file, which needs neither etcd nor a running daemon (`frontend/src/departure.rs`). The word names the intent, the run's ticket or the printed address, and counts for no later guest. The rule also covers a guest that is migrated without libvirt, but not a tool or a shared disk. A QEMU that has booted at the destination is nobody's copy, so a source that has no client hands over to it. It reads nothing before then.
A write that the source's QEMU sends after a refused arrival proves that copy stale. The source then ends the intent of each disk that the copy asks for.

Without libvirt nothing travels with the guest. The entry then lists the hosts that were forced out, and later attachments refuse an incoming QEMU until each of those hosts has said that its old QEMU is gone,
or the operator vouches for the guest.
