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
