# What large requests cost small writes, and what a MiB costs

Three goals were set, and all three are missed. They are a small-write p99 of 200 µs under `mixed`, 1 ms at twice its rate, and 1,220 µs of processor time for a MiB written.
Two changes were kept. Shards no longer read a large write's bytes in format 2, and no longer join destage's pieces. A third, which keeps short reads on their shard, is worth finishing.

Unless stated, figures are from a quiet virtual machine with 32 cores of an AMD EPYC, on the polled drive. Variants took turns within each of three runs (`tandem-lab bench --turns`), and all three
runs are given. `mixed` had three hosts. Times are in µs. "Typical p99" is the median of the p99s of each tenth of a second. Two copies of one build differ by 15 to 25% in that on a busy machine.

## How much there was to gain

An earlier study had found that 72% of the slowest small writes met a large write. The plan was therefore to store large writes outside the log, and to log only references to them.
To bound what any such design could gain, the load's large writes or large reads were first replaced by requests of 4 KiB.

| small writes' typical p99 | `mixed` | no large writes | no large reads | neither |
| --- | --- | --- | --- | --- |
| four cores, a thread for each shard | 453, 468, 631 | 395, 471, 481 | 470, 512, 543 | 318, 371, 387 |
| two cores | 2,079, 1,891, 2,251 | 1,002, 872, 2,048 | 1,728, 1,303, 2,382 | 920, 930, 1,086 |

The wrong guess was that meeting a large write is what makes a small one slow. Both come in the same surges. With no large request at all the goal is still missed, and `tandem host trace` on a busy
machine showed the slowest writes' thread spending 74% of their time on small requests. Large requests matter most where they take time from a saturated shard, and in the rare stalls that the
typical p99 hides: the plain p99 on four cores was 1,044, 760 and 1,760 with them, and 467, 454 and 604 without.

References were not built. They would remove only the wait behind the disk's own large records, which is a part of the second column's gain. The bytes would still cross the same threads, links and drive.
And takeover, repair, the scrub and the freeing of space would each have had to learn a second kind of data.

## Kept: digests with a key of their own

A record's digest was keyed by its position, so it could be computed only at numbering, on the shard. In a profile of one disk at 2 GB/s, that took 67 µs a MiB of the owner's shard and 110 of the mirror's.
It was the largest single item on both, because the data was in another core's cache.

A draft now has a key. The thread that sends it computes each record's digest right after its checksums, while the record is in the first cache. The header states the key, and `AppendKeyed` tells the mirror
key and digest. Only a record that must be escaped is still copied and summed on the shard. Before, its whole draft was.

| | before | after |
| --- | --- | --- |
| one disk's writes, with polling off, MB/s | 1,546, 1,659, 1,560 | 1,914, 1,999, 1,807 |
| processor time for a MiB, owner and mirror | 3,407, 3,347, 3,699 | 3,199, 3,113, 3,546 |
| one disk's reads, MB/s | 2,948, 2,960, 3,080 | 3,118, 2,963, 3,062 |
| `mixed` on four cores, small writes' typical p99 | 603, 650, 671 | 607, 842, 469 |
| `mixed` on two cores, their median | 369, 347, 421 | 324, 312, 364 |
| and their typical p99 | 1,024, 1,076, 1,355 | 924, 1,216, 1,134 |

The rows for `mixed` also include the single wake below. No gain in p99 is established. Repair copies records as they are, so it does the same work, and was not timed. A draft needs one more small allocation.

### Why it is safe

The digest exists so that a guest's old data cannot complete a torn record. For that, the old data must have been laid before its guest could know the key.

| trap | answer |
| --- | --- |
| A guest could predict the key. | It follows from the disk, the epoch, the flash's id, the daemon's random incarnation and the clock in nanoseconds. The numbers that it replaces were easier to foresee. |
| Drafts that are made in the same nanosecond share a key. | The digest also covers the address. Old data matches only if it is the same data. |
| The mirror stores a digest that it has not checked. | It never checked a small record's either. It still sums every block of its own copy, and its header's checksum must equal the owner's. That covers key and digest. |
| That comparison used to include the mirror's own digest, and now rests on CRCs alone. | To use that, a mirror would need a different draft with the same epoch, number, range and block checksums, within the 2 s that it keeps one. |
| 0.3.0 would take such a record for torn. | No key is given before `upgrade commit`. Every later host reads both kinds. |

The tests are in `crates/log/src/digest.rs`, `draft.rs` and `lab/sim/tests/drafts.rs`.

## Kept: joining destage's pieces on the bulk thread

For each write to the array, the shard copied up to 64 KiB that another core had just verified. The bulk thread now does that, for a checkpoint's reads too. Copying fell from 1.3% of the shard's time to 0.8%,
as medians of three profiles on a busy machine. That was measured while the bulk thread still polled. It now sleeps between jobs, so a wake may cost as much as this saves.

## Built, and taken out: short reads stay on their shard

Once the bulk thread slept between jobs, a read of 32 KiB woke it twice, to verify and then to copy. Each job takes a few microseconds, and so does a wake. Three quarters of `mixed`'s large reads, and all of
destage's, are at most 64 KiB. The change has the shard do those itself. These runs had one data thread and the cheaper proof for reads.

| `mixed` | before | after | after, with pacing | no large requests |
| --- | --- | --- | --- | --- |
| four cores: large reads' median | 651, 741, 569 | 360, 366, 288 | 353, 429, 301 | |
| large writes' median | 726, 822, 640 | 799, 821, 617 | 778, 818, 632 | |
| small writes' typical p99 | 403, 547, 376 | 530, 478, 376 | 382, 461, 328 | 320, 299, 305 |
| small writes' p99 | 5,394, 2,530, 556 | 2,682, 2,440, 1,085 | 1,333, 26,994, 431 | 513, 522, 411 |
| two cores: large reads' median | 1,556, 2,981, 3,440 | 1,529, 2,346, 1,824 | 2,609, 5,553, 7,153 | |
| small writes' typical p99 | 1,397, 1,437, 2,812 | 1,286, 1,346, 1,798 | 1,381, 1,310, 2,223 | 922, 752, 801 |

It halves large reads' median, and uses no more memory. But it put the limit in `Node::compute`, which changes the simulator's timing, and two stories then failed:
`large_writes_that_a_full_cache_slows_cross_the_link_once`, and `rolling_maintenance_with_stale_owners_leaves_nothing_underprotected`, in which a migration's last command got no result.
Both had passed with the change a few commits earlier. Their cause was not found, so the change was taken out. The limit may belong in the driver, which would leave the simulator its slow computations.

It was later put there: see [mixed-traffic.md](mixed-traffic.md). The unfinished migration was [a flood at the array](bugs/write-throughs-flood-array.md).

At twice the rate, whole runs of the first column had a p99 of 13, 15 and 59 ms beside a floor of 98 to 119 µs, and none fell behind.

## Tried, and not kept

The code of each is in the history, in the commits whose subjects begin with "Try pacing" and "Wake a shard once". The short reads are in "Let a shard verify and copy".

| change | result | why not |
| --- | --- | --- |
| Pace large operations at the drive, 64 KiB at a time. The next starts when the last has ended, or has had its time at 2.5 GB/s. | See the table above. With a thread for each shard, the typical p99 went from 607, 842 and 469 to 482, 658 and 470. | The gain is within the noise, and large reads' median doubled on two cores. The polled drive also works strictly in order, which a real one does not. It is the first thing to try again on a real drive. |
| Wake the shard once for a request's copy, and not for each 64 KiB. | A MiB took 3,209, 3,107 and 3,571 against 3,199, 3,113 and 3,546. | A shard with large writes in flight is seldom asleep. |
| Drafts of 512 KiB, and sends of 260 KiB. | 1,679 against 1,749 for a MiB, and 2,229 MB/s against 3,082, in one run on a busy machine. | It loses more throughput than it saves time. |
| Also number 512 KiB at a time, with a window of 1 MiB. | 2,307 against 2,445, in one such run. With no help from shards it was 2,063, at 27% less throughput. | A small write could find four times as much ahead of it. |

Having shards help with bulk only after 2 ms took the typical p99 from 482, 658 and 470 to 471, 442 and 401, and halved one disk's writes. So shards now wait longer only while guests make small writes.

## Where a MiB's time goes

This is one profile on a busy machine, at 2 GB/s with polling off, in which a MiB took 2,210 µs. The floor is 610.

| part | µs |
| --- | --- |
| owner: the one copy from the guest | 85 |
| owner: checksums and digests | 120 |
| encrypting and decrypting | 155 |
| mirror: the copy to an aligned buffer, and checksums | 60 |
| the kernel's two copies | 65 |
| the rest of the threads that move bytes: TCP, sleeping and waking | about 850 |
| the disk's two shards: three messages for each draft, sleeping, waking, and spinning through short waits | about 850 |

So all passes over the data together take 485 µs, and the rest is messages and waiting. Decrypting straight into the aligned buffer, or summing during the copy from the guest, would each save about 30 µs.
Neither was built. Fills are still made on the shard, 32 KiB in a step, and were under 0.6% of its time under `mixed`. A drive with sectors of 4 KiB still needs one more copy, on the shard.

## Attack

With keyed digests, one round each of the audit's `power-cuts`, `storm-on-drives`, `failed-syncs` and `bad-flash` broke no promise. Nor did a round of `power-cuts` beside 0.3.0, in which the upgrade was committed under load.
The audit's data never needs escaping, and no guest tried to forge a digest.
