# One slow volume all but stopped the destage of the others

## How it showed

One LUN took two seconds for each answer. Every other disk of its shard then destaged one write in two seconds, to an array that was idle.

Found by the review of eb67427.

## Cause

The slow volume's latency shrank the shard's window to one. The queue for that permit was fair in requests, not in time, and a write kept it however long it took.

## Fix

Two rules, both in `on_permit`:

- A disk falls back in the queue by the time for which it kept a permit beyond the usual. The healthy disks then get most of the turns, and their latency opens the window again.
- Work that takes four times the usual, and at least 50 ms, gives up its permit. Its disk's destage starts nothing new until that has ended. Its latency still counts in the window.

"Usual" is a moving average of the shard's own work. A fixed multiple of the best latency, which is what reads use, was not tried: a congested array would make every write overdue, and the window
would then limit nothing. The second rule alone would leave a volume that is slow, but just short of overdue, with most of the time.

## Test

`slow_volumes_do_not_starve_the_destage_of_a_healthy_one` in `lab/sim/tests/credit/shares.rs`, with one volume at 40 ms, one at 2 s, and eight at 2 s.

## Cost

One stalled write pauses its own disk's destage until it ends. A healthy disk that starts to drain beside slow ones first waits for about two writes of each.

## Attack

**Twenty slow volumes still starved a healthy one.** They do nearly all of the shard's work, so their pace became the usual one, and none of it was overdue or paid for. Now each write that succeeds lowers the usual
time to four times its own, if that is less. The test is `nor_do_twenty_slow_volumes`. In the simulator, the drain of 1,000 scattered blocks takes 0.07 s alone, and beside twenty slow volumes:

| their answers are late by | before | now |
| --- | --- | --- |
| 40 ms | 274 s | 70 s |
| 500 ms | 167 s | 22 s |
| 2 s | 520 s | 39 s |

At 40 ms nothing is ever overdue, so the healthy disk gets only about its share of the time. Charging for all of the time beyond an unqueued write, and keeping one account for a disk's superblock, were tried too. Neither
helped at 2 s.

When all twenty volumes of a shard became a second late at once, about 50 writes a second were sent for the first two seconds, and one a second from then on. That is the same with this change.

**On a congested array, the charge starved disks whose volumes were well.** Time beyond the usual was counted in writes to an idle array, while an ordinary permit bought the whole usual time. In a flood at 100 Mbit/s
that was about 6 ms against 110, so a write that first had to fetch its data cost as much as twenty or fifty others. That is the likely reason why a disk that had just been failed over made 31 writes in four minutes, while its neighbours made three a second.
The time is now counted in the usual time, if that is longer. The test is `work_that_takes_twice_the_usual_time…` in `share.rs`. Slow volumes pay less for the same reason, and their tests still pass.

That change was read, and not run, for a slow volume that raises the usual time and so escapes its charge. One quick write brings the usual time back to four times its own, and a disk that has been idle starts level with the others.
