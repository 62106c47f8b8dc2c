# Addresses that belong to an attachment

## The problem

In 0.2.0 a disk had one socket for each front end, and a connection was stamped with the generation that was current when it
was accepted. That kills a stale guest's *connection*, and not the guest. If the daemon had died in between, the forced-out
QEMU was still reconnecting, as our own documents tell it to. At `migrate --to` its old host it got the new generation. Its
queued write then moved ownership, landed on newer data, and left the live guest with errors. Both front ends did this.

Neither test rig could see it. The simulator's guests died with their daemon. The fault runs did have guests that reconnect,
and forbade them to do so once the disk was coming back, "where a new connection would rightly be served". The defect was
written into the test as an assumption.

## Telling guests apart

| option | verdict |
| --- | --- |
| The generation in the NBD export name | vhost-user has no names. |
| The generation in the socket's path | Chosen. It needs no state, and works for any process. |
| Remember the pids that each attachment served, and ban them | A QEMU that had not connected yet is missed, and a lost list lets everyone in. |
| Compare the process's start time with the attachment's first offer | Chosen for libvirt, whose domain has one path on every host. A lost time keeps processes out. |

Generations start again at 1 for a new disk of an old name, so the path also has 64 bits of a hash of the disk's id. The id
itself must stay secret, because a guest that knew it could forge records. That rules out a CRC, which can be inverted. The path has
at most 32 bytes of the name, and so fits `sun_path` below the short link with any generation.

## Where the time of the first offer is kept

| option | verdict |
| --- | --- |
| On flash | Flash can be lost or rolled back under running guests. |
| systemd's socket store | It is gone after `stop`, and absent without systemd. |
| The socket file's own timestamps | They follow the wall clock, which can be stepped. |
| In the disk's entry, with the boot id | It survives an emptied `socket_dir`. But it puts one machine's clock into the protocol, and is lost or rolled back with etcd. It also cannot say which old sockets to reopen. |
| A file beside the sockets | Chosen. It has the lifetime of the guests' processes, and needs no sync. |

The price is that emptying `socket_dir` under a guest on the fixed path leaves that guest waiting. It must not get errors,
because its attachment is alive. So an older process gets errors only if an earlier attachment's file was still there at the offer,
which proves that nothing had been wiped. Otherwise its connection is closed.

That price turned out to be paid at every reboot, which empties `/run`: a guest that started while its daemon was still reading flash was
turned away for ever. We had written the rule for a file from another boot, and overlooked that no such file survives.

| option | verdict |
| --- | --- |
| Keep the last boot id, and admit everybody at the first start in a boot | It cannot say which attachments were here before the boot. A guest that waited for one that has ended would get the next. |
| Move the files to the state directory | A data thread would write to the system disk at each attach, and wait when that does. |
| Copy the files there, on another thread | Chosen. A missing copy only brings the old behaviour back. |

- **Clock.** Start times count from boot, so setting the date changes nothing. A file from another boot admits everybody, rightly.
  One from another time namespace counts as lost.
- **Granularity.** Start times are rounded down to 10 ms. A process from the offer's own tick is refused, and `attach` waits
  for the next tick before it returns: at most 10 ms.
- **Pid reuse.** A connection can wait in a backlog after its process has gone. The daemon reads the start time, and then checks
  through `SO_PEERPIDFD` that the process is alive. Before Linux 6.5 it can only check that the connection is still open. That leaves one case: the
  process has died, a child holds its socket, and the pid is reused while the connection waits.
- **Backlog.** 0.2.0 emptied a backlog at each change of generation. Now it does not matter when a connection is accepted.

## Errors, not waiting

A refused QEMU waits for ever, so ended attachments keep listening, and stamp connections with their dead generation. After a
restart the daemon knows them from the files. It opens them only when etcd shows an entry that has reached that generation and is no
longer attached here. A missing or older entry proves nothing, and an error to a live guest cannot be taken back.

## Detaching under a client

The front ends tell the protocol how many connections have the present generation. `detach` looks before the long drain, after
it, and inside the compare-and-swap that ends the attachment. Shutting new clients out during the drain would be simpler, but a drain can
take hours, and a guest that reconnects after a restart would hang for all of them.

A host that is down has no connections, and one that is cut off cannot be asked. Requiring `--force` there was considered.
It was left out because detaching loses no data, and a dead host's disks should be easy to put away.

Of the other commands, `disk remove` already refuses an attached disk, and `attach` needs `--force` to take one. `migrate --finish`
and `--abort` end one side's attachment by design, and the libvirt hook calls them only when that side's QEMU has gone.

## Checking it

Each part was taken away in turn, to see that a test notices.

| taken away | caught by |
| --- | --- |
| an address keeps its own generation | the simulator's seeds; `owner-forced-out-while-down`; `guests/stale.rs`, over both front ends; a random run, after 7 s |
| the age of a process at the fixed address | the same on real processes, and `addresses.rs` |
| reading the files at a start, or the wait for the next tick | `addresses.rs` |
| withdrawing an earlier run's export, or either of `detach`'s later looks | `sim/tests/clients.rs` |

The 15 s random run in `make test` missed the first two, which is why the scenario exists. No test covers a reused pid,
a kernel older than 6.5, or a client outside the daemon's PID namespace.

## The hook and tickets in detail

This is how 0.6.0 behaves, in more detail than [install.md](../docs/install.md) needs.

It acts on each disk of a guest whose socket is in the host's `socket_dir`, which must be the same on every host. The path may go
through symbolic links, and may be in a `<disk>` or in `<qemu:commandline>`. A disk at a printed address gets only the tickets and their checks: you attach and move it.
In a guest of Nova's, such disks are Cinder's. They get a ticket only when the guest is saved or arrives, and only a restore needs one.

| libvirt | the hook |
| --- | --- |
| prepares to boot or restore the guest | attaches its disks, and makes them a group. It takes them from another host if that has no guest on them, or is silent |
| is asked to receive it | puts a new ticket in its definition's `<metadata>`, and an empty `GUEST.xml.new` in `/etc/libvirt/qemu` |
| prepares to start QEMU for that definition | `disk migrate --to` this host, unless the guest lacks the disk's ticket |
| has started QEMU | gives each disk the new ticket. It stops an arrival or a restore that came without the previous one, before the guest has run |
| has sent it away | leaves word of that in `socket_dir` for its daemon, and runs `disk migrate --finish` |
| has saved it | ends any migration that libvirt had begun and not settled |
| gives up receiving it | `disk migrate --abort` |
| stops it | voids its ticket, unless it was saved, and in any case on the disks that it has unplugged. The disk stays attached, and goes on draining |

The hook learns why a guest has ended from the guest's log in `/var/log/libvirt/qemu`, and takes an end without a reason for no migration. If your libvirt logs elsewhere, set `TANDEM_LIBVIRT_LOGS` in `/etc/default/tandem`. `tandem doctor` checks that folder.

libvirt runs no hook at a switch-over. So when an NBD guest first writes at its destination, the source's daemon runs `virsh --readonly domstate`. Its user needs libvirt's read-only socket, which is open to all by default.
The packaged unit names that with `LIBVIRT_DEFAULT_URI=qemu:///system`. Without an answer, the write waits until libvirt has ended the source's QEMU, which in post-copy is after the last page.
The source also asks once a second during any migration. If libvirt has given that up and the guest runs on, the source may end the disk's migration, so that no copy at the destination can take the disk. The hook refuses an arrival or a restore at a printed address that has ended. To try again, run `disk migrate --abort`, and `--to` for a new address.

A disk's ticket is replaced when a guest boots, arrives or is restored on it, so saved memory can be restored only once. It is voided when the disk
is taken by force or attached with `--accept-restore`, when the guest stops without being saved, and as soon as another running guest connects to the disk. A tool may read a saved guest's disk, and the disk may be moved, but a tool's first
write waits until etcd has voided the ticket. A guest's write waits for that only if etcd has been away ever since the guest connected, or if its saved memory was restored without libvirt.

A disk gets its first ticket when its guest boots, arrives or is restored. It gets none while it is shared. Unless the disk is shared, a restore always needs its ticket or `disk attach --resume`.
A migration with a disk that has never had a ticket, and any migration or restore with a shared one, gets three weaker checks, for which the definition has the elements `disks`, `forced` and `host`. The disk must be the one that the guest started with, and not a later one of that name. If the saved guest lacks `disks`, no other disk may ever have had the name. It must not have been
taken by force since the guest booted, and a migrating guest must come from the host that has the disk.

libvirt answers nothing about a guest while a hook runs for it, and `virsh list` waits too. The hook gives up after 15 s when a guest stops, and after 30 s at each step of an arrival, a
boot or a restore. A guest that is marked with `virsh autostart` is then started as soon as its disks are ready, as after a power cut. It waits 5 minutes for each guest of the host that has that mark. Any other must be started again, and a `virsh restore` must be repeated. Once a restore has been asked for, the hook boots that guest no more until it has next been started.

## Addresses and writers in detail

This is how 0.6.0 behaves, in more detail than [front-ends.md](../docs/front-ends.md) needs.

Whoever can open a socket has the disk. Sockets have mode 0660, so put QEMU's user in the daemon's
group. If `socket_dir` is too long for a socket address, the printed path goes through a symbolic
link, which is in `/run/tandem` under the packaged unit and otherwise in `/tmp`. The daemon makes an attachment's socket again if its file is deleted.

That admits the one QEMU whose `-name` is `GUEST`, also across restarts of the daemon. A shared disk keeps the guests that were named before. Any other gets that guest's ticket and group. A plain `virsh migrate` then moves the disk.
The command refuses a QEMU that still had the disk, or an earlier disk of that name, when an attachment ended.

A disk can also be hot-plugged at its printed address. It then takes the ticket of the guest's other disks. If the guest has none, name it with `--guest` all the same, or its saved memory is restored only after `disk attach --resume`.
The hook moves no such disk, since its address does not exist on another host. To migrate such a guest, give `virsh migrate --xml` its running definition with the fixed address, and
run `disk migrate --finish` afterwards if the guest is idle. If the guest started with none of Tandem's disks, and another guest has had this one, first run `disk migrate --to HOST --from ADDRESS` for it.
A guest that has replaced a shared disk by another of the same name is restored only after `disk attach --resume`.

**A stale guest gets I/O errors**, at either address, as soon as its daemon has learned from etcd that the attachment is
over. An ended attachment's sockets stay while a client is connected or a guest that lost the disk still runs, and otherwise for at least ten minutes. The exception
is a disk that is detached with no client at all, whose sockets go at once. A guest that finds no socket waits, and is
never served.

The daemon reads a client's start time from `/proc`. So the fixed address needs QEMU to be in the daemon's PID namespace or
one below it, and a `/proc` without `hidepid`. Otherwise the daemon closes the connection, and logs why. It is the process
that connects that counts, so do not put a proxy in front of the fixed address.

The time of each first offer, and which QEMUs have the attachment, is in a `.offer` file beside the sockets. A reboot empties `/run`, so the daemon keeps copies in
`$STATE_DIRECTORY/offers`, and a guest that starts before its daemon is served. The systemd unit sets that variable to `/var/lib/tandem`, and
another supervisor should set it too. If both files are lost, the daemon cannot tell running guests from stale ones at the fixed address, and they wait until
you vouch for them.

`disk attach --force` ends the present attachment even if that is on the same host, and prints new addresses. In four cases it keeps the attachment on that host, and its guest goes on:

- It repeats a force. That is so for five minutes after a forced attach or a fail-over has given the disk to that host, unless `socket_dir` has been emptied since. Later, use plain `disk attach` to see the addresses again.
- The host is the source of a migration. The force then aborts the migration, and ends only the destination's guest.
- The host is a migration's destination, and its guest could not finish arriving because the source is silent. That is so for five minutes after the host took the disk without the source, or while others of its group are on their way.
- It has `--accept-loss`, which lets a guest that waits go on.

`disk detach --force` always shuts a client out.

`disk detach` ends the attachment first, and drains the disk afterwards. It refuses while a client is connected. With `--force`
the client's reads and writes fail at once. Only the attached host sees connections, so while it is down or cut
off, only `--force` detaches the disk. For 3 s after a restart, `detach` waits for clients to return. A vhost-user guest does so at once, even if it is paused.
QEMU's NBD client reconnects only at its next request, so a process that was connected before the restart counts until it connects again or exits. So does a QEMU whose relay has died.
A daemon cannot see the exit of a process outside its PID namespace. Such a client counts until it connects again, so if it has gone meanwhile, `detach` needs `--force`.
Before Linux 6.9 the daemon cannot tell such clients apart, so that holds even if it has connected again.

The daemon recognises a QEMU by the command line of the process that connects. Either the program is named `qemu-system-*`, `qemu-kvm`, `kvm` or `qemu`, or libvirt
started it, or it has one of the options `-machine`, `-drive`, `-blockdev` and `-chardev`. A program whose name begins with `cloud-hypervisor`, `crosvm` or `firecracker` counts as a QEMU too.
A vhost-user client that the daemon cannot see in `/proc` counts as a guest, for as long as it is connected.

A QEMU may also use a proxy, be handed its socket, or use NBD out of the daemon's sight. So the connection of any other program counts as a guest if it is set up as QEMU does it: over NBD it asks
for a metadata context, and over vhost-user it offers an eventfd for errors. Any other `qemu-nbd` and `qemu-storage-daemon` count too, and so does `qemu-img` behind a proxy. Any other process that uses vhost-user is one guest, however many connections it has, unless it is one of the tools above. Any other NBD client is a tool.
While another guest has the disk, such a connection is closed over vhost-user. Over NBD it gets a read-only export, which a backup can use and a guest cannot, and only the daemon's log says so.
It has the disk only while it is open. If it has written, its process also keeps the disk across a restart of the daemon. But a proxy that forks has a new process for each connection,
so another guest can then get in before an idle one behind it has reconnected.

A process that had the right when the daemon or the relay died keeps it until it reconnects or exits, since it may send its unanswered writes again.
If it has closed the disk meanwhile and still runs, end it, or run `tandem disk detach --force` and attach the disk again.

A guest that the daemon knows only by its connection keeps the right across a restart only once it has written.
A tool outside the daemon's PID namespace does not keep it across a restart, because the daemon could not see it exit.
Before Linux 6.9, each connection of such a tool counts as a process of its own, so give `nbdcopy` the option `--connections=1` there.
