# One fault and innocent guests

No single ordinary fault should hold a guest for a second if that guest has another way. Four did.

| fault | longest wait before | after | measured on |
| --- | ---: | ---: | --- |
| An OSD stalls for 26 s. A disk has nothing on it. | 6.95 s, and a client banned | 0.03 s, and no ban | real processes and Ceph |
| A sector of the owner's flash takes 4 s to fail. | 16.4 s | under 0.45 s | the simulator |
| The array stalls for 12 s, in debt. The wait is counted from its return. | 34.0 s | 0.4 s | real processes |
| etcd is away, in debt. | 2.7 s | 0.36 s | the simulator |

Each figure is one run. The real ones are of 0.5.0 and of a debug build, on a busy machine.

## A stalled OSD

Tandem gave a request up after 15 s, and Ceph marks an OSD down after 20 s. So Tandem banned a shared client just before Ceph would have healed.
Now only a fence has `array_deadline` on Ceph, and other commands have 16 minutes. librados repeats them by itself. The write keeps its range lock,
and a disk that moves with an unanswered write still bans its client. The cost is that a write-through which Ceph already has cannot turn to the log after 15 s.

## A slow sector

Each heartbeat notes the records that a drive has been reading for two heartbeats. Only their readers go round: to a holder, or to the array for clean data.
Timing each guest's read instead would be simpler, but would count its wait in the read window, and send an overloaded flash's hits to the array.
A read with no other copy goes on waiting for the flash, or a sector that is slow but sound could never be read.

## After a stall of the array

A write that was routed through waited for its permit even when the log had room again, and its disk had been charged for the whole stall.
Now it takes the log as soon as its disk would not be slowed there, and one permit costs at most twice the time after which work is overdue.

## etcd away, in debt

Nothing is freed without etcd, so between 85% and 90% every disk's pace fell to one write in 400 ms. A guest that wrote six times a second queued.
These are its longest waits with ten heavy neighbours, 128 MiB of flash and an array of 300 operations a second:

| while swaps go unanswered | longest wait |
| --- | ---: |
| as before | 2.67 s |
| Every write that is slowed goes through to the array. | 2.34 s |
| Disks beyond their fair share write through, and the others are not slowed. | 1.13 s |
| The same, and from 90% the others go ahead of destage, which frees nothing. This was kept. | 0.36 s |

The first guess was that the array would be idle. It was not: sixteen sweeps had half of it, and a write-through costs two operations.
A host learns of the outage from its first unanswered swap, which takes a few seconds. Flash of 32 MiB filled sooner than that. A disk with a checkpoint is still slowed, since only etcd can break that.

## Other faults

These are a light guest's longest writes in the simulator, with three hosts of 64 MiB, during 30 s of the fault.

| fault | calm | in debt |
| --- | ---: | ---: |
| a mirror's host dies | 0.1 ms | 0.1 ms |
| the owner's flash hangs | 0.6 ms | 0.6 ms |
| a mirror's flash hangs | 0.6 ms | 0.6 ms |

A stall of the array that lasts until the flash is full still holds every writer until it ends.
