# The event loop

## The problem

A write must be answered within 200 µs at p99, of which flash takes 20. On its way it waits four times: for the
owner to notice the request, the mirror to notice the record, the mirror's flash, and the owner to notice the
acknowledgement. On a virtual machine, waking an idle core costs about 25 µs, and a 20 µs timer takes 42. Four
sleeps use most of the budget before any work is done, and each hand-off between threads is another sleep.

So one thread does the whole write, and the questions are how it waits and what else it may do.

## How it was measured

Three daemons in a ring, with TLS, flash in tmpfs and 20 µs injected. The protocol was replaced by a stub that only
mirrors and acknowledges, so these numbers are the runtime's own. The load was open-loop 4 KiB writes over NBD.
The machine, a 32-core VM, was also compiling (load average 10 to 20). **Compare the rows with each other, and do not
quote them**: at the same time a bare polling round trip took 17 µs over TCP and 10 over a Unix socket, about twice
what it takes when the machine is quiet. Figures are p50 / p99 in µs, for the worst host.

## Polling

| | always poll | always sleep | adaptive |
| --- | --- | --- | --- |
| free cores, 8,333 writes/s a host (one run) | 90 / 250 | 239 / 961 | 86 / 238 |
| all on two cores, 2,000/s (three runs) | 232–250 / 535–596 | 332–436 / 1,111–1,563 | 358–605 / 869–1,904 |
| all on two cores, 8,333/s (two runs) | over a second behind | 644–843 / 1,961–2,177 | 721–734 / 1,948–2,076 |
| two cores shared with two busy loops, 2,000/s: core-seconds left to those loops (one run) | 2.8 | 5.1 | 4.8 |

Polling is worth a factor of three on a core of one's own. On shared cores it still wins at a light load, which I
had not expected, but it collapses at the real one and takes time from everybody else. All three modes are kept as a
setting. The default is adaptive:

- It polls for 5 ms after a guest's request, a fast message large enough to be a record, or a flash operation that a
  guest waits for. Heartbeats and background work start no polling.
- Each empty turn yields the core, and the loop times it. If 20 ms of 80 go to someone else, it sleeps instead for
  50 ms, doubling to 6 s while that goes on. Timing the turn also catches a cgroup's quota and a hypervisor's theft,
  which a count of context switches would miss. (Counting theft was [a mistake](tail.md).)
- It does not give up at the first sign. The scheduler likes to wake a thread on the waker's core, so an owner and its
  mirror can start out stacked. If both stay runnable the load balancer parts them; if both slept, it would see
  nothing to balance.
- The thread asks for 100 µs slices. A yield gives way only within one scheduling group, and daemons in different
  sessions are in different groups. This is from reading the scheduler; I did not measure it alone.

The yield is not free. Without it, two runs gave 88 / 204 and 72 / 178, against 87 / 202 and 86 / 214 with it:
perhaps a gain, and within the noise. It stays, because it is what makes a shared core survivable.

An idle daemon with one disk attached, on the real protocol, used 0.3% of a core.

A sleep ends by a `timerfd`, because `epoll_wait` counts in milliseconds. Other threads write an `eventfd` only if
the loop has said that it is asleep.

A deadline less than 25 µs away, which is nearly always injected flash latency, is spun out in every mode. The table
above is from before that. In three pairs of runs on two cores at 2,000 writes/s, sleeping mode's p50 fell from
657–705 to 410–464, and the daemons used 7% *less* processor time: the timer and two switches cost more than the wait.

## The order within a turn

Records go to mirrors first, then answers to guests, then writes to flash: the mirror's copy has the longest way to
go. Only then does background work get a slice of 10 µs, in steps that are each about that size or less: one call of
`Host::work`, 36 KiB of flash in memory, 16 KiB on a bulk link, one batch of requests for other threads. The kinds
take turns, and every turn does at least one step. A fixed slice would starve destage exactly when the cache fills
fastest, so a long turn gives a quarter of its own length instead.

A backlog moves on once a turn. At first the loop flushed every outlet after each step of background work, which
looked harmless. But the answer to a large read then went out 64 KiB at every step, and a write needs three turns.
Beside a stream of 1 MiB reads (real protocol, fio, load average 60), the median 4 KiB write in three runs took:

| | p50, µs | the reads, MiB/s |
| --- | --- | --- |
| at first | 367, 379, 408 | 726, 737, 647 |
| reads start a little at a time (below) | 302, 383, 326 | 761, 564, 563 |
| and backlogs move once a turn | 178, 188, 190 | 722, 612, 751 |

The p99 was 1 to 2.6 ms in every row, and on so busy a machine says nothing.

## Flash

io_uring hands every tmpfs write to a worker thread, which takes 74 µs where `pwrite` takes 3. So a file in memory is
read and written inline, and everything else gets direct, synchronous I/O through io_uring, or through a few threads
where io_uring is not allowed. With flash on the VM's own ext4 disk, 2,000 writes/s took 499 / 1,700: that is the
disk's sync, and no setting here changes it.

Guests' writes, guests' reads and background work each have a queue and a window. Reads start 32 KiB at a time:
otherwise a 1 MiB read from memory would be copied in one turn, while every write on the host waited.

`pwrite` is a quarter of the loop's time at saturation. Mapping the file would save most of that, but would turn a
truncated file into `SIGBUS`, and would speed up only the stand-in for flash. I did not build it.

## Links

- Left to read a socket, rustls asks for 4 KiB at a time, so every record would cost two system calls. The loop reads
  the socket itself and feeds rustls from memory. With TLS the p50 was 75–86 and without it 81: the cipher is lost in
  the cost of the system calls. At saturation it is 11% of the time.
- When two hosts dial each other at once, closing either connection could lose messages and raise a false alarm. So
  both stay open, and both hosts send on the one that the lower name dialled.
- The kernel finds black holes (`TCP_USER_TIMEOUT`, 2 s), so links need no timers in the loop. With the real
  protocol, after five one-way partitions of 1 to 14 s, the disk was in write-back within 0.6 s of each healing.
- Where the system's default is BBR, links use CUBIC or Reno. Three pairs of runs on loopback showed no difference.
  The reason is BBR's periodic window of four packets, which on a real network is one record for each round trip.

## Wrong guesses

I took it that a loop which must not hog its core should sleep through every wait. See the 25 µs above.

I blamed the copying of large reads for the writes that they slowed. It was the smaller part.

I expected the millisecond tails seen with a sleeping load generator to be two pollers on one core. The daemons'
scheduler statistics showed about 2 ms of waiting in 2.5 s, and the generator's 250 ms: it was being woken behind
other work. A guest that sleeps on a busy host pays that whatever the daemon does.
