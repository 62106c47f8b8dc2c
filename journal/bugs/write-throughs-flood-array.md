# Write-throughs flooded a slow array, and a takeover took minutes

## How it showed

The simulated storm `maintenance` failed after an unrelated change to its timing: a migration did not finish within its time limit. The disk was `recovering` with no reason given, on a host that was 89.5% full.
No data was lost, and every answer was right.

We first took it for a hang in the opening of an epoch. The trace showed that the takeover did end, after 157 s. No host had room for its tail, so it needed one write to the array journal.
That write timed out after 15 s and again after 30 s, because the array's queue had grown to 64 s.

## Cause

A full host writes through to the array, within a window of requests. Four of a disk's waiting writes go together, so that they share one raise of the counter. But only the first took a place in the window.
So the array had up to four times the requests that the window meant it to have, and its queue stayed at 12 to 14 s.

Once the queue passed the deadline of 15 s, the overload fed itself. A timeout breaks the disk's connection and frees its permits. Its writes are then sent again, four to a permit, while the array still works through their first tries.

## Options

These are three seeds of the storm on six hosts, on the code that failed.

| | the array's longest queue, s | commands that timed out | time to empty a rack, s |
| --- | --- | --- | --- |
| before | 64, 36, 42 | 300, 304, 413 | failed, 118, 140 |
| Writes that lack a mirror only because its partners are full wait for permits too. | 35, 32, 35 | 391, 168, 316 | 121, 96, 112 |
| **Every write of a batch takes a place in the window.** | 14, 12, 13 | 0, 0, 0 | 76, 70, 75 |
| both | 13, 13, 12 | 0, 0, 0 | 63, 71, 74 |

The timeouts are those that were logged. We had expected the first option to be the cure, since those writes pass the window altogether. It gains little, and was left out.

## Fix

The later writes of a batch take their permits without waiting. That may overfill the window by three, and the next permit then waits for longer.

## Tests

`deep_write_throughs_at_a_slow_array_do_not_time_out_in_their_own_queue` in `lab/sim/tests/overload.rs` fails without the fix.
The storm now also requires that no command times out. Its one seed passes that without the fix, since later changes have shortened the array's queue there.

## Cost

A write to flash does none of this. Destage and write-throughs are charged as before, so they divide the array as before.
