# Fifteen seeds that fail

Seeds 660,400,000 to 660,452,500 ran at b331cccc, and 15 broke a promise. The 10,000 from 660,300,000 had passed at 32e3ea19. None is mended. `tandem-lab sim --seed N` replays each at b331cccc, and any change to the order of tasks may lose it.

| seeds | what the checker says | what is known |
| --- | --- | --- |
| 660423200 | A read returns zeros where a write was acknowledged. | The owner was cut off from its peers and its flash had died, so the write went to the array. The volume slipped back 30 ms later, and the owner then stopped. That looks like [the known loss of a recent write-through](volume-goes-back-unnoticed.md#what-is-left-and-why), which the seeds are meant to avoid. The trace was read only that far, and the hosts have several drives. |
| 660411497 | A sector of the volume has bytes that no guest wrote. | The disk had grown. A sector of its old journal became unwritable while the takeover was about to zero it. The takeover went on, so `may_leave_unzeroed` must have taken it for zeros. How it came to have other bytes is not known. Each host has one drive. |
| 660405135, 660423000 | A disk says `lost` where the checker does not allow that. | In the first, two hosts had each given up a drive. |
| 660416600, 660426075, 660442446 | A host does not get its drives back once faults have stopped. | Not traced. |
| 660406610, 660418856 | A disk waits for a host once faults have stopped. | Not traced. |
| 660406416, 660412375, 660414340, 660416836, 660436081, 660438246 | A request or a command gets no answer. | Not traced. |

All but 660411497 give hosts several drives, as two seeds in five do. Some may be mistakes of the simulated operator or of the checker.
