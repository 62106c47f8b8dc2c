# Serving while the flash is read

A start reads both ends of every segment, which takes about 50 s for 30 TB, and guests waited for all of it. The goal is a second at any size.
[architecture.md](../docs/architecture.md#a-start) has the design.

## Results

One of four real hosts had a sparse loop device of 300 GiB, with 77,000 segments and 1 ms added to each operation. It was killed and started three times, on a busy machine. The clock ran from the start of
the daemon until its one disk had answered a read and a write.

| build | the guest waited, s | the flash was read after, s |
| --- | --- | --- |
| before, optimised | 6.18, 6.70, 6.82 | 6.3 to 6.9 |
| after, a debug build | 0.76, 0.79, 0.72 | 5.9 to 6.7 |

With 50 disks, on 256 MiB of flash that took 20 ms for each operation, the last disk answered a read after 1.11, 1.05 and 1.03 s, where it had taken 3.1 s. That just misses the goal.
Each opening waits for several writes of that slow ledger, and the debug build shared four cores with other work.

No flash of 30 TB was tried. The ledger is still read first, and that and the table of segments grow with the flash. The small write's path is unchanged, except after a clean restart:
an owner notes each range that it writes until its saved cache is restored, which now includes the reading. That takes time and memory, which we did not measure.

The simulator's flash is usually read within the 0.4 s. So 600 seeds were also played with a wait of 50 µs, in which nearly every start serves early. All passed.

## Options

- **A map of the unused segments** was [built and removed](skip-map.md). It is a second account, which can be older than the segments, and it does nothing for a full cache.
- **A state for a segment that is neither free nor known** would have reached the takeover's verdict. A whole drive that is out of reach is a state that the verdict had already, so this needed no new rule and no change to the wire.
- **No wait at all** would have every start open its disks with one more mirror, and change each write set again a moment later. Small flash is read sooner than that takes.

## What had to follow

- **The ledger counts while the segments are read.** A first try took the flash for failed in that too, and so refused a disk's first attach for want of a ledger.
- **Repair leaves the inherited log alone.** It would have begun to copy all of the host's dirty data, whose second copies turn up within the minute. At first that held even on a taker that had never been a holder, which now repairs at once.
- **The saved cache is restored late.** The entry's token has ended by then, which used to free the fills that it names. Destaged records that are found late were freed first too, as a mirror's are.
- **systemd hears of readiness only at the end.** A script that restarts hosts in turn would otherwise take the other copy away. So at a boot, libvirt still waits for the reading.
