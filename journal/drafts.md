# Drafts: sending a large write before it has a position

## The problem

At 67d9429 a disk's large write was cut into records at once, and records commit in order. So a small write waited for every large record ahead of it
to be encrypted, sent, decrypted, verified and written. The cure had been a window of one 32 KiB record ([large-writes.md](large-writes.md)), which held
one disk to 578 MB/s. All of that work was also done by the disk's shard, between small requests. On two cores, or with 600 MB/s of bulk beside `mixed`,
a host fell seconds behind.

There are two causes, and each needed its own change: *order* (a small write commits behind bulk) and *place* (bulk runs on the small write's thread).

## Order: the options

| option | what a small write still waits for | what it adds |
| --- | --- | --- |
| Store the data on both flashes without a position, then log a small record that refers to it | nothing | A second kind of data on flash, which is live only if some record names it. Takeover, repair, scrub, summaries, eviction and the reclaiming of space must all know it. |
| A second log for each disk's bulk | nothing | An order between two logs wherever they overlap, two commit points, and two watermarks |
| Commit out of order, or reserve a gap of positions | nothing | A takeover can no longer adopt "the longest run without a gap", on which its proof rests |
| **Stage the data in the mirror's memory, then number it** | flash writes of up to 256 KiB | Two messages and a buffer. Nothing on flash changes. |

Only the last was built, so the others have no numbers. The reason is that the last one's state is disposable. A draft promises nothing, and every failure
has the same answer: send the records whole, as before. Data that was never numbered cannot be read, because it is in no index and on no flash, and its
memory comes back by a timer. The last round's lesson was that each durable mechanism brings its own ways to lose data.

The price is that the flash write comes after the numbering. A small write can therefore wait behind 256 KiB at the device, which is about 100 µs on a drive
that writes 2.5 GB/s. On a drive much slower than that, the first option would win, and staging would still be its first half.

The mirror makes the records from its own copy, and the owner sends only positions and checksums. The simulator's rule `DraftMatchesRecord` is that the
two must agree, and `lab/sim/tests/drafts.rs` fails without it.

## Place: one queue, and a thread that takes from it first

Copying from and to the guest, checksums, encryption and sending are jobs in one queue for the host. The core that has no shard runs a bulk thread, and shards
help when a job has waited. The protocol sees only `Action::Compute` and a lane that may be slow and out of order, so the simulator covers both.

## Results

These are small writes' p99 in µs, in three runs in turn on a machine whose floor took 90 to 117 µs. Flash is mapped memory.

| | first build with drafts | 67d9429 |
| --- | --- | --- |
| `mixed` | 427, 360, 892 | 685, 651, 904 |
| on two cores | 547, 1,360, 1,595 | 90 ms to 2.8 s |
| at 20,000 writes a second a host | 21, 114, 98 ms | 2 to 2.9 s |
| with 600 MB/s of bulk | 477, 627, 2,400 | 0.76 to 1.1 s |
| the bulk writer's own small writes | 344, 500, 1,437 | |
| large writes' p99 | 5 to 11 ms | 25 to 33 ms |

A later build, which also moved reads' copies and checksums to the queue, gave these medians.

| | with drafts | 67d9429 |
| --- | --- | --- |
| one disk's large writes on four cores, MB/s | 2,540 | 578 |
| its large reads | 3,662 | 2,173 |
| large writes on one core | 633 | 459 |
| `peak`, p50 and p99 | 74, 204 | 73, 197 |
| `mixed` on links of 10 Gbit/s, p99 | **1,081** | 494 |

The cliff is gone, and the goal for `mixed` is still missed. In the final runs, on a slower machine, `mixed` on four cores took 1,650 against 1,388, so no gain there
is established. [docs/benchmarks.md](../docs/benchmarks.md) has those figures.

## What was tried beside it

| change | result | kept |
| --- | --- | --- |
| Stores that pass the processor's cache, for large copies to mapped flash | 0.075 against 0.12 ns a byte; one disk wrote 3,105 against 2,525 MB/s | yes |
| A window of 64 KiB of numbered records, in place of 256 | one disk wrote 1,210 against 2,540 MB/s | no |
| Huge pages for buffers | `mixed` took 660 against 483 | no |
| Background work in fewer, longer slices | 505 against 483 | no |
| Hedging after 2 ms | 548 against 483 | no |
| Four shards on four cores, and no bulk thread | 536 against 370, and a median of 101 against 84 | no |
| Putting off large requests and background work for up to 8 ms while small requests surge (45d01c3) | 368 (worst 662) against 402 (618); large writes' p99 rose from 3.5 to 4.1 ms | no: a mode, for less than the noise |
| Holding bulk back while 64 KiB of it wait at the network card | on 1 Gbit/s the card's median queue fell from 273 to 74 kB; a limit of 20 kB was no better | yes |

The figures in a row are from one machine and one series of runs in turn. The queue at the card is read with `SO_MEMINFO`. It was measured on a shaped virtual link, and not
on a real card, whose late completions could make the limit cost throughput. Its effect on p99 at 10 Gbit/s is not settled: 1,854 against 2,835 without it in one series,
and 2,409 against 1,252 in another, whose machine was short of cores. With two cores, two shards and no bulk thread won two series under `mixed`, were erratic in a third, and
lost under `peak` (322 against 288), so the default stayed at one shard.

## Wrong guesses

- **We expected bulk to be all of `mixed`'s tail.** With bulk gone from the shards, `host trace` shows the slowest writes in turns of over 200 µs that are full of
  *small* requests. A busy disk's burst saturates its one shard. Moving bulk cannot cure that.
- **Going faster made slow links worse.** The old window of one record had kept the link's queue short by accident. Drafts fill it, and a queue that is first in,
  first out then delays small writes although they have their own connection.
- **A draft's room was freed by the first mirror that confirmed it.** With three copies, a stalled second mirror's link then overflowed and was dropped.
- **Two NBD payloads could requeue behind each other for ever**, and a neighbour's large writes took 11.7 ms in place of 1.

## What is left

- A large request makes about 87 small allocations for each MiB, and a device with sectors of 4 KiB needs one more copy of a staged record.
- The hand-offs between threads have tests on real threads, and no model that tries every interleaving.

## Staging in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

Records hold at most 32 KiB, and commit in order. So that a small write does not wait for a large one's bytes, a large write is **staged** first
(`write/staging.rs`, `holder/drafts.rs`). It crosses the network in drafts that have no position, and waits in the mirror's memory. When the mirror has
confirmed a draft, the owner numbers its records, and sends only their positions, checksums and digests. Each host then makes the same records from its own copy,
and writes them to flash. A small write can find at most 256 KiB of such flash writes ahead of it. Staging promises nothing and leaves nothing on flash:
if a draft is lost or late, its records are sent whole, one at a time. A new mirror gets the waiting drafts one at a time too.
