# Writers are paced by what is really being freed

## The problem

When the cache fills, the heavy disks should slow smoothly and the modest ones not at all. The first scheme did neither.
All figures are simulated: `tandem-lab sim --storm debt`, 240 hosts.

| | first (last at `9bb675e`) | second |
| --- | --- | --- |
| fullest host | 96% | 84% |
| write p99 of modest disks, when full | 2,147 ms | 0.11 ms |
| longest without progress on a disk | 1.34 s | 0.80 s |
| guest writes a second for a host, once settled | 649 | 1,590 |
| registry writes a second | 6,204 | 1,598 |

## What was wrong

Both schemes hold a heavy disk to a multiple of the rate at which its log is freed. The first ran through its whole band,
from 70% to 90%, and then every disk wrote through to the array.

- **Its constants were in bytes a second.** A floor of 256 KiB/s sounded tiny. But a disk's share of the array is 30
  random writes a second, or 135 KiB/s, so 21 disks at the floor still filled the flash. The floor is now a longest pause,
  400 ms. The scaled run makes this fault look larger than it is at real rates.
- **It timed whole sweeps.** Until one ended it guessed 2 MiB/s, and a sweep with nothing to write looked very fast. Now it
  uses running rates, of data settled and log freed.
- **Fair shares were fixed until the very end.** Bulk writers took 70%, and the others could then still grow into shares
  that added up to another 70%. Now bulk writers settle at 75% and give space back above that, and from 80% everyone's
  allowance shrinks.

These were changed together, so their parts in the gain are not known.

The price shows when the array stops altogether. Nothing is freed, so from 70% a heavy disk falls quickly to one record
every 400 ms, though a fifth of the flash is still free. Guests make progress for far longer that way, but slowly.

Since then slowing starts at 80% (`write-path.md`).

## The onset

The second scheme's multiple fell from 33 to 3 between 80.1% and 81%. For a disk that writes thirty times faster than it
drains, that was a cliff. Now a heavy disk may log at

    start × (1 − used)³ + freeing × (1 − used ÷ 2)

where `used` is the part of the way from 80% to 85%, and `start` would use up the disk's part of that room in half a
second, or is 1 GB/s if that is less. A writer feels nothing until this has fallen to its own rate.

Each option ran on one simulated owner and its mirror, for 16 s from 80% full. Guests keep up to 16 writes in flight, so about
100 ms is the least that a slowed one can see. Cells give the heavy disks' **p99 and longest write in ms, and the peak
fullness**, each the worst of three seeds.

| flash; heavy and light disks | 32 MiB; 1, 3 | 128 MiB; 6, 15 | 256 MiB; 1, 20 | 1 GiB; 1, 20 |
| --- | --- | --- | --- | --- |
| before | 340, 498, 87% | 439, 692, 87% | 669, 756, 86% | 297, 354, 86% |
| the cube alone | 262, 322, 88% | 357, 453, 88% | 604, 627, 87% | 227, 266, 87% |
| shorter sweeps alone | 212, 333, 85% | 215, 265, 85% | 506, 545, 85% | 166, 190, 85% |
| those, and a line down from the measured rate | 324, 459, 87% | 253, 301, 87% | 653, 716, 87% | 166, 197, 86% |
| those, and a geometric fall from 1 GB/s | 193, 235, 88% | 171, 200, 87% | 398, 433, 88% | 132, 143, 88% |
| those, and freeing + room left ÷ 1 s | 154, 169, 87% | 173, 195, 87% | 389, 404, 87% | 121, 130, 88% |
| **those, and the cube** | 170, 198, 85% | 191, 215, 85% | 488, 540, 86% | 142, 161, 85% |

In every run no light write took over 0.11 ms, and the array was at least 97% busy; shorter sweeps cost it up to 2%. On 128 MiB
the heavy disks' writes in each second were 788, 349, 3,246, 701, 351, 323, 1,544, and are 1,619, 1,087, 1,037, 803, 788, 727, 598.
A burst of another 4% of that flash took 2.1 s, and takes 0.7 s.

The two rows above the last are a little quicker, but settle at 85% and swing past it, where fair shares shrink. And on 3 TB
a thousandth of fullness is 3 GB, so room ÷ 1 s would fall from gigabytes a second to nothing in one step. The simulator
cannot hold 3 TB. A unit test runs the formula there: no step is over 2.2 times, and it settles below 85%.

Wrong guesses:

- **That the curve was the main fault.** Space comes back only when a sweep ends, and on small flash one sweep freed more
  than the whole room. The writer ran, and then crawled until the next. A heavy disk's sweeps now free a 64th of its log, or
  half a second's worth if that is more. On large flash they are as they were.
- **That slowing should start from the disk's measured rate.** On small flash that uses up the room in a blink, and leaves
  none to slow down in. Of the four curves it had the worst stalls.
- **That a slowed disk loses nothing by sending large writes straight to the array.** They fell to its share of the array at 80.1%,
  and sixteen shared that share and finished together: with 1 MiB writes, none finished for 2 s. They are now paced in the log
  like any other, and the longest gap is 0.2 s. Going through only once the pace was low left gaps of 2.6 s.

A disk that would have to wait for its mirror's sake first moves to its standby, if that is under 76% full.
It tries each at most once in 5 s. Without that limit, a standby with stalled flash let every write go uncharged and be hedged
back to the mirror, which stayed at 90% with the disk in write-through. With it the mirror stays under 86%.

The 240-host `debt` storm hardly moved: 1,685 and then 1,701 writes a second for a host, and 88.4% and then 88.5% on the fullest.
Registry writes rose from 1,720 a second to 1,874.

Small flash still has little to slow down in: 5% of 32 MiB lasts a writer of 64 MB/s for 25 ms. And if the array stops, a heavy
disk is down to one record every 400 ms at 85%.

## Past 90%

There every write goes through. Write-throughs queued for permits with their disk's sweep, which asks for one at a time, so
destage got about one operation in seventeen. Now they queue apart, with the same weight. A sweep's weight is also multiplied
by the fair shares that its log takes, or one disk that holds all the space would get a 21st of the array.

The array was stalled until the owner was 90% full, and the guests kept writing. The table gives the write-throughs that followed, and
the time until the flash was at 87%, to within 2 s.

| flash, disks, array operations a second | 128 MiB, 21 alike, 600 | 32 MiB, 21 alike, 100 | 64 MiB, 1 heavy and 20 busy, 300 |
| --- | --- | --- | --- |
| before | 6,152; 12 s | 4,089; not in 40 s | 8,530; not in 30 s |
| queues apart | 795; 4 s | 768; 10 s | 1,356; 14 s |
| **and weight by the space held** | 556; 4 s | 552; 10 s | 226; 8 s |

Giving every sweep three times the weight was a little quicker, but a light disk's write-throughs took three times as long.

The price is that guests get half of the array or less until there is room. And the longest pause lets each disk log 2.5
records a second, so an array that takes fewer cannot keep the host out of write-through. With 30 operations a second for 21
disks it moved between 86% and 91%, where before it never left 90%.

## Sweeps

A sweep is hurried only when it would free an eighth of a disk's allowance or log. Before, a single segment was enough
once space was short, which is where the registry writes went. The same test lets a disk with a real backlog skip its rest
between sweeps, which had left the array idle after a drain.

## Not built

Permits handed out by each mirror would be exact, but put a second protocol on the write path. Every acknowledgement
already carries the mirror's fullness, and that has been enough.

## A gentler start

With a horizon of 500 ms, a heavy disk's rate fell by just over half between its first two slowed seconds in two of six seeds, as from 335 to 158 writes a second.
With 750 ms it does in none, but the margin is thin: the steepest is from 316 to 159. The cost is about 6% to 11% fewer writes in that first second.

## A rate can still halve in a second on small flash

`heavy_disks_slow_down_gradually…` allows a rate to halve from one second to the next. Under twelve shifts of its seed the worst ratio was 0.49 to 0.75, and one shift failed.

That run was traced. Its 128 MiB leave 6.4 MiB between 80% and 85%, which the six guests would fill in under half a second. So the cube takes a disk from 1.8 MB/s to the 0.5 MB/s that destage frees within about a second.
Only the sweeps that happen to end in the next second lift the rate again, and their timing decides the ratio: the first two seconds had 328 and 162 writes.

Nothing was changed. By arithmetic, a fall by halves from the guests' own rate would take about 9 MB, and pass the test's other limit. A longer `HORIZON` would move the step to before the first second that the test sees.
