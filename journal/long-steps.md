# Long steps on a shard

## The problem

A write passes through its owner's shard twice and its mirror's twice, so any other step there that takes over about 5 µs is in its tail. The aim was that none takes over 10 µs. **That is missed.**

**Only five changes are in the code:** errands, the weighing of recruits, the look at a fully protected log, timers that only wake, and shared histograms. None of them changes the order of the simulator's steps.
The others do, and [were taken back](#why-the-rest-was-taken-back). "After" below is a trial build with all of them.

## How it was measured

Temporary timers went round every poll of a task, every `Host::handle` and the loop's own steps. A step of over 15 µs was left out if its thread had lost its core. The runs were
`tandem-lab bench --hosts 2 --no-drain --duration 6s`, of which four seconds of each host count. The builds had no LTO between crates.

The machine was virtual, with 32 cores and a load of about 50. A guest's request took 1.2 to 3.4 µs at the median from one run to the next, so only large differences mean anything, and **guests' latencies were not compared**.
Stalled drives also made some runs read from peers, and the totals count that as other work. No run had 16 GB dirty.

## Before and after

These are all steps but guests' own, for one host and second, in three runs of each build in turn. The array was 89 to 100% busy.

| | steps over 10 µs | over 30 µs | ms beyond each step's first 5 µs |
| --- | ---: | ---: | ---: |
| `peak` | 2,038 → 1,452 | 59 → 57 | 27 → 20 |
| `mixed` | 2,212 → 1,394 | 112 → 87 | 32 → 23 |
| `database` | 1,836 → 1,526 | 102 → 61 | 28 → 23 |
| `peak` on 500 disks, one run | 3,708 → 2,116 | 1,025 → 224 | 150 → 37 |

The run with 500 disks had an earlier form of the change to recruiting. Its load was spread over all of them, so they were not idle.

## What each change gained

Each acts on its own kind of step. Times are µs, from the first two of those runs.

| change | step | load | p50, p90 before | after | ms a second |
| --- | --- | --- | ---: | ---: | ---: |
| A carrier that is awake runs errands. | calls to the array client | `peak` | 9.9, 20.7 | 0.9, 20.8 | 9.5 → 6.1 |
| | | `mixed` | 0.7, 17.4 | 0.6, 1.6 | 4.2 → 1.0 |
| | | `database` | 0.9, 21.4 | 0.7, 21.8 | 5.7 → 4.6 |
| | short jobs | `mixed` | 7.7, 14.0 | 0.7, 10.3 | 6.5 → 1.7 |
| | waking the bulk thread | `mixed` | p99 16.6 | p99 5.0 | 4.5 → 1.8 |
| Only hosts that could be recruited are weighed. | `keep_entry` | 500 disks | 81, 287 | 8.5, 13.9 | 107 → 23 |
| The same, and one look for unfit members. | `keep_entry` | `mixed` | 9.0, 36.3 | 5.9, 23.2 | 1.8 → 1.1 |
| A fully protected log needs no sets. | `keep_protected` | `mixed` | 3.7, 12.2 | 2.4, 8.4 | 0.6 → 0.4 |
| Pings look at 32 disks in a step. | the heartbeat | 500 disks | 256, 619 | 32, 41 | 1.6 → 2.3 |
| The ledger tells 16 disks in a step. | `ledger::follow` | 500 disks | 58, 126 | 7.9, 10.4 | 0.1 → 0.5 |
| The census counts 48 pieces in a step. | the census | `mixed` | 8.9, 12.6 | 2.5, 8.7 | 5.2 → 3.7 |
| A scan verifies 16 KiB in a step. | the scrub | `peak` | 9.1, 18.4 | 4.5, 8.6 | 4.4 → **6.4** |
| A race holds each future once. | a write of destage | `peak` | 6.1, 14.6 | 5.7, 13.4 | 20.1 → 19.7 |

The last is within the noise, as it was [before](cheaper-reads.md#a-wrong-guess). Four more changes were reasoned, and not timed:

- A heartbeat wakes a disk's tasks as background work. Four of them have a guest's urgency, and ran together ahead of requests.
- A timer that is due only wakes its task. It used to give a step to whichever task was next, and the timers for late records ring in surges.
- A report takes a step for each disk.
- A look at the metrics shares the disks' histograms, and no longer copies them.

## What failed, and wrong guesses

- **Page faults are not the cause.** Two shards took about 40 in four seconds of `mixed`.
- **Verifying the scrub and decoding superblocks on another thread** took the scrub from 4.2 to 1.8 ms a second at `peak`. But with no carrier awake the shard does such a job itself, in one step.
  It was taken back when it failed the second test below.
- **A step for each disk in the pings** made an idle disk cost 6.35 steps a heartbeat, where its test allows 1.5.

Three tests of the simulator depend on their seed. None was changed, and all passed with the last trial build.

| test | what moved it |
| --- | --- |
| `heavy_disks_slow_down_gradually…` | It allows a rate to halve from one second to the next, and saw 552 and then 275. In nine seeds the old code's worst ratio was 0.54 to 0.71, and in four of the trial's 0.49 to 0.69. The rate rises steeply in the last seconds, and why it then falls was not traced. |
| `still_open_without_a_mirror_overwrites_wait…` | It takes the median of writes 301 to 360, and the long waits begin about there. Each `Action::Compute` draws from the simulator's generator. They began at write 291 with neither new job, near 337 with one, and not in the window with the other or both. |
| `a_volume_that_is_offline_does_not_hold_up_its_neighbours_misses` | Leaving `recruits` early skipped random draws. It needs over 1,100 reads. Fourteen seeds gave 1,075 to 1,193 with that, and 1,122 to 1,192 without. The draws are kept. |

## Why the rest was taken back

With every change, 1,221 of the 1,223 tests of the simulator and the protocol passed. In each of the other two a guest's write was not answered in time. Both stories also fail without these changes, with other seeds. Those failures were traced, and the trial build's own were not.

- `copies_of_unwritable_blocks_do_not_fill_the_journal_for_good`: a lone owner that writes through, over bad sectors, does not serve a write. It fails in 4 seeds of 431, at [a known limit](bugs/copies-of-bad-blocks-fill-the-journal.md#what-is-left).
- `so_does_one_that_was_waiting_for_destage_as_the_array_went`: a write has not succeeded 10 s after the mirror is back. It fails in 87 seeds of 116, because [the mirror waits for the superblock](bugs/returning-mirror-waits-for-the-array.md).

The commit before "Take back the changes that reorder a shard's steps" has that code.

## What is left

- Destage takes about 30 ms a second, in seven steps for each write, and 400 to 1,000 of those take over 10 µs. Its profile is flat. Verifying and joining in one job would save one step.
- A calm host has no spare carrier awake, so its shard still wakes the array client.
- Decoding a superblock takes 90 µs, about once a second for each disk that misses.
- A fill of 32 KiB is copied and summed in one step of 11 µs.
- Each heartbeat wakes seven tasks for every disk with dirty data. For 500 such disks that is about 60 ms a second.
