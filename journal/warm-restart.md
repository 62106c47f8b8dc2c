# The read cache outlives a clean restart

## The problem

Every start dropped all clean data. An upgrade restarts every daemon, and a host's share of the array is 625 reads a second, so each
host's guests then ran at a small part of their speed until the cache was warm again. The data was still on flash. What had gone was the
index, which alone knew which of it was current.

## What is kept, and where

| option | verdict |
| --- | --- |
| Rebuild the index from segments' summaries, as for the log. | Wrong. A write-through leaves no record, and a newer version's segment may have been reused before an older one's. |
| Write the index to a reserved part of the flash. | It needs up to 9 GB that is otherwise cache, and a new layout of the device. |
| Hand the index to the next daemon in memory. | It does not survive a reboot, which is what most maintenance is. |
| **Write the index out as fills that no index names.** | Built. It needs no new kind of record or of space, and an older release takes the pages for the junk that fills always were. |

Only the last was built. Segments of fills got summaries, so that a start can find them.

Dirty pieces are saved too. During a long stop a caretaker destages them, and the owner's own copies are then its cache. At the restore, a piece
that is still in the log is left to the index's load, and any other counts as clean.

Each page is true by itself. So a save that runs out of time, a page that was evicted and a page that is damaged all cost misses and
nothing else, and there is no step at which a crash needs handling.

## What ends the token

The first design cleared the token in each place that lets a guest write. But an older release keeps fields that it does not know, so a
downgrade and an upgrade would have left it in force over newer writes. Instead the token names its attachment and the last epoch, and is
void as soon as either differs. Keeping it is what takes an act: a caretaker moves it on to its own epoch, unless it has given up records.

Binding it to the attachment looked redundant, since a guest elsewhere needs an epoch. It is not: accepting a restored volume, or detaching a
disk that is at rest, opens none.

## Fills are trusted by lineage

A fill used to carry its epoch, and was trusted if that lay between the last takeover's and the present one. With a restart that continues a lineage
across a caretaker's epoch, that range can hold another lineage: the caretaker's own fills, numbered from the same start. Had the disk then
migrated to that host, a fill with the right number and range could have had older data. This was found by reading. A fill now carries its
lineage, and only an equal one is trusted.

## Restoring while serving

Putting the pages under the adopted log before the index counts as loaded would have needed no new state, but every read would wait for
as much as 3 TB of index. So the restore follows the load, and remembers the ranges that the new epoch has changed. A write-through leaves
a gap in the index, which only that memory tells from a gap that the pages may fill.

## Results

`tandem-lab bench clean-restart` is in [benchmarks.md](earlier-runs.md#cold-starts-and-clean-restarts). Neither the save nor the restore was timed with a full-size
index. One of 3 TB may not be saved whole in the 2.5 s that are allowed, and its restore will outlast the 250 ms for which reads wait.

## How it is tested

A quarter of the simulator's random runs stop a disk's host cleanly, for up to 12 s, and make one more move before it is back: older flash, rot, a
twin, a forced attach, a migration, a detach, or a lost registry. Those runs find the lack of `GuestEndsToken` by themselves, and the other three
rules have stories in `lab/sim/tests/rules/saved_cache.rs`. The first story for `SameToken` caught nothing, because a stale *fill* is refused by its lineage
as well. It takes a destaged record, which has no lineage. `owner-restarts-warm` plays the same on real processes.

## The saved cache in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

A takeover discards all clean data, because its flash may be an old copy. A clean shutdown saves the cache instead. It writes each index to
flash in *pages* that carry a random **token**, and the compare-and-swap that closes the epoch puts that token in the entry. The next start
uses only pages with the entry's token. The token ends with the attachment, with a recovery of etcd, and with any epoch in which a guest
can write. A caretaker's epoch passes it on.

The pages are read while the disk serves, and count only where the log and the new epoch have nothing. For the first 250 ms a read waits
for its page, and after that it misses. Saving stops after 2.5 s, and what has been saved by then is kept.
