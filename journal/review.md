# An adversarial reading of the protocol

The log and protocol crates were read line by line against the promises, and then the flash, event loop, peer link,
test array, registry and operations code against the boundary's contracts. The iSCSI client and the front ends were not
read. The aim was what random simulation misses: long quiet runs, slow links, and faults that it does not draw.

The reading found no lost write and no stale read. It did miss one that a fault test found at the same time (a stale
owner's retried swap closed its successor's epoch). What it found were waits without end, and waste.

## Found and fixed

| what happened | fix | test |
| --- | --- | --- |
| Each read left a waker on its disk's signal, and searched all earlier ones. A guest that only read made memory and the time for a read grow without bound. | A wait leaves the signal when it is given up. | `task/signal.rs` |
| Repair threw away a chunk whose turn came after the round's end. With many disks or a low rate, that was every chunk. | The deadline is checked before the read. | `scarcity.rs` |
| A volume that was offline collected all of its host's array permits, so no other disk drained. | Permits go back when the connection breaks. | `scarcity.rs` |
| A host cut off from etcd alone lost its disks to a neighbour that was not its partner, and so never heard from it. | The neighbour pings it. | `scarcity.rs` |
| A deep queue of reads over a slow link timed out as a whole, was asked again, and never finished. | A window of 1 MiB for calls to each peer. | `scarcity.rs` |
| On a saturated link every record was hedged, and then resent ten times a second. | Both delays follow the round trip. | `scarcity.rs` |
| `underprotected_bytes` was 0 for 400 ms after a mirror froze. | A roll call comes before each report. | `repair.rs` |
| A flash file that lost both superblocks needed an operator. | A label outside its contents. | `flash/tests.rs` |
| A read could wait for ever if its lease's grantor was dismissed between two polls. | Dismissal wakes the lease task. | none: by reading |
| A source noted changes without bound for a destination that had died. | It stops after 10 s of silence. | none: by reading |

Simulated goodput of writes, with a round trip of 3 ms:

| link | disks x depth x size | before | after |
| --- | --- | --- | --- |
| 40 MB/s | 1 x 32 x 4 KiB | 30 MB/s | 30 MB/s |
| 40 MB/s | 8 x 32 x 4 KiB | 17.7 MB/s | 34.8 MB/s |
| 5 MB/s | 4 x 32 x 4 KiB | 0.7 MB/s | 4.1 MB/s |
| 40 MB/s | 20 x 64 x 16 KiB | 12 MB/s | 12 MB/s |

## Found and left

- The last row. When half a second of writes hits a link at once, resends begin before the round trip has been learned,
  and keep the queue long. Writes still commit, through the journal. Resending only once a later message has been
  acknowledged, as TCP's RACK does, should cure it.
- An inventory is one message, so a holder with about 300,000 separate runs of one disk's log could not send it.
- A block device takes no label. One that loses both superblocks must be zeroed by hand.
- After `drain` an epoch is still open. If the flash of two members of its write set is then destroyed, the takeover
  cannot know that nothing was written since, and wants `--accept-loss`. `detach` closes the epoch.

## Suspected and ruled out

- *A dead connection's write lands after a newer one.* The owner does let writes pass each other, but the front ends
  hold a new connection's writes until the dead one's are answered.
- *A stale summary in a reused segment.* It is believed only if it starts with the segment's first record.
- *Old fills come back after a segment's damage is mapped.* They do, but their epoch is outside the lineage.
- *A journal frame in flight at a handover.* It lands before the destination's fence or never, and holds true records.
- *Destage and write-through deadlock.* Both take the range lock before the permit.
- *Two passes of a sweep overlap.* A pass waits for all its writes, and a failure is fenced before the next.
- *An index entry is dropped under a slow fill.* Entries under any lock are left alone.
- *A holder obeys from a stale entry.* It may, but then it has not been sealed, and a takeover counts it as silent.
- *Rot on one host.* On real processes with 16 MiB dirty, every byte read back right after each of: a byte changed in every
  4 KiB of the running owner's flash, or of a stopped mirror's; one in every 64 KiB, or random bytes throughout, while
  the owner was stopped; and a truncation to nothing under the running owner.
- *32 MiB of flash, 20 disks and an array of 20 IOPS.* In 8 simulated seconds, writes settled at the rate of the array.
