# Turns at etcd

A host's routine progress went to etcd once a second, but whatever was at all pressing went at once and alone. So batching stopped just when a fleet was in trouble. A transaction costs etcd several times what a key in it does.
The goals are two routine writes a second from a host, and half a write for an opening. [architecture.md](../docs/architecture.md#what-a-host-asks-of-etcd) has the design.

## Results

The figures are writes of etcd's log, each from one run of real processes on a busy machine. Those of 0.5.0 are from an earlier measurement, with 50 or 100 disks a host.

| case | 0.5.0 | now | goal |
| --- | ---: | ---: | ---: |
| writing through, for each host and second | 8.0 | 1.7 | 2 |
| in debt on 256 MiB of flash, for each host and second | 14.7 | **8.7** | 2 |
| an opening, with 50 disks a host | 4.2 | **1.03** | 0.5 |
| an opening, with 100 disks a host | | **0.56** | 0.5 |
| a fail-over, for each disk | 9.6 | 1.8 | |

With etcd stopped for 90 ms of every 100 and held to one core, 600 disks served 23 s after their hosts' restart, and no lease lapsed. The small write's path is unchanged.

## Tries

| try | writes for an opening, with 50 disks a host |
| --- | ---: |
| Turns alone. | 1.75 |
| Turns, and one queue for all swaps that sends a write every 50 ms after the first six. | 1.41, 1.34 |
| The same at 100 ms, with a caretaker's drain in turns. **Chosen.** | 1.03 |

We expected one transaction in flight to be enough, since batches then grow as etcd slows. But a quick etcd answers each swap before the next disk has logged in to its volume. Hence the pace.

## Swaps that hold a guest

The pace first applied to every swap. With ten migrations to one host, 30 ms apart, the last four switch-overs then waited 23 to 94 ms for etcd, where one alone waits 3 ms.
A swap is now `Haste::HoldsGuest` if its disk is migrating, or has guests' requests that wait for it to open. It waits only for the write in flight, and ends a pause that has begun.
The same wave then took 2 to 8 ms a swap, in two runs of a debug build. A fail-over of busy disks may cost more writes than the table says, which has not been measured. A change of mirrors is still paced.

## What is in the way

**Openings.** The hosts of that test start a second apart, so the first ones take care of the others' disks, and many disks open twice. Each opening is then followed by a stamp, the dropping of holders and the note that the disk is idle.
Those take some ten turns however many disks there are. A slower pace would reach the goal, but an opening makes two swaps in a row, and so takes up to twice the pace while no guest waits.

**Debt.** We first had all freeing of space wait for a turn. Two tests of the throttle then failed: a heavy disk's rate fell by half from one second to the next, and a full host went on writing through.
So a disk that frees a thousandth of flash that is 70% full still goes at once. On 256 MiB nearly every sweep does. On 3 TB that is 3 GB, so by arithmetic a host would have to free 6 GB a second to make two such writes. That size was not measured.

## Turns in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

A disk's stamp, watermark and commit point go to etcd in its host's **turns**. Those are at least 0.6 s apart, and each is one transaction for up to 32 disks. Each disk's part is still a compare-and-swap of its own entry.
Progress skips the turn if a command, a migration or a filling journal waits for it, if it frees a thousandth of flash that is 70% full, or if it is the stamp of a write-through whose counter no peer has.
Apart from spare copies, holders free their log only below etcd's watermark, so a delay costs space and nothing else. An idle disk writes nothing, and its tasks sleep (`rounds.rs`).

A host has one transaction of swaps in flight, and the next takes whatever has queued, with routine progress last. Six go without delay. After that, as at a start or a fail-over, they are 100 ms apart unless they are full.
There is no pause before one with a swap for a disk that is migrating, or whose guest waits for it to open.

A host has at most eight other requests at etcd, and only one while answers are slow. It leaves a member that is silent, but stays with one that is only busy, because a new connection must begin all its watches again.
