# A generator that can see a 100 µs tail

**The problem.** The goal is a p99 of 200 µs, counted from when a request was due. Whatever makes the generator late is
charged to the system, and whatever lets it fall behind in silence flatters the system. Waking an idle core takes about
25 µs on the machines that we use, and a timer's default slack is 50 µs.

Unless stated, the figures below are from single runs of 2 to 3 s against a trivial server, on a 32-core virtual machine that was also
compiling (load average 20 to 35). They show orders of magnitude only.

## Spinning or sleeping

| threads | workload | lateness, p50 | lateness, p99 |
| --- | --- | --- | --- |
| spinning, 32 cores | `peak` over NBD | 0.5 µs | 52 µs |
| spinning, 32 cores | `plain` over vhost-user | 0.3 µs | 24 µs |
| sleeping, everything on 2 cores | `peak` over NBD | 69 µs | 3 ms |

Both are kept. The generator spins only on cores that no server needs, since a spinning generator on a small machine
would take the core of the thing that it measures. Either way it reports its lateness, and never subtracts it.

## Samples or histograms

Histograms for each host, disk and second cannot answer "p99 between the kill and the end of the repair", because those
times are known only afterwards. A sample is 16 bytes, so ten seconds at two million a second is 320 MB. Every sample is
kept, and each scenario is a filter over them.

## Checking reads

Requests in flight together are unordered, so a read that overlaps a write has several right answers. The history checker
deals with that. Here the generator never lets two requests share a sector, and a read has one right answer, four bytes
a sector. The cost is that the benchmark never exercises overlapping requests.

## Large requests without delaying small ones

Up to 0.2.0 the generator copied a write's data as it sent it, and copied and checked a read's data as it timed the answer. For
1 MiB that holds up every guest of the thread for over 100 µs, so reads were cut to 64 KiB. Three designs were considered.

| design | cost |
| --- | --- |
| More threads, so that fewer guests wait | The guest's own small requests still wait, and cores are what a whole-machine run lacks. |
| Other threads make and check the data | Twice the cores, and a hand-off for each request. Not built. |
| The data stays in the guest's buffers, and is made or checked 4 KiB at a time between polls | A step takes 0.4 to 1 µs. Chosen. |

Against a server that answers from memory at once, over vhost-user-blk with 21 disks, in single runs of 2 s at a load average of 48:

| one thread | writes a second | lateness, p50 | lateness, p99 | busy |
| --- | ---: | ---: | ---: | ---: |
| 4 KiB writes, closed loop | 439,000 | | | 99% |
| 4 KiB writes, open loop | 400,000 | 1.8 µs | 14 µs | 89% |
| `mixed`, at twice the busiest host's peak | 24,700 | 0.4 µs | 4 ms | 49% |

Two threads made 839,000, so a million takes three. The 4 ms was not traced, but it is about one time slice, and a compiler shared the
core. In the one quiet run of `mixed` below, the lateness was 14 µs at p99. Making the data is a third of a thread's work. Writing stamps in
place, without a copy, was no faster.

## The floor

The first floor was a Rust program with its own front ends. It had no checksums, encryption or batching, and could not keep up with
`mixed`'s small writes either, so a ratio to it said little. It was replaced by `lab/bench/floor/write-path.c`, which does all that a
mirrored 4 KiB write must and shares no code with the daemon. Two things were lost: a floor for each front end, and one on a real disk.

That program pins its threads to the machine's first cores. So that it can stay unchanged and still obey `--machine-cores`, the linker
wraps that one call.

## What 0.2.0 does

Three hosts at the fleet's peak, each confined to four cores, over vhost-user-blk, for 5 s. So confined, 0.2.0 does not use its second
thread. The cache started 13 to 17% dirty, and no read or sector of the array was wrong.

**The machine was busy with builds** (32 cores, load average 48 to 92), and pinned threads shared their cores with compilers. The floor's
own figures show that no tail here means anything. What does stand out from the noise is that `mixed` falls behind and the others do not.
Each cell is the median of three runs, with the worst in brackets.

| workload | small writes' p50 | p99 | small reads' p99 | writes a second, of 25,000 | hosts behind | the floor's p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `peak` | 140 µs (186) | 7.4 ms (8.1) | 7.0 ms (7.5) | all | 0 | 32 ms (45) |
| `database` | 342 µs (405) | 13 ms (16) | 12 ms (15) | all | 0 | 22 ms (518) |
| `mixed` | 1.6 s (1.6) | **5.4 s** (5.5) | 5.5 s (5.6) | 18,500 (17,500) | 2 | 24 ms (28) |

One run of `mixed` and one of `database` fell in a quiet minute, with disks 8% smaller. There the generator was on time, so the collapse is the daemon's:

| workload | small writes' p50 | p99 | writes a second | hosts behind | lateness, p99 | the floor's p50 and p99 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `database` | 209 µs | 13 ms | all | 0 | 20 µs | 44 and 127 µs |
| `mixed` | 0.45 s | **4.2 s** | 21,600 | 1 | 14 µs | 47 and 117 µs |

The surges' length and height are our own choice, since the traces' summary gives neither.

## Wrong guesses

- *Guest writes for each array operation can be taken over the whole life of the cluster, final drain included.* The
  drain does most of the operations, against a far faster array, and destage chooses how much to merge by how the array
  answers. The figure now covers the throttled run alone, and leaves out writes that only added to the dirty data.
- *Dirty data means that destage is running.* After a drain every disk rests, and one run had 200 MB dirty and an idle
  array. A run now waits for the array to be busy, and reports how busy it was.
- *Reads can be spread evenly over the disk.* A host's share of the array is 625 reads a second, and `mixed` makes 8,333.
  An open loop would only have measured an ever longer queue. So reads were of recent writes.
- *Reads of recent writes stand for reads that hit flash.* Each matched one record exactly, which hid what a small read of a large
  write costs. Disks are now small enough to be written from end to end and stay cached, and reads go anywhere in them.
- *A request that overlaps one in flight can be drawn again.* Large ones overlap most, so that would thin them out. It is moved instead.
- *The array's files stay as small as the data.* Destage bridges gaps with the zeros that it read there. The test array
  now leaves holes alone.
