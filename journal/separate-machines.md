# On separate machines

One machine cannot cut power, and the simulator's etcd takes any rate. The results are in
[earlier-runs.md](earlier-runs.md#on-separate-machines) and [below](#240-hosts-on-separate-machines).

## A power cut that can tell

The machines kept direct writes through a cut, synced or not, so the real build would have passed without its sync. Hence two
scratch builds through the page cache, which differ only in `O_DSYNC`.

We expected the checker to catch the one without. At first it found nothing: the takeover saw that the log ended before a known
commit point, and refused to open any disk, so there was no read to judge. The loss showed once it was accepted. A clean verdict
counts only if every disk was read back at the end.

## Chasing the last room

A rack of 20 died among 240 hosts whose flash was 88% full. For 25 s `status` could not read etcd, live hosts' leases lapsed, and
the dead rack's disks waited 35 s for caretakers. The logs showed why.
A member at 90% was swapped for any partner below 90%. Every disk chose the same few, which filled at once, and were swapped again.

| a full member is swapped for | swaps in the next 30 s | lapsed leases | all have caretakers |
| --- | ---: | ---: | ---: |
| any host below 90% | 42,628 | 284 | 35 s |
| a host below 80% (4473d25) | 838 | 0 | 7 s |

A disk that is short of copies, and whose member is too full even for repair, still takes any host with room. A limit on the rate
of swaps was the other option, and was not built: at one a sweep it would still allow 800 useless writes a second.

The second copies came no sooner. After 40 s, 63 MB had one copy, against 65 MB before: there is nowhere to put it until destage
makes room. `lab/sim/tests/full_mirrors.rs` holds this fix, and the next.

A full member was never swapped for a host in its own rack, because its own domain counted as taken. With two racks left, one
host was 98% full beside two at 60% and 65%, and 26 MB still had one copy after 20 s. 24bacad fixes that.

## Seen, and left

- With flash past 90%, write-throughs of one block take most of the array's operations, and sweeps get few. Twelve hosts with
  7.5 operations a second each were still 90% full after two minutes of unrelenting load. Sweeps now keep half, but so slow an
  array still cannot keep a host out of write-through ([credit.md](credit.md#past-90)).
- A machine that stalled for about a second was taken for down, and its data was copied at once: 99 MB, which took the fullest
  host from 90% to 99%. The spare copies go only when the watermark passes them.
- At 100 writes a second a host uses half a core, with four hosts on four cores. About one write in twenty was hedged there,
  against one in 300 with a machine to itself.

## 240 hosts as processes

**Scaled**, at ff3966c: `tandem-lab bench fleet` for 40 s on one busy 32-core machine, with 100 writes a second offered to each host.

| hosts | disks | writes a second, offered and achieved | `status` | etcd writes a second | cores a host |
| --- | --- | --- | --- | --- | --- |
| 24 | 504 | 2,397 and 2,355 | 0.07 s | 0 | 0.52 |
| 240 | 5,040 | 23,977 and 22,098 | 0.51 s | 36 | 0.06 |

The 24 hosts had cores to poll on and the 240 did not, so this shows only that work per host does not explode. Few sweeps end
in 40 s, so it says little of etcd at peak. `debt` on three hosts is in [benchmarks.md](../docs/benchmarks.md).

## 240 hosts on separate machines

These are **scaled**, at ebcdf73, in one run each. Four hosts shared each 4-core virtual machine, with 128 MiB of flash on its
disk and 21 disks a host. Three etcd members had two cores each, and the test array had a machine to itself. The round trip was
about 1 ms, and the machines' speeds varied. Each host was offered 100 writes a second of `peak` for 30 s, and the array's budget
was scaled alike. So this shows that a host's work does not grow with the fleet, and not what a host can do.

| hosts, disks | 12, 255 | 60, 1,275 | 240, 5,100 |
| --- | ---: | ---: | ---: |
| writes a second for a host: mean (least, most) | 100 (95, 106) | 100 (91, 109) | 101 (91, 109) |
| p50 and p99 on the median of 12 hosts | 1.1, 4.8 ms | 1.2, 4.4 ms | 1.3, 4.9 ms |
| cores for a host, polling included | 0.55 | 0.54 | 0.54 |
| RAM for a host | 41 MiB | 44 MiB | 42 MiB |
| etcd's writes a second | 10 | 45 | 177 |
| `status`, at its slowest | 0.29 s | 0.13 s | 0.30 s |

At this rate polling can hide a small growth in work. The three storms followed one another, with one recorded guest a machine,
and 25 array operations a second for each host until the maintenance. Times run from when `status` first showed the death.

| | 12 hosts (at 4473d25) | 60 hosts | 240 hosts |
| --- | --- | --- | --- |
| debt: six bulk writers a host for 30 s | flash settles at 74% | at 75% | 80%, still rising |
| light writers' p99, on the worst host sampled | 3.9 ms | 6.3 ms | 7.6 ms |
| a host is killed: two copies again after | 5 s | 6 s | 4 s |
| a rack loses power: two copies again after | **over 20 s** (4 hosts, of three racks) | 4 s (4 hosts; flash 62% full) | **over 40 s** (20 hosts; flash 88% full) |
| every host emptied and evacuated, through partitions | 419 migrations | 2,090, and 39 forced | 8,313, and 51 forced |
| underprotected when an evacuated machine lost power | not tried | nothing | nothing |
| requests checked; broken promises | 135,422; **0** | 1,307,762; **0** | 5,709,353; **0** |

Everything then drained unasked, and the array's files were right. At 240 hosts the first rack's maintenance met a saturated
array, and 108 migrations and 38 forced attaches ran past their limits of 8 and 15 s and were tried again.

The rack's death in a full fleet found a [fault](separate-machines.md) that swamped etcd. With that fixed (4473d25),
every disk had a caretaker after 7 s instead of 35. But the survivors have no room, so the last of the repair waits for destage:
63 MB still had one copy after 40 s, and every disk wrote through. Leave room for a rack's data. At 12 hosts two racks were left, and
repair stalled on one full host though its neighbours had room. 24bacad fixes that in the simulator; this run was not repeated.

To repeat this, give each host its own ports, flash and `socket_dir` in one config. Load the disks with
`tandem-lab bench --dirty 0 --rate 100 --uri …`, and [record and check](../lab/chaos/README.md#on-separate-machines).
