# Fifteen seeds that failed

Seeds 660,400,000 to 660,452,500 ran at b331cccc, and 15 broke a promise. So did 7 of the 30,000 from 670,000,000. `tandem-lab sim --seed N` replays each at that commit.

| seeds | what the checker said | the cause |
| --- | --- | --- |
| 660411497 | A sector of the volume has bytes that no guest wrote. | [A late frame stayed in the new space.](late-frame-stays-in-new-space.md) |
| 660426075, 660442446, 670002415, 670019051, 670024560 | A host does not get its drives back. | [A removal took the last good drive.](removal-takes-the-last-good-drive.md) |
| 660418856 | A disk waits for a host. | [Suspect drives could not give one up.](suspect-drives-cannot-give-one-up.md) |
| 660406416, 660406610, 660412375, 660414340, 660416600, 660416836, 660436081, 660438246 | Something gets no answer. | [The simulated operator misjudged hosts without drives.](simulated-operator-misjudges-drives.md) |
| 660405135, 660423000, 670007646, 670013697, 670013715, 670014963 | A disk says `lost`. | [The simulator let an erased drive keep its skip map.](skipped-segments-stay-unmarked.md) |
| 660423200 | A read returns zeros where a write was acknowledged. | See below. |

The first three rows were bugs of the product.

In 660423200 a volume slipped back by 37 ms, past a journal frame. That was first taken for the known loss of a write-through together with its owner. The full trace showed that no counter had been written at all.
A twin had displaced the owner, so it never heard that the upgrade was committed, and still wrote format 1. That format does not notice such a roll-back, as docs/promises.md says, and the seeds leave the fault out there.
They had judged by the cluster's format, and now judge by the writer's. So this loss is real, and remains for a host that has not heard of the commit.
