# Saying why a disk is slow

## The problem

With 8 ms flash on its mirrors, or a forgotten write limit, a disk's histograms said that it was slow and nothing said why. With the SAN out of reach, no
metric or alert changed. [The trace](trace.md) answers the question, but only for an operator who already suspects one host, and never for Prometheus.

## Where the measurements come from

These were compared on paper, and only the last was built.

| option | cost to a small write | why not |
| --- | --- | --- |
| Run the tracer for a part of each second | about ten probes and clock reads, while it runs | A write that is throttled for 400 ms outlasts a short window. |
| Start the tracer when a disk's latency rises | none while all is well | It costs most when a host is overloaded, and a healthy cluster would have no figures to compare with. |
| At each heartbeat, note what the oldest write waits for | none | Five looks a second miss a guest that writes rarely, and cannot tell a link from a mirror's flash. |
| Subtract times that the write path already has | three updates of a slot | |

A record already carries the time at which it was appended, and an acknowledgement says when its record was sent and how long the mirror had it. The three
updates take 6.5 ns together, in a loop by themselves, and records that share a flash write and an acknowledgement share them too. There is no clock
read, allocation or lock. The effect on a whole write was not measured. Time held back is counted only on the path that holds a write back.

## What counts as slow

The hard part is naming nothing on a healthy cluster, because a busy thread delays its own look at flash and at its sockets. Three hosts ran under fio
with a build at `opt-level = 1`, on 22 cores with a load average between 30 and 48. `status` was read once a second, and the limit was 1 ms for flash and for
links. The table counts the looks at a disk in which a cause was named, or would have been.

| the rule | 12 disks, 4 KiB at depth 32 | 6 disks, 5 writes a second |
| --- | --- | --- |
| the mean over 4 s | 145 of 360, and 582 of 720 in a second run | 38 of 180, and 28 of 360 |
| the median of each half second's quickest operation (6c3c0d0) | 2 of 360 | 0 of 180 |
| the quickest operation in 4 s (cd85aca) | 0 of 720 | 0 of 360 |

The last rule also named nothing in 900 looks at mixed sizes, 1 MiB writes, and 500 writes a second. I had expected the median to be enough, and it was
not: at saturation every round trip can take over a millisecond for seconds. Even the quickest reached 0.94 ms once, so the limit for links is 2 ms. The
quickest flash write never passed 0.12 ms.

The price is that a part which stalls only now and then is never named. Its mean is shown and exported all the same. The array is judged by its mean, since
its cache answers some commands at once, and since 20 ms is far above any wait for a core.

With the default limits, each planted cause was named by `disk show` after this long, and then by `top` in ten looks of ten. Times run from the guest's start for
faults that need a restart or a full cache, and otherwise from the fault.

| planted | 200 writes a second at depth 1 | flat out at depth 32 |
| --- | --- | --- |
| 8 ms flash at the owner | 1.2 s | 1.2 s |
| 8 ms flash at both other hosts | 0.9 s | 1.0 s |
| the owner's link shaped to 4 Mbit/s, or to 6 Mbit/s for the deep load | 4.2 s | 4.3 s |
| an array that takes 50 ms | 1.9 s | 3.3 s |
| a limit of 100 writes a second | 0.7 s | 0.3 s |
| 64 MiB of flash, and 2,000 array writes a second | not run | 2.4 s |

The shaped link also carries destage, and the array was then named too, at times first. One slow mirror with a quick standby is no cause, because the disk moves.

## A drain's estimate

The estimate divided the dirty data by a five-second average of destage, which went on decaying between sweeps. Now only time spent sweeping counts. Brief
sweeps never reach the array's rate, so they give an estimate only if it is under ten seconds. This is a drain of 80 MiB of scattered blocks at 500
array writes a second, 30 s after an earlier one. It took 40 s.

| seconds into the drain | 0 | 1 | 2 | 3 | 5 | 10 | 30 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| seconds really left | 40 | 39 | 38 | 37 | 35 | 30 | 10 |
| the old estimate | 26,247 | 31,136 | 230 | 76 | 51 | 32 | 9 |
| the new estimate | 39 | 48 | 37 | 36 | 34 | 29 | 10 |

It still assumes that the rest of the disk merges as well as the part just swept, and that the disk's share of the array stays as it is.
