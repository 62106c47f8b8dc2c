# Limits on reads, writes and bytes

## The problem

In 0.3.0 a disk with a write limit of 500 still read 70,000 times a second, and libvirt can neither limit nor count a vhost-user disk. The one limit was inside the write path, where it paced records.

## Where a request waits

| option | verdict |
| --- | --- |
| In each front end, by leaving requests in their ring or socket. | Not built. It needs no memory, but over NBD a read that waits would hold up the writes behind it. The simulator would not cover it either. |
| Reads in the read path, beside the old limit for writes. | Not built. A limit on bytes must choose between a read and a write, so one place has to see both. |
| **In `Disk::admit`, before a request is routed.** | Built. It replaces the old limit. A request that waits has not been numbered or staged, so no rule about epochs concerns it, and its drafts cannot expire. |

The attachment is checked when a request is let go, so a wait cannot carry a stale guest's write past a move. A request that starts over, as after a takeover, is not charged again. The write that voids a ticket is not held,
or a saved guest could be restored while a tool's write was still waiting. A disk without limits pays for one test of three fields.

## The buckets

The first sketch kept the time up to which a disk had paid, as the old pacer did. With a burst that goes wrong when a limit changes: what was spent at a million a second would be repaid at the new rate. So a bucket counts tokens,
and its debt is at most one request. A request pays after it goes. Waiting for its tokens first would never let through a request that is larger than the burst.

That has a cost. A small write could pass between the records of a limited large one, and now it waits until the large one is paid for: 64 ms behind a MiB, at 500 writes a second. That was [mended later](bugs/small-write-waits-for-a-large-one.md).

Two simulator stories used the old limit to space out repeated writes. They now use a slow link.

Limits are off by default, because they hold a guest back even when the host has room.

## Metrics

Each disk's writes were already timed, for `tandem top`. Reads now are too. `disk_traffic_metrics` only leaves the series out of a scrape, since their number is what costs: 25,500 for 500 disks.

## On real processes

One run each of fio over NBD, for 3 s after the burst was spent, on a busy machine. A neighbour on the same host made 2,000 small writes a second.

| limits | achieved | the neighbour's p99, ms |
| --- | --- | ---: |
| the disk is idle | | 3.0 |
| 5,000 reads and 2,000 writes, 64 of each in flight | 4,978 and 1,981 | 2.9 |
| 100 MiB, in reads and writes of 4 KiB to 1 MiB | 100.1 MiB | 3.2 |
| none | 62,950 reads | 1.8 |

So the limits hold within 1%. The machine's noise hides any effect on the neighbour, even that of a disk without limits. What the test of three fields costs a small write was not timed.

## Bursts and metrics

The manual of 0.6.0 leaves these details out.

A disk that uses less than a limit saves the rest, up to what the limit allows in the time of `--burst`, which is one second at first. It can spend that at full speed. A new limit, a restart and a move to another host each begin with a full burst.

A request that is over a limit waits, and never fails for it. While small and large requests both wait, each kind gets half of the limit. `disk show` names a limit that is holding the disk back. Choose limits under which a guest's whole queue passes in a few seconds: a migration's switch-over waits for that queue, and
a guest's kernel gives up after 30 s.

These metrics have the labels `disk` and `op`, and count from when the disk came to its host. The setting `disk_traffic_metrics` turns them off.

| metric | `op` |
| --- | --- |
| `tandem_disk_requests_total` | `read`, `write` (with trims and zeroes), `flush` |
| `tandem_disk_bytes_total` | `read`, `write` |
| `tandem_disk_request_duration_seconds`, a histogram that includes any wait for a limit | `read`, `write` |

`disk set` has two hosts record new limits and portals, so they survive `tandem recover`. It first asks the hosts' ledgers whether etcd has been restored, and so waits while every host is off.
