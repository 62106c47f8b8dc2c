# Going round a part that is slow

## The problem

Only a slow mirror was hedged against. A drive of 20 ms in the owner made every request take 20 ms, and one that hung held guests for 1.4 s. Reads waited 15 s or more for a holder on a bad link, although a healthy one had the data.
A link that dropped large packets was not named. An owner that had lost its peers could not read its migrated disks, and one that had lost the array too needed `--force`.

## The owner's own drive

| option | verdict |
| --- | --- |
| Call a slow drive failed. | Not built. Every disk would repair all of its log, and overload would be taken for failure. |
| A flag for slow flash that the write path obeys. | Not needed. A record could already commit on any `copies` members, and a takeover already allows for that. |
| **Hedge whichever copy is late, and keep as many members active as the last record needed.** | Built. It has no state of its own, and ends with the first record that the drive takes in time. |

Reads need a verdict, since a timer on every direct read would cost every hit. The probe that each heartbeat makes is timed instead. A slow read is then raced against a holder, and not given up.
Cached data that has left the log has no second copy, and still waits for a slow drive. The array would answer in 4 ms, but a host's share of it is 625 reads a second. It is used only once a probe has been out for 200 ms.

Destage at first never went round. With a drive of 20 or 300 ms at the guest's own host, the audit's longest wait was then 42 s, and it was 4.6 s in the one round since. A wait of 41 s while *another* host's drive was slow remained. That turned out to be [the audit's own](audits.md).

## A holder

The time limit of calls already remembered each peer's slowest recent reply. Holders are now ranked by that, and the second is asked once the first has taken as long as the second may. A fixed delay was not tried: on a flooded link it would send every read twice.
With the source's link at 10 Mbit/s, the longest of 32 reads of 1 MiB took 0.3 s, as in the control. `status` does not name a holder that is being avoided.

## Links

If the array journal committed the last record before the mirrors did, the next goes there with its hedge, and not after 100 ms. With large packets dropped, writes then took 11 ms at the median and 127 ms at p99, and `status` named the link.
The 11 ms are two round trips to the array, since no mirror can be reached. Pings of full size would have needed a new message.

TCP now repeats a lost packet at even intervals, where it doubled them. That was not measured by itself. In one round of the audit, the longest wait of a host that lost packets was 3.7 s.

## An owner that is cut off from its log

It closes its epoch and withdraws its claim. A closed entry with no taker is enough to call for a caretaker, so nothing new is stored.

The first try drained the disk, and then left it worse off than before. The caretaker had taken a mirror, so the owner could take the disk back only after hearing from one of the two, which it could not. A caretaker whose disk's host is alive now takes no mirrors.

All of the guest's requests wait for that drain, even those that would have written through. So it begins only once a read has waited for 4 s. On real processes, a read was answered after about 50 s, with a log that takes 40 s to drain. Before, it waited until the network was back.
Having the caretaker destage the wanted blocks first would be far better for a long log, and was not built.

An owner that has lost the array too keeps its claim, and only says that it is isolated. If it made way, a guest whose array came back would wait for a drain of hours.

## The goals, at peak

These are three runs of `tandem-lab bench-goals --faults -- --no-drain --duration 3500ms`, on a virtual machine with 32 cores that ran nothing else. Its hypervisor held cores back for over 10 s in all during those
with an asterisk. They are from before the changes in [small-write.md](small-write.md).

| fault | figure | runs | limit |
| --- | --- | --- | ---: |
| a mirror dies | the longest small write, ms | 3.9, 2.8, 0.9 | 10 |
| it pauses | the same | 2.4, 3.7, 37\* | 10 |
| its drive takes 20 ms | the same | 0.7, 0.9, 0.9 | 10 |
| the same, and the other hosts are nearly full | the same | **2,638, 2,263, 2,535\*** | 10 |
| the owner's drive takes 20 ms | small writes' p99 from 2 s on, µs | 432, 258, 8,452\* | 1,000 |
| | hits' p99, µs | 495, 344, 6,328\* | 1,000 |
| | the longest request, ms | 20, 20, 203\* | 1,000 |
| it hangs | small writes' p99, µs | 308, 314, 248 | 1,000 |
| | hits' p99, µs | 402, 424, 321 | 1,000 |
| | the longest request, ms | 354, 242, 317 | 1,000 |
| a holder's link is slow | small writes' p99, µs | 342, 240, 397 | 1,000 |
| | hits' p99, µs | 5,176, 306, 557 | 1,000 |
| | the longest request, ms | 30, 6, 26 | 1,000 |
| the array restarts, three times slower | the longest request, ms | 186, 204, 174 | 1,000 |
| a host dies with 21 dirty disks | served after, s | 1.19, 1.18 | 2 |
| | the same with `--force` | 0.295, 0.264 | 0.3 |
| | survivors' p99 during the repair, µs | **770, 552** | 400 |
| ten disks migrate | the longest small write, ms | **56, 51, 48** | 25 |
| a power cut | served after, s | 0.43, 0.38, 0.43 | 5 |

The fail-overs have two runs, because our own time limit cut the third short. The hung drive's scenario had not been able to start beside polled drives, and was mended.

The slow mirror first ran with flash that was sized for four hosts. Going round the fourth filled the other three, and a trace showed disks writing to the slow one, at 32 writes in 20 ms. That is less than the busiest disks ask
for, so they fell behind. The scenario now has twice the flash, as the one with a slow owner always had, and both results are above.

On a busy machine one host's p99 was 29 ms even with room. From reading the code, a stall of 20 ms lets the slow mirror win a hedge. Its answers then raise the delay before the next hedge above its own time, and the disk
stays there until an exchange at random, 1.6 s later on average. That is not mended.

The survivors run `mixed`, whose p99 was 550 to 760 µs on the same machine with no fault at all.

A migration's switch-over waits for a swap in etcd and then for four commands, one after another, at an array that destage keeps saturated: the fence, two reads of the superblock, and its write. Using the first read
for both would save about 4 ms of the 50. The rest is what [keeps a restored etcd from starting a second history](bugs/unfenced-handover-forks-history.md), so nothing was changed.

## Before and after

These are from debug builds at 500 writes a second, on four shared cores of a machine with a load average over 100, where a p99 under 4 ms
cannot be seen. The two builds took turns, three times each. Times are in ms.

| | before | now |
| --- | --- | --- |
| the owner's drive takes 20 ms: small writes' p99 | 24, 25, 28 | 4.2, 6.2, 3.9 |
| the same: hits' p99 | 24, 24, 26 | 3.7, 24, 24 |
| it hangs: the longest request | 1,351, 1,366, 1,351 | 306, 372, 343 |
| the same: small writes' p99, from 2 s on | 4.4, 12, 7.6 | 26, 5.2, 5.1 |
| a holder's link is slow: the longest request | 160, 161, 159 | 19, 32, 34 |
| the same: hits' p99 | 133, 99, 44 | 5.8, 30, 32 |

Hits miss the goal of 1 ms in both cases. Cached data that only the slow part has is the likely reason: it waits for the drive, or for 20 ms and then for the array.

## Attack

Ten of the audit's scenarios ran once each on these changes, `slow-drives`, `slow-links`, `alone` and `bad-lun` among them. So did four rounds of the new `cut-off-owners`, in which five owners left their disks to a holder
amid other outages, and isolated hosts were failed over without `--force`. None broke a promise. With only its own host cut off, a guest's longest wait was 15 s. No test held a write-through up on its way so that it landed late.

## The thresholds

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

| what is slow | what the owner does | where |
| --- | --- | --- |
| its own flash, for writes | A late record goes to the standby too, and commits on the mirror and the standby. Both get every record until the owner's flash is in time again. A disk without a standby waits for its flash. | `write/commit_queue.rs` |
| its own flash, for reads | Each heartbeat times one read. After three that take `slow_flash` or more, or one that is still out after 200 ms, reads also ask a holder. Only in the second case do they go to the array, and does destage read from holders too. | `holder/responsiveness.rs`, `owner/reader/detour.rs` |
| a holder that it reads from | It asks the holder with the quickest recent replies first. It asks the next one too after three times that one's slowest recent reply, and at least 1 ms for a small read. | `owner/reader/detour.rs` |
| the way to all of its mirrors, as when large packets are dropped | The first late record goes to the array journal after 100 ms. Later ones go there with their hedge, until the mirrors are quicker or the journal starts to fill. | `owner/log/write/late.rs` |
| every holder of its dirty data is cut off from it | After reads have waited for 4 s, it closes its epoch, and a holder drains the disk as caretaker. It stays if no holder could reach the whole log. If the log is on several, it asks them through etcd whether they reach one another. Otherwise all of the guest's requests wait until that ends, or until a holder answers again. | `disk/stranded.rs` |
| it reaches neither the array nor any peer | `status` reports `host-isolated`, and `host failover` needs no `--force`. | `owner/isolation.rs` |
