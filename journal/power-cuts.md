# Fault tests on the flash path that ships

Nearly every fault test kept its flash on tmpfs. That has a back end of its own, and a write to it cannot be lost, so a build without
any sync would have passed them all.

| option | verdict |
| --- | --- |
| Cut the power of virtual machines. | We did once ([separate-machines.md](separate-machines.md)), but it cannot be part of `make test`. |
| `dm-flakey` or `dm-log-writes`. | They need kernel modules, and neither tears a write at the moment of a kill. |
| **Give the harness's FUSE file a volatile cache, and put a loop device on it.** | Chosen. It needs only root, and the other faults of flash already use that file. |

The real file always holds what a read would return, and the cache is a list of what unsynced writes replaced. So wiping, copying and
rotting flash work as before, and every scenario runs unchanged with `--flash device` or `--flash file`. The two kinds exist because the
daemon shares syncs on a device that needs flushes, and otherwise lets each write sync itself.

## Does it catch anything?

We broke `crates/runtime/src/flash/device/` in three ways, and ran a scenario with five seeds against each build.

| the build | scenario | runs that failed, at first | in the end |
| --- | --- | ---: | ---: |
| never syncs, on a device | `power-cut-leaves-one-drive` | 5 | not run again |
| never syncs, on a file | the same | 5 | not run again |
| answers before the shared sync has ended | the same | 3 | 5 |
| ignores a shared sync's failure | `flash-syncs-fail` | 0 | 5 |

A cut at a random moment seldom fell between an early answer and its sync. Now the drive holds its syncs for 20 ms before the cut.

The last build passed because the array had the forgotten records before anyone needed them. Stopping the array did not help: the guests
stalled, and then no sync failed. The scenario now has a slow array, and cuts the power as soon as the drive counts again.

## Results

No run lost an acknowledged write or gave a wrong byte, so these tests have found no defect in the flash path yet. The machine had 32 cores
and a load average of 45 to 70.

| random faults, with partitions | minutes | faults and moves | unsynced sectors lost | requests checked |
| --- | ---: | ---: | ---: | ---: |
| `device`, cuts at any moment | 15 | 405 | 2,701 | 4.5 million |
| `file`, cuts at any moment | 10 | 288 | 3,848 | 3.3 million |
| `device` of 32 MiB, cuts in a slow sync | 10 | 298 | 3,510 | 3.1 million |

All 69 scenarios were played three times on each kind, on three successive builds. Five of those 414 runs failed, each because a guest that
had been left behind on a killed host got no answer. Three were in the scenarios that lose etcd, which pass since a host settles an earlier
run's export after a recovery. Two were in `retire`. Both failures also showed with flash in memory.
