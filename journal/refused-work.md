# The work that CI refused

Commit 0482c640 failed CI, because one emulated guest hung as it booted. Its single commits are lost. Its tree is commit 9526da57, which is in the history and not in the product.

| what it had | what became of it |
| --- | --- |
| the fixes for [the failing seeds](bugs/fifteen-seeds.md), and for [`FULL IN`](bugs/forecasts-are-far-off.md) | Brought over with their tests. The forecast's new field got a default, without which `status` could not have read an older host's report. |
| corrections to the audit, the package test, the OpenStack rig and the manual | Brought over. |
| `guest adopt` and `guest release`, incremental backups, checkpoints of groups, sampling for other writers in `disk add`, and an alert for refused checkpoints | Left out, since they are features. |
| new fixtures for format 2 and wire version 7 | Left out. What e2158fff stores must go on opening. |
| renamed types, and smaller `Owner` and `Disk` | Left out. They fix nothing, and are mixed with the features. |
| new benchmarks | Left out, since they are of other code. |

Its runs also left leads that nobody has followed up:

- One simulated disk never finished its drain, after drives had died in three hosts. That took denser faults than the seeds have.
- Simulated maintenance of 12 hosts filled one host's flash, where 0.3.0 reached 88%.
- A benchmark of ten minutes with 16 GB dirty did not finish.
- Beside 500 disks, each heartbeat could hold a write up for about 3 ms.

## Looking for that drain

Neither its seed nor the build with the denser faults was kept, so it cannot be replayed, and its cause is still not known. The report also named bad sectors and `--accept-loss`.

A scratch build of 0.6.0's simulator gave every run several drives and faults beyond repair, doubled the moves against drives, made over half of those a death, and added bad sectors to flash.
In 2,200 seeds 5,841 drives died and 1,122 losses were accepted. No drain hung. So few seeds do not show that the bug has gone.

Two of them failed in another way: a recovery froze another cluster's flash. In both, etcd had been emptied, each of the cluster's three hosts had lost its flash or a drive, and one foreign host answered.
That was [a bug of its own](bugs/recovery-adopts-a-lone-foreign-ledger.md).
