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

## The neighbour's slow writes, and the last drops

A later run of ten minutes logged 2 lost connections and 6 peers taken for down, and the neighbour's writes took up to 4 s. Its logs were not kept.

**The slow writes came before the cache filled, and not after.** We had guessed at the throttle, but it never held the neighbour in any sample. A log of the neighbour's queues showed one draft of
64 KiB on its way, and up to 13 writes behind it. Each disk's reserve was one draft, and the 32 large writers' reserves made a draft's round trip 70 to 130 ms. The neighbour makes ten such writes a second,
so it was at its limit, while each flat-out disk got twice the bytes. Once the throttle slowed those, the round trip fell to about 10 ms. The reserve is now 128 KiB, however many drafts that is. In the simulator
1 MiB in writes of 32 KiB took 1.22 s beside 39 flat-out disks, and now takes under 0.45 s. A fortieth of the link needs 0.34 s.

**The 2 and the 6 fit a single event.** Both ends log a lost connection, and the bulk thread tells each of three shards. We saw exactly that at 100 Mbit/s, with three shards. At 1 Gbit/s and at 300 Mbit/s nothing
dropped in 15 minutes of floods before the changes, so we cannot say which of two defects it was. Each has a test.

| defect | chosen | not chosen |
| --- | --- | --- |
| A connection had keepalive after 10 s, and `TCP_USER_TIMEOUT` of 2 s. The kernel then sends one probe only. Many connections are idle, and a flooded link drops packets, so one lost packet broke a connection. | No keepalive. The next message finds a dead connection, at once or within 2 s. That is also what a firewall that forgets idle flows now costs. | A timeout long enough for several probes, which would slow the healing of every partition. |
| A slowed disk staged up to 1.5 MiB, which counts in no window once it is confirmed. A change of mirror sent all of it again at once, and a link is dropped at 32 MiB. In the simulator that made 187 ms of queue. The drafts also expired before their turn, so 138 records of 640 crossed the link twice. | A new mirror gets confirmed drafts one at a time (under 60 ms). A slowed disk stages what it may write in 250 ms (under 32 records twice). | Counting confirmed drafts in the shard's window, which would let a few slowed disks close it for the fast ones. |

| 4 GiB of flash, 1 Gbit/s, one run each | before, 7 minutes | after, 10 minutes |
| --- | ---: | ---: |
| the neighbour's reads: p99 and longest, ms | 4,886, 6,423 | 13, 50.3 |
| its writes: p99 and longest, ms | 5,528, 7,488 | 265, 812 |
| lost connections, peers taken for down | 0, 0 | 0, 0 |

The first run shared its cores with a second flood, so the comparison flatters the change. Both had one shard for each host.

### What is left

- At 100 Mbit/s with three shards, bulk connections still drop, and always because "the peer is too far behind": 4 in five minutes before the changes, and 5 in three and a half after them, on busier cores.
  Some peers also miss their pings. In both runs the drops began over a minute into the flood. We suspect, but have not shown, that the cause is the windows' timeouts. A call or a draft that is 2 s overdue
  gives up its room while it is still queued, so a lane that moves less than its windows in 2 s falls ever further behind. That was so, and [is mostly mended](bugs/slow-link-carries-only-late-replies.md).
- The neighbour's writes still wait for a draft's round trip, behind every other disk's reserve. If that passes 200 ms, it again asks for more than its share.
- A guest that reads cold data or fragments flat out waited for up to 28 s, and 30 s before the changes. [The window for misses had closed](bugs/cold-reads-wait-in-a-flood.md).
- A disk that `write_limit` holds back still stages a whole window, which may expire.

## Every queue and its bound

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

| queue | bound | when it is full |
| --- | --- | --- |
| guests' requests in the daemon | 128 MiB, and a reserve for each disk (front-ends.md) | they wait in the guest's ring |
| reads at the flash | 1 MiB or 128 pieces each for a disk's small reads, a disk's background reads, and a shard's large reads | the read waits, and disks take turns |
| a shard's fills that are not yet on flash | 4 MiB | the miss is not cached |
| a shard's log records that are not yet on flash | 64 MiB | the record is refused, and its owner sends it again |
| the uncommitted records of a shard's disks | 8 MiB, and a reserve of 64 KiB for each disk | the write waits |
| drafts | 1 MiB on their way for a shard, and a reserve of 128 KiB for each disk; what a slowed disk may write in 250 ms; 4 MiB for a disk at its mirror | the large write waits; the mirror drops a draft, and its records are sent whole |
| a bulk connection's bytes at the network card | 64 KiB, and one send more | the sender waits, so that small writes do not |
| a shard's requests for records from one peer | 1 MiB for each urgency, until the reply comes or is overdue | the request waits; clean data is read from the array after 20 ms |
| a disk's misses at the array | 64 operations | the read waits |
| a shard's misses at the array, of disks that miss often | as many as leave the array's latency as it is without a queue, and at least 4 while writes flood the link | the read waits, and disks take turns |
| a disk's fetches ahead that are not yet cached | 256 | the miss fetches only what it needs |

A deadline starts when the device, the peer or the array is given the operation, and not when it joins one of these queues.
Each shard measures how long its mirrors' answers spend on the links (`owner/log/send_window.rs`). A record is not sent to a standby, to the array journal
or again while it may just be waiting in that queue. While the queue is longer than 50 ms, disks have only their reserves on their way.
A disk whose next large write has waited for a minute, in its front end or here, may have four reserves, within 1 MiB more for its shard. If it is being slowed for want of space, its large writes get at least 512 KiB a second, until the flash is 88% full.
The time limit of a request that moves data stretches to three times the slowest recent reply of its kind from that peer, late ones included, and at most to 60 s (`patience.rs`).
A draft keeps its room at each mirror until that mirror confirms it, or for as long by the same rule. While the link is flooded, a disk that has changed mirrors to find a quicker or emptier one
commits 32 times what it has in flight before it does so again, since each change sends that again.
A flash that has work and finishes none of it for 1.4 s has hung, wherever that work waits.

A trim is cut into records that each replace at most 256 extents and 4,096 blocks of the index, and the next is logged only when
the last has committed. Destage joins their zeros again, into requests of 4 MiB to 1 GiB that take the volume at most about half a second (`owner/array/zeros.rs`).
A disk pays one permit for each 64 MiB of them.
