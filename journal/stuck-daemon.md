# A daemon that is stuck, or has no flash to start on

## A stuck thread

In 0.2.0 the control thread renewed the lease whatever the data thread did. A host whose data thread had stopped stayed
live, so no caretaker took its disks, and nothing restarted it.

| option | why not, or why |
| --- | --- |
| Watch whether requests complete | A slow array or a hung device would look the same, and a restart mends neither. |
| A counter that each turn of the loop raises | A loop that sleeps raises nothing, and every data thread would have to be known to the watcher. |
| **A probe that passes through each data thread** | Chosen. It wakes a sleeping loop, and costs four messages a second. |

The watchdog counts its own ticks of 250 ms, and not the time. A pause of the whole process is then one tick. After 8 ticks
without an answer the lease is left to lapse, and after 40 the daemon sends `WATCHDOG=trigger`. If the thread answers
after all, the lease is taken again.

Leaving the decision to `WatchdogSec` alone would be simpler, but systemd cannot tell a stuck daemon from one that got
`SIGSTOP`. So `WatchdogSec` is five minutes, and only covers the control thread itself. A daemon that is stopped by a signal
for longer than that is restarted. The tests stand in for systemd with a socket, and freeze one thread with `ptrace`.

## Starting without flash

A daemon whose device was dead could not start, although its guests' data was all on peers and the array. It now starts as
a host whose flash has failed, under a random flash id, so that nobody takes it for the intact holder of anything. That id
is not added to the host's record of flashes, and the real flash counts again at the next start that can open it.

The difficulty is to tell a failed device from a mistake, which must still be refused.

- Only a listed set of errors counts as a failure (`EIO`, `ENXIO` and the like). `EACCES` and `EROFS` are far more often a
  wrong unit or udev rule.
- A path under `/dev` that does not exist is an absent device, and may also be a typing error. The host says so in `status`.
  0.2.0 created a file there, in memory, if it was allowed to.
- A daemon that is killed while its device hangs can leave the device claimed. So "in use" is believed only if the device
  answers a read.
- Opening runs on a thread of its own. Formatting takes minutes, so the deadline of 15 s applies to each step, and not to
  the whole. A thread that wakes after its deadline stops at its next step.

Measured once each, on a local cluster whose flash was a FUSE file, from the start to a read and a write:

| the flash | seconds |
| --- | --- |
| returns `EIO` | 0.6 |
| hangs | 15.2 |
| hangs, and is still claimed by the killed daemon | 18.2 |
