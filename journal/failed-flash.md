# Flash that fails while its host lives

## The problem

In 0.2.0 a device had no state of its own. A failed write was remembered for a second, a failed read cost one segment, and
nothing had a deadline. So a mirror whose device failed every request went on counting as a copy until the scrub had
visited each of its segments, which takes ten hours for 600 GB. An owner whose device hung held its guests for ever,
although the mirror had their data. The simulator had both faults, but lifted them within 16 seconds, and its checks only
looked at the end.

## Is a failure final?

| option | what it costs |
| --- | --- |
| A device that misses a deadline is dead until the daemon restarts. | It is the simplest. But devices stall together (a shared controller, a firmware timer, one disk under a test cluster), and then every copy of some data is "lost" although none is. |
| The device is probed, and comes back by itself. | It needs a probation, and a recovery that can run late. Chosen. |

`holder/device.rs` has three states. *Failed* flash is not used. *Suspect* flash is read but does not count, which keeps a
device that has gone read-only usable as a source. A takeover counts failed flash as silent (at first as lost: see
[eighty-eight-seeds.md](eighty-eight-seeds.md)), and names its host among those that it waits for, so a disk says `waiting` and a guest gets no error. Only `host retire` turns that into a loss.

A hung device gets no new work until every old operation has finished, because an overdue write could otherwise land in a
segment that has been reused.

## Telling a bad sector from a dead device

| option | verdict |
| --- | --- |
| Count errors among recent operations. | Rejected on paper: verifying one bad segment makes 64 errors in a row, so the device would fail at each pass of the scrub. |
| After any error, read 8 random sectors and the first header of up to 16 random segments. | Chosen. It judges the device and not the workload, and it also notices a device that returns zeros. |

The same probe runs at every heartbeat with one sector and one header, so an idle mirror notices too. That is ten reads a second.

## The deadline

A device has hung when it has work and finishes none for seven heartbeats (1.2 to 1.4 s), or when one operation is 15
heartbeats old. Counting heartbeats and not time means that a paused daemon does not blame its flash. The deadline lives in
the protocol and not in the driver, so the simulator runs it.

## An owner without flash

Its records need `copies` other hosts. The first version left it at that, and the takeover counted the owner as one of its
lost members for as long as the device stayed dead. One more failure, hours later, then made the disk wait although two
copies of everything existed. Now the entry says `owner_is_flashless`, by the same rules as any change of the write set: the owner
stops counting its flash before the compare-and-swap, and counts it again only after one. A read lease then takes `copies`
mirrors, since the takeover no longer needs to hear from the owner.

A record could also commit on two mirrors whenever the owner's flash is merely late. That was left out: nothing would then
bound the writes that queue at a slow device.

## What the simulator found

- A read could wait for ever if the owner's flash came back while the read waited for its lease: the lease then took one
  mirror fewer, and nothing woke the read. One seed in 30,000 showed it.
- The check of promise 4 cut an owner off from its peers and then read an older write. An owner without flash cannot serve
  that, so for such an owner the check now reads only what it has written through since.
- A hung device first counted as *lost* in a takeover, like one that gives errors. Then an owner that came back on an old copy of its
  flash was believed while its mirror's device was merely stalled, and acknowledged writes vanished without a word. About one seed in
  10,000 showed it. A timeout is no evidence, so a hung device now counts as *silent* until its host is retired. The price is that a
  disk waits if every member restarts while one device hangs for good.
- A host knows an open segment by its first record. One that went on adding to a segment after that record was found damaged lost
  all of them at its next start. A segment is now closed when damage is found in it.
- Peers' requests waited until a starting host had read its flash, but its own takeover did not. Nothing could start one that early
  until `tandem recover` began to ask starting hosts for their ledgers. The host then passed for intact and empty to itself. Two seeds
  in 30,000 showed it. The wait is now where an inventory is made, whoever asks.
- A host that meets an unreadable sector as it starts cannot tell whether that went bad long ago or held its newest record. If the
  other copy's flash is gone, the disk says that the sector *may* have held the last writes, and waits for `--accept-loss`. The
  simulator had demanded that it open by itself, which no host can prove safe. It now opens the disk as an operator would, and still
  requires every acknowledged write. Rewriting such sectors, or knowing whose segment they are in, would make this rarer. Neither is built.

## Inventories in pages

A holder's inventory was one message, so a log in more than about 400,000 pieces could not be taken over. It now comes in
pages of at most 4,096 runs, which count only if the holder's incarnation and damage count are the same in all of them.
Small flash has short pages, so every simulator run uses several.

## On real processes

The harness covers a host's flash file with a FUSE file system that fails or holds its requests. The figures below are from release
builds of the code before the write path was divided into modules, with `--cores 0`, on 32 cores whose load average was 60 to 105.
Every run ended with a check of every sector on the array, and none had an error or a wrong byte.

`tandem-lab bench dead-flash`: an idle disk has 822 MiB dirty, and its mirror's device starts to fail every request. The owner is
destroyed as soon as `underprotected_bytes` is 0 again.

| run | most underprotected, GiB of log | shown after, s | 0 again after, s |
| --- | ---: | ---: | ---: |
| 1 | 1.1 | 0.052 | 5.1 |
| 2 | 1.1 | 0.015 | 4.7 |
| 3 | 1.0 | 0.056 | 4.2 |

The figure exceeds the dirty data because it counts the whole log above the watermark. The first three runs had a standby, and showed only
396 to 609 MiB. The likely cause is that hedges had moved the rest away from the slow FUSE mirror, so the scenario now has no standby.

`tandem-lab bench hung-flash`: three hosts take 25,000 writes a second of `peak`, and the busiest host's flash hangs for good. Its 21
disks then drain at 625 operations a second for each host, which the other 42 disks share.

| flash of each host | longest request, s | longest on the other hosts, s | drain, s |
| --- | ---: | ---: | ---: |
| 6.4 GiB | 1.42 | 0.10 | 207 |
| 6.4 GiB | 1.32 | 0.06 | 206 |
| 6.4 GiB | 1.42 | 0.03 | 208 |
| 3.2 GiB | 10.4 | 9.4 | 149 |
| 3.2 GiB | 10.8 | 10.8 | 148 |

The goal is 5 s, and the runs with 3.2 GiB, which came first, missed it. A timeline of a third such run showed two events. The hang cost
h1's guests about 2 s, and they had caught up 3 s after it. Five seconds after the hang, all three hosts slowed together. The two survivors
must each hold all three hosts' logs, which come to 3.2 GiB by the end of the run, and the throttle begins at 80%. An open loop then
queues without bound. So the scenario now doubles the flash, and reports the fullest host. The lesson for an operator stands:
in a small cluster, the survivors need room for the failed host's share.

What else the real processes showed:

- SIGTERM never ended a daemon whose flash hung, because the ring waited for its operations before it freed their buffers. It now
  waits for a second, and leaks them.
- A daemon that is killed while its flash hangs takes 18 s to come back: 3 s for the old claim on the device, and 15 s for the open's
  deadline. Its guests wait that long. This has not been improved.
- With three shards, `hung-flash` stopped the whole host for as long as the file hung. Their operations together filled FUSE's queue, and
  io_uring then made each submitting thread wait inside the kernel. Operations on FUSE and NFS now go straight to the kernel's workers,
  and the longest request is 1.43 s again.
- A log in 750,000 pieces was taken over within 8 s of starting its two hosts.

## The states of failed flash, and their times

The manual of 0.6.0 leaves these details out.

| the host's flash | because | the daemon |
| --- | --- | --- |
| *is failing* | a write failed, or records were missing all over it | still reads it, and tries a write after a probation of 1 s, which doubles up to 20 s while errors recur within a minute, or hangs within 4 s |
| *is failing* | a start would not recognise it, because it was overwritten or its file is gone | still reads it, and writes nothing to it while that lasts |
| *has failed* | an operation was overdue (the device finished nothing for 1.4 s, or kept one write for 3 s or one read for 30 s), or reads failed all over it | only probes it, and not before every old operation has finished |

If the flash *could not be opened when the daemon started*, the log says why: the device is absent (or its path is mistyped),
returns errors or does not answer, somebody else's data has been written to it, an earlier daemon's last write to it has not finished, its file is missing and may only be unmounted, or there is no room for the file. The host serves its guests from other
hosts and the array. When an absent device appears with this host's flash on it, or that write finishes, the daemon stops cleanly, and systemd starts it again with the
flash. It puts that off while its guests would then have to wait for etcd or the array, and its log says so. In the other cases, and for a blank device, restart the daemon yourself.

After damage in four segments within ten minutes, the flash stops counting as a copy until the host has read all of it. At the default
`repair_bytes_per_second` that takes at least 50 minutes for 3 TB. Segments that cannot be written and read back stay out of use, and
count as full. The log names each: `a segment failed its test`. The host forgets them when it restarts, so replace such a device.
