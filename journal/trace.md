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
