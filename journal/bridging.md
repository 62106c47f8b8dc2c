# Destage reads gaps from the array when writes are scarce

## The problem

The array charges the same for 4 KiB as for 64 KiB, and has a separate budget for reads. Two dirty blocks with a gap
between them cost two writes, or one read and one write.

## Both, measured

Simulated at real rates: `tandem-lab sim --storm burst --hosts 4 --shrink 5000 --slow 1 --workload W --tune
bridge_from_array=B`. The peak runs until 400 GB is dirty, to scale, on disks of 300 GB. *Fewest* is the least number of
64 KiB writes that covers every sector in which the array is out of date.

| workload | operations over the fewest, off | **on** | guest writes for each operation, off | **on** |
| --- | --- | --- | --- | --- |
| plain | 2.02 | 1.15 | 1.20 | 2.12 |
| peak | 1.81 | 1.19 | 1.12 | 1.64 |
| mixed | 1.16 | 1.00 | 1.25 | 1.44 |

It nearly halves the time to drain small writes, and nothing else meets the goal of 1.25. It stays a setting, for arrays
whose reads and writes share one budget.

## When

Only while this host's writes queue at the array and its guests' reads do not. At first one request over 1.2 times the
best ever seen counted as a queue. Ordinary jitter does that, so a fast array was taken for a congested one, and any guest
read could switch bridging off for two seconds. Both tests now use a running mean, and allow 1.35 times the best plus
0.5 ms. With the cache full, read p99 was 1.2 times the array's latency on 240 hosts, and 1.9 times on four.
