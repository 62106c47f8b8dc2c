# Making a small write cheaper for its shard

One thread decides everything for a disk, and a surge brings it 65,000 requests a second. This page lists what was changed in
the log and the write path to spare that thread, and what each change gained.

The figures are from small benchmarks of the functions concerned, on a shared Xeon whose cores were all busy. They ran on one
thread, so **they leave out every transfer between cores**, and identical runs differed by up to 50%. None is a latency.
A whole cluster under `mixed` fell seconds behind on those cores, and gave only a profile of the old code. There `memmove` took 9%
of the owner's shard and B-trees 8%, and no function of the write path's bookkeeping took more than 0.3%.

## A record is made where its data lies

The front end copied a write from its guest, and the record was a second copy. The front end now leaves a sector free in front
of the data (`WriteData`), and the header fills it.

| the copy from the guest and the record, ns, four runs | two copies | in place |
| --- | ---: | ---: |
| 4 KiB | 1,137 to 1,253 | 849 to 1,144 |
| 16 KiB | 2,701 to 3,725 | 2,072 to 2,926 |

In place was quicker in every run. A request keeps a slice of its record, because its claim may end and the next must repeat it.
So data that must be escaped is still copied, and so is a repeat. The buffer has room for the padding of flash with 4 KiB sectors,
since a front end does not know the flash. The pages of that room are touched only on such flash.

## The index changes parts of blocks in one descent

The guess was that bookkeeping in the protocol cost most. But one insert of `mixed`'s shape took over 1 µs with a warm cache,
twenty times an aligned one. A quarter of its writes are under 4 KiB, and a quarter of its guests are misaligned.
Each such write descended a range map about a dozen times, and moved half of a chunk of 32 KiB for each block that it cut.

| an insert, ns, median of three runs | 21 disks of 24 MiB, aligned | the same, `mixed` | 8 disks of 1 GiB, `mixed` |
| --- | ---: | ---: | ---: |
| a range map | 53 | 1,102 | 1,833 |
| sorted leaves of up to 32 extents | 64 | 646 | 1,232 |
| **and a cut block leaves a vacancy, with one change to the leaves** | 75 | **400** | **882** |

An aligned insert lost 20 ns. A look-up under `mixed` took 233 and 485 ns before, and 249 and 602 after, which is within the noise.
The index of the large disks takes 37 MiB in place of 41. The old figure was an estimate for each extent, and the new one counts
what is allocated.

Smaller chunks would shorten the moves too, but a sparse disk would pay for eight times as many. They were not tried.

## Less for each record

- A record's buffer is taken without checking the four that were lent last, which are still in flight, and without cutting it to
  size. A drafted record went from 268 and 332 ns to 243 and 249. The checks read counts that another core is about to change,
  which these benchmarks cannot show.
- The alarm is set only for the oldest record, the pressure is worked out once for an admission, and a step of large records stages
  drafts twice in place of five times. A mirror does not search its tree for a record past its growing run.
- The rings of actions and of uncommitted records are rewound when they are empty. After a surge had enlarged them, each new entry
  went to memory that had not been touched for a whole lap.

The gain in time was lost in the noise. So these were counted together with Cachegrind, on the two hosts of
`crates/protocol/tests/write_path.rs`. The counts include that driver, and the hosts' background work.

| instructions a write, both hosts | before | after |
| --- | ---: | ---: |
| 4 KiB, one in a turn | 33,606 | 32,781 |
| 4 KiB, four in a turn | 23,462 | 22,406 |
| 256 KiB | 744,104 | 721,135 |

## Not done

| idea | why not |
| --- | --- |
| One event for a turn's requests, and one message for their records | In those two hosts' profile, timers, fullness and the replica map took about 3% each, and the rest was flat. Commits, acknowledgements and flash writes are shared by a run already. |
| One pass for the checksum, the digest and the escape | The data is in the first cache after its one copy. The digest takes over twice as long as the checksum, and its form is stored. Not measured. |
| Buffers that return by themselves when dropped | That allocates for each write. Part of its gain was to keep the guest's copy apart from the record, and they are now one. |
| Copying while the digest is computed | The copy that it would hide is gone. |
| A smaller `Action` | It has 320 bytes, for a command's report, and would have 192 with that boxed. Not measured. |
