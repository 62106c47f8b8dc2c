# A cheap proof of ownership for reads

## The problem

Since [the fix for slow clocks](bugs/slow-clock-lets-stale-owner-read.md), every read waits for the answer to a request that was sent after it arrived.
The owner asked the mirror and the standby, from a task, and a read whose data came first waited in another task. That raised small writes' p99 under mixed
traffic from 291 to 713 µs, because the messages use the threads that writes need.

A TCP send costs about 6 µs and a receive 1 µs, against 2 µs for the rest of a hit. Asking two members is four of each, or 28 µs. Asking one is 14 µs,
and that is the least for a lone read that trusts no clock. Only sharing a message can go lower.

## What was built

- **One member is asked**, or `copies - 1` of them: whoever answered the newest request first. That needs no state of its own. A prototype always asked the
  mirror, and a silent one then cost every read a millisecond. Now one read waits for `hedge_after`, the standby answers, and it is asked from then on.
- **Writes carry the proof.** While a record awaits its acknowledgement, reads send nothing for up to 80 µs. In a surge the next write covers them.
  An idle disk asks at once, so no wait is added to a lone read.
- **A plain queue** holds the direct reads whose data came first. The task runs only when an answer is late.
- **One counter numbers requests and reads.** It keeps up with the clock, so it travels in the field that held the time, and 0.3.0 echoes it unchanged.
  A takeover in format 2 therefore no longer waits 500 ms for a clock that might not have ticked.
- **A timed lease**, `timed_read_lease`, which is off. See below.

## What it gains

Three hosts of four cores with a thread for each shard, on the polled drive, on a quiet machine. The variants took turns within each of three runs
of 2.5 s. Each figure is the median (and the worst) of the runs, in µs. The typical p99 is the median of the p99s of each tenth of a second.

| | before | the cheap proof | the timed lease |
| --- | ---: | ---: | ---: |
| `mixed`: small writes' p50 | 100 (108) | 93 (94) | 90 (92) |
| p99 | 563 (1,044) | 339 (397) | 270 (1,103) |
| typical p99 | 338 (460) | 257 (311) | 247 (259) |
| small reads' p50 | 126 (129) | 112 (116) | 99 (100) |
| their p99 | 624 (1,585) | 448 (500) | 376 (529) |
| large writes' p50 | 447 (462) | 390 (403) | 371 (391) |
| large reads' p50 | 406 (410) | 324 (359) | 272 (297) |
| `database`: small writes' p50 | 106 (116) | 92 (104) | 92 (97) |
| p99 | 782 (785) | 422 (1,275) | 397 (437) |
| typical p99 | 338 (382) | 272 (399) | 271 (316) |

The timed lease sends almost nothing, so it shows the most that any proof could gain. The cheap proof gets most of that for writes. **Neither reaches
200 µs**, so the rest of the tail is not the proof's. The first three changes were measured only together. Repair was not measured. Memory did not change:
167 MiB before and after, in one run on a busy machine.

What it costs: a read beside a stuck write can wait 80 µs longer, and the first read after a mirror goes silent waits 500 µs, where the standby used to answer at once.

## Tried or considered, and left

- **A window of 256 KiB for large reads at the drive**, so that less is ahead of a small write. In the same runs p99 was 387 (439) against 339 (397). No gain.
- **One message for all of a link's disks.** Messages of one turn already share a send, and the tail is one disk's surge. Not built.
- **Answering on another thread than the disk's.** It would need the seal to be shared between threads. The timed lease bounds its gain at about 10 µs of typical p99. Not built.

## The timed lease

An answer also covers the hits of the next 50 ms, and is renewed when half of that is over. A taker that cannot seal the owner waits 500 ms.

| trap | what is done | story, in `rules/timed_lease.rs` |
| --- | --- | --- |
| The taker does not know that the owner has the setting. | The entry says so, from the swap that opens the epoch. | `a_disk_is_taken_during_a_timed_lease`, with a clock at a tenth of its rate |
| `--force` is used on live hosts too. | It never shortens the wait. | the same |
| The owner is paused. | The clock is `CLOCK_BOOTTIME`, and is read after the request is taken. | `a_timed_lease_runs_out_while_its_owner_is_paused` |
| A fenced owner can still read the LUN. | Data from the array needs a lease that was asked for after it came, before it is shown or cached. | `a_fenced_owner_with_a_stopped_clock_misses` |
| A migration's destination has a guest that outlives this owner. | Forwarded reads never use the timed lease. Nor does vouching for the registry. | `a_timed_lease_covers_its_own_guest…` |
| etcd is restored, and forgets the grant. | The grant is part of the opening, so the superblock stops a takeover from such an entry, and a recovery takes it with the log. | none of its own |

A grant that the owner could give and revoke within an epoch was considered. It would need its own way to the superblock and the ledgers, for the sake of turning
the setting on without a move. A host that turns the setting off stops using the lease at once.

It is off because it changes a promise: with a clock slower than a tenth, the old guest can read the disk as it was at the takeover.
`a_timed_lease_on_a_stopped_clock_lets_the_old_guest_hit` shows that.

## Wrong guesses

- Every rebuilt entry was first made to wait 500 ms, in case the recovery had missed an epoch with a timed lease. That slowed clusters that never use the setting.
- Three stories had used the taker's half second to set their scene. Two now give the old owner a timed lease, and one writes half a second sooner.

## Attack

On real processes, an owner was cut off from etcd, from its successor, and from up to two more of its peers and the array. Its guest read one cached block without pause, and in a quarter of the tries the owner was also paused through the takeover.
The disk was taken by force and overwritten. The disks had two copies, three copies, or the write-through policy.

No read that began after the successor's first write succeeded, in 65 takeovers without the timed lease and 56 with it. The last old read began at least 155 and 583 ms before that write ended, on a busy machine, so a race of microseconds would not have shown.
A third of the audit's rounds now use the timed lease. A clock that runs slow was not tried.
