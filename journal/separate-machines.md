# On separate machines

One machine cannot cut power, and the simulator's etcd takes any rate. The results are in
[earlier-runs.md](earlier-runs.md#on-separate-machines) and [scale.md](../docs/scale.md#on-separate-machines).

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
