# Overload that was taken for failure

Nearly all tests kept flash on tmpfs and links on loopback, where no queue grows. On a loop device and at 1 Gbit/s, guests' valid
requests made hosts take gigabytes of memory, give up healthy flash and drop links. Each queue now has a bound
([architecture.md](../docs/architecture.md) lists them). All figures are from one machine with a load average of 30 to 100.

| problem | chosen | not chosen | afterwards |
| --- | --- | --- | --- |
| A flash deadline counted time in our own queue. | The driver says when the device has an operation. | Ageing only the oldest operation, which misses a device that is slow at everything. | No flash failure in a minute of `bench flood`, against 10 log lines of it before. |
| Fills had no bound. | Drop them beyond 4 MiB. | Making the read wait for optional work. | A cold read at 525 MiB/s took 156 MiB. |
| Excerpts had no window. | One for each peer and urgency, held until the reply comes. | Freeing it when the caller gives up, though the reply still fills the link. | Deep reads ran at 64 MiB/s, with no drop. |
| Pauses lengthened probation. | A hang is a relapse only within 4 s. | Never counting one, which would let a drive that hangs under load stall its guests every few seconds. | Six pauses cost 1.4 to 1.5 s each. |
| A trim was one step. | Small records, one at a time. | Records that each cover all the earlier ones, which would zero a sector twice. | With 1.8 million extents a neighbour waited 6 ms and not 408. The trim took 0.95 s and not 0.41. |

## Wrong guesses

- Bounding requests did not bound memory. A read of fragments kept the flash's buffers while it waited for one miss, and the daemon
  took 1.0 GiB. With the fragments copied out, it took 281 MiB.
- A window for each disk was not enough. 48 writers dropped a link 338 times in 20 s, and none with one window for the shard.
- That was not enough either. In a burst every record was late before the round trip had been learned, and was sent again. In the
  simulator that made 1.47 s of queue, and 0.32 s once the delay allowed for the window.

## Ten minutes of `bench flood`

| | 16 disks, before the shard's window | 48 disks |
| --- | ---: | ---: |
| flash failures, link drops | 0, 0 | 0, 0 |
| memory beyond the index, MiB | 315 | 266 |
| the neighbour's reads: p50, p99 and longest, ms | 2.0, 35, 332 | 3.0, 369, 890 |
| the generator's own longest lateness, ms | 222 | 751 |
| the longest write of a flat-out disk, s | 113 | 290 |

The neighbour's goal of 50 ms is not shown. The machine itself stalled, but in some slow spells the generator was on time.
The run with 48 disks ends in an error: in a full cache, a disk's queued writes took longer than the 180 s that a fail-over waits for them.
[slow-links.md](slow-links.md) has the causes.
