# A busy host read from an idle array one request at a time

## How it showed

One round of the audit's `zeroed-flash`, seed 455352000, waited 90 s in vain for a read of a whole disk of 24 MiB. The machine's load average was over 70. Every read was answered, and rightly, but misses took 10 to 25 s each.

Found by the audit.

## Cause

The zeroed flash was a mirror's, and had no part in it. The owner had one shard and had just lost its cache, and two disks each had two guests with 240 requests in flight. Their histories show some 484 reads waiting on each of those disks
for 80 s, while the shard finished about 100 a second. That is what the least window for misses gives: one read of 4.3 ms, and a rest as long.

The array could make 150,000 operations a second, and its quickest answers still took 4.2 ms. But the mean was 10 ms, because threads waited for a core. The window took that for a queue at the array, and it closes
altogether when reads are a tenth later than at their best. A log of every miss, in the same round with that load on four shared cores, showed it at a half for 30 s.
This is the cause that was suspected when [cold reads waited in a flood](cold-reads-wait-in-a-flood.md).

## Fix

A queue at the array delays every read, and a busy host only most of them. So if the window has closed to its least, and a read is still as quick as the quicker reads of the best batch, the window opens slowly to four. It stays at least that large
while it is in use and one read in 128 is quick (`share/misses.rs`). A read that took under half of the baseline does not count, since an array's cache answers at once however long its queue is.

The first version did that whether or not the window had closed. It so changed a window that was following a saturated array, and `cold_disks_use_all_of_the_array_and_a_neighbours_miss_takes_under_twice_as_long` failed, with 10.8 ms against a limit of 9.7.
Opening the window whenever misses have waited long would need no such sign. But a fleet that makes its backups would then queue at the array, which the window is there to prevent.

**A host that delays every read, or whose array is very uneven, still closes its window.** Its reads are slow then, but all are answered.

## Test

`a_host_whose_cores_are_busy_does_not_take_its_own_delays_for_a_queue_at_the_array` in `lab/sim/tests/misses.rs`. A host that is paused for half of the time made 84 to 139 reads a second, and now makes 229 to 327.
The test's bound was set after both had been seen.

In the audit's round with that load on four shared cores, run once with the first version and once without it, the window's median stayed above 2.5. The round took 90 s instead of 200, and its longest read 10.7 s instead of 14.5.

## Cost

A shard may keep four reads at an array that has just become congested, for 128 reads. With a saturated array, on ten seeds of the simulator, the first version took the median of a neighbour's slowest miss from 9.7 to 9.9 ms on one host, and from 7.5 to 7.4 ms on six.

## Replaced

That rule has given way to [a trial of the window](../array-windows.md), which also covers a host that delays every read. The test stays.
