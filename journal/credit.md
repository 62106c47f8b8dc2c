# Writers are paced by what is really being freed

## The problem

When the cache fills, the heavy disks should slow smoothly and the modest ones not at all. The first scheme did neither.
All figures are simulated: `tandem sim --storm debt`, 240 hosts.

| | first (last at `9bb675e`) | **now** |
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

Since then slowing starts at 80% (`write-path.md`), and a disk that has freed nothing yet is assumed to free 2 MiB/s.

## Sweeps

A sweep is hurried only when it would free an eighth of a disk's allowance or log. Before, a single segment was enough
once space was short, which is where the registry writes went. The same test lets a disk with a real backlog skip its rest
between sweeps, which had left the array idle after a drain.

## Not built

Permits handed out by each mirror would be exact, but put a second protocol on the write path. Every acknowledgement
already carries the mirror's fullness, and that has been enough.
