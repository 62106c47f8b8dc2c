# A generator that can see a 100 µs tail

**The problem.** The goal is a p99 of 200 µs, counted from when a request was due. Whatever makes the generator late is
charged to the system, and whatever lets it fall behind in silence flatters the system. Waking an idle core takes about
25 µs on the machines that we use, and a timer's default slack is 50 µs.

The figures below are from single runs of 2 to 3 s against the floor, on a 32-core virtual machine that was also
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

## The floor shares no code with the daemon

Building it on our own front ends and flash device would have been shorter. But whatever they waste would then be in the
floor too, and the ratio would look better for it. It has its own NBD server, and rust-vmm's vhost-user back end.

## Wrong guesses

- *Guest writes for each array operation can be taken over the whole life of the cluster, final drain included.* The
  drain does most of the operations, against a far faster array, and destage chooses how much to merge by how the array
  answers. The figure now covers the throttled run alone, and leaves out writes that only added to the dirty data.
- *Dirty data means that destage is running.* After a drain every disk rests, and one run had 200 MB dirty and an idle
  array. A run now waits for the array to be busy, and reports how busy it was.
- *Reads can be spread evenly over the disk.* A host's share of the array is 625 reads a second, and `mixed` makes 8,333.
  An open loop would only have measured an ever longer queue. Most reads are of recent writes.
- *The array's files stay as small as the data.* Destage bridges gaps with the zeros that it read there. The test array
  now leaves holes alone.
