# A trace that ships

## The problem

Every diagnosis of the tail ([tail.md](tail.md), [shards.md](shards.md)) used a scratch build that was then thrown away. An operator had
nothing: with slow flash on a mirror, or a forgotten write limit, the histograms said that writes were slow and not why.

## The options

They were compared on paper.

| question | chosen | rejected |
| --- | --- | --- |
| Where are a write's times kept? | The protocol emits *probes* as actions, and the daemon's tracer follows them. The protocol keeps one flag. | Times in the commit queue and in admission: every write would carry them, traced or not, and every change to the write path would have to keep them right. |
| What is kept of finished writes? | Sums in buckets by total time. The slowest 1% is the top buckets, memory does not grow, and shards add up. | A ring of raw events, as the scratch builds had. A polling thread makes a million turns a second, so a ring covers milliseconds, and the interesting write is the one that took longer. |
| How is "behind what" known? | Running totals of the thread's time, copied at a write's start and subtracted at its end. | The same ring. |
| How is the link told from the mirror? | Each acknowledgement says how long the mirror had the record. That needs no common clock, and no trace on the mirror. | Tracing both hosts and joining their stamps, which works only on one machine. |
| Who is charged while two copies are made at once? | The copy that made the record safe. The stages then add up to the total. | Showing both. The faster one would be noise that looks like a cause. |

## What it cannot see

- When a request entered its ring. The trace charges the whole turn before the look that found it, which is twice too much on average.
- What the mirror's thread was doing before it read the record. That counts as the link, so a mirror without a core looks like a slow network.
- The time that a sleeping thread takes to wake.

## The stages and the thread's times

The manual of 0.6.0 leaves these details out.

Each moment of a write belongs to one stage, so the stages add up to its total. A write's copies are made at the same time, and that time
goes to the copy that it needed last. So a fast mirror does not appear beside slow flash here.

| the write waited for | in JSON | which is | if it is long |
| --- | --- | --- | --- |
| the data thread's turn before | `turn_before` | the time since the thread last looked at its guests; the write arrived somewhere in it | See what the thread did meanwhile. |
| the front end's queue | `front_end` | waiting for the disk's earlier writes to leave room, and copying from the guest | The guest has more in flight than the disk works on. The cause is another stage. |
| a takeover | `takeover` | waiting for this host to own the disk | TandemDiskWaiting |
| the write limit | `write_limit` | the disk's `--write-limit` or `--bandwidth-limit` | Raise or remove it with `tandem disk set`. |
| space in the cache | `full_cache` | being slowed, because flash here or at a mirror, or index memory, is nearly full | TandemDiskThrottled |
| a mirror to be found | `no_mirror` | the short wait before a disk without mirrors writes through | TandemWritingThrough |
| a large write's data to reach the mirror | `draft` | waiting for the bulk thread, the link and the mirror, before it has a place in the log | Look at the link's rate and at both hosts' cores. |
| the disk's window | `window` | waiting for its turn, or for the disk's uncommitted records to commit | The cause is another stage. |
| this host's flash | `own_flash` | the queue for the device, and the write | Look at the device. |
| a mirror that did not answer | `late_mirror` | the time until the record was sent again, or to the standby | Trace the peer that is named, and look at its log. |
| the link to the mirror | `link` | the round trip less the mirror's own time: both hosts' send queues, the network, and the wait for a link thread and a data thread at each end | Look at the network, and at whether the peer's data threads have cores. |
| the mirror's flash | `mirror` | what the mirror reports, from reading the record to acknowledging it | Look at the device of the peer that is named. |
| the array journal | `journal` | a record that no mirror took in time | TandemWritingThrough |
| an earlier record of the disk | `earlier_record` | being safe, but behind a record that is not, since a disk's log commits in order | The cause is another stage, often of the large writes. |
| a write-through to the array | `write_through` | the array's latency, and the queue for it | TandemWritingThrough, unless that is the disk's policy. |
| the answer | `answer` | from the commit until the front end has told the guest | See what the thread did meanwhile. |

The second table says what the disk's data thread did during those same writes.

| the thread's time | in JSON | which is |
| --- | --- | --- |
| small requests | `small_requests` | its guests' small writes, other hosts' small records, and taking requests from guests |
| small reads | `small_reads` | looking up, verifying and answering its guests' small reads |
| large requests | `large_requests` | its guests' large reads and writes |
| peers' bulk | `peers_bulk` | other hosts' large records and drafts |
| background work | `background` | destage, repair, takeover and the scrub |
| polling, asleep | `polling`, `asleep` | nothing: the write waited for something else. `asleep` includes the time to wake. |
| descheduled | `descheduled` | time without a core in the middle of its work. Give it cores of its own (sizing.md). |

A trace needs the admin certificate. It cannot see a write that is still in an NBD socket behind others, or time inside the guest. It takes
about a megabyte for each data thread however long it runs, and nothing once it ends or is interrupted. Up to four can run on a host at once.
