# What a request costs its shard outside the protocol

One disk's surge brings 65,000 requests a second to one thread, so every microsecond there counts. This entry covers the vhost-user ring, the
answer, the latency counts, the flash ring and the build. In a profile of the owner's thread under `mixed`, the front ends' own code was 4.8%, the
flash code 1.3% and the latency counts 0.5%, without their copies and allocations. No function among them had over 0.6%. What stood out were the first
looks at lines that the guest's core had written: the available index, the descriptors and the header.

## The profile-guided build

At the benchmark's rate the code runs cold, so its layout matters. On a quiet AMD Milan machine, a profile-guided build took 9 to 26 µs off the median
write, and lowered p99 in all of thirteen runs. It took `peak`'s p99 from 206, 202 and 230 µs to 170, 176 and 198. In a closed loop, which keeps
the code warm, it gave only 2 to 3%. Those figures are of a prototype, which trained on reserved cores and over vhost-user only.

`scripts/build-pgo` now makes that build for `make deb` and `make bench`. It trains for about 40 s on four busy cores.

- It trains with polling off, or the idle loop would be all that counts as hot.
- A host does not leave through `exit()`, so its counters are mapped to a file. That mode has no value profiles.
- The first version filled the cache before each run, as the benchmark does. On four busy cores the counting build could not write faster than
  destage, and the training failed after two minutes. It now starts clean, on flash so small that destage begins within the run.
- Fat LTO with one codegen unit gave 3 to 4%, within the noise, and took ten minutes to build.

## The ring and the answer

A small program drove `Frontends` with 21 disks of two rings each, and offered one request of 4 KiB at a time from another core. It used a release build without
LTO, on a busy Xeon. "Warm" is one disk's requests back to back. "Cold" goes round the disks, and reads 3 MiB before each request. Each cell is
the median of five runs' medians, in nanoseconds, as warm / cold. Runs differ by up to 15% either way, and each row includes those above it.

| | empty turn | take a write | take a read | answer a write | answer a read |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 199 / 263 | 2,114 / 5,245 | 1,527 / 3,317 | 684 / 1,591 | 1,229 / 1,853 |
| one count of blown fuses, and no store for an idle ring | 111 / 134 | 2,053 / 5,099 | 1,339 / 3,178 | 642 / 1,621 | 1,240 / 1,860 |
| prefetching descriptors, header, data, status and used entry | 84 / 108 | 1,799 / 4,968 | 1,263 / 3,118 | 667 / 1,539 | 1,220 / 1,729 |
| a short request's buffers inside the request | 85 / 107 | 1,891 / 4,987 | 1,280 / 3,121 | 641 / 1,428 | 1,218 / 1,688 |

Only the empty turn's gain is well beyond the noise. LTO would have given some of it, by inlining the look at each fuse. Prefetching cannot have
helped the empty turn, so that step shows how much builds differ. Taking a request is 10 to 16% cheaper when warm, and about 5% when cold.

We expected that fetching the status and the used entry early would make the answer much cheaper. It did not: the fence before the decision to interrupt
still waits for the used index, which the guest keeps reading.

The last row gains nothing that can be measured. It stays because it removes the pool of spare lists. A request with several data buffers now allocates its list.

## The rest

| change | before | after | how it was measured |
| --- | ---: | ---: | --- |
| an io_uring's indexes are stored only when they change | | 1 to 3% less for a request | a saturated shard, in turns within one process |
| a read's buffer is aligned to a sector, and not to a page | 161 ns | 111 ns | taking and freeing 4 KiB, warm |
| latencies are counted 32 at a time | 90 / 528 ns | 95 / 342 ns | one request's start and stop, warm / cold |
| large requests share one copy of the guest's memory map | | | not measured; it saves three allocations for each |

A whole batch of cold counts would hold up one answer in 32, which is within the slowest percent's reach. So a turn that finds no request counts
what is there, and a batch fills only in a surge.

## Not done

- **The interrupt** is still a system call on the shard. The benchmark's guests poll, so it is in none of these figures. Another thread could make it, but
  only one that is awake already would be quicker.
- **Prefetching a read's data as it is reaped** would look good on the stand-in for a drive, whose data is there long before the injected latency is over. A real
  drive gives no such time, so it was not tried.
- **Budgets and permits** were about 0.2% of the profile, and are unchanged.
