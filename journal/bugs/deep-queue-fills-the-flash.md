# One deep queue filled the flash, and its neighbours wrote through

## How it showed

In the simulator, a guest kept 32 MiB of writes in flight, and the array took three to six operations a second. Its host's flash reached 90% within three minutes, and again every few minutes. Each time a neighbour with one
dirty block had to write through, and waited 2 to 5 s in place of 63 µs. The guest itself waited for up to 309 s. With 4 MiB in flight, the flash stayed at 84%.

Who found it was not recorded.

## Cause

A disk whose next large write has [waited for a minute](slow-link-carries-only-late-replies.md#a-deep-queue-waited-for-minutes) may log 512 KiB a second. With over 30 MiB in flight it stays overdue at that pace,
so it was never brought down to what its volume takes.

## Fix

That pace ends when the flash is 88% full, so it cannot end write-back for anybody.

The first attempt ended it at 85%, from where every disk's allowance shrinks. That spared all neighbours. But the many heavy disks of `bench flood --link 0.1 --set shards=3` hold the flash at 85 to 86% by their least pace alone.
A request then took 250 s, and the benchmark failed. Beside it, the same flood passed with 88%. Its flash reached 85.2% while a disk was overdue.

## Test

`a_deep_queue_of_writes_does_not_end_write_back…` in `lab/sim/tests/credit/shares.rs`.

## Cost

From 88%, a deep queue gets only the pace of its destage again, and can wait for minutes.

## Attack

On real processes, a guest kept 32 MiB in flight for seven minutes, on an array that took four writes a second. Its host's flash stayed at 88%. A light neighbour stayed in write-back, and none of its writes took 30 ms.
The deep queue's longest write took 134 s. The test fails without the fix. Nothing was found.

## Its neighbours were still slowed

At 88% an allowance is a quarter of the fair share. So a neighbour with more than that dirty was slowed for the deep queue's sake: with 44 MiB of its 51, a write took up to 0.3 s and not 0.1 ms.

The faster pace now also ends while some disk of the host is *squeezed*: it is within its fair share, has no write waiting, and would be slowed if the flash filled by another half percent.
The heavy disks of a flood always have writes waiting, so they do not end it. The flood itself was not run again. The test is `a_deep_queue_of_writes_does_not_slow_a_neighbour…`, whose earlier form asserted the slow write.

The deep queue then gets only the pace of its destage. A host does not see the disks of other hosts that share its mirrors, so those can still be slowed.
