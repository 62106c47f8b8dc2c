# Freeing spare copies

Repair replaces the copies of a host that is away, and until 0.5.0 only the watermark freed the old ones. One round of maintenance in debt multiplied the needed flash by 1.4 to 1.5.
[architecture.md](../docs/architecture.md#freeing-spare-copies) has the design.

## Results

Six real hosts with 256 MiB of flash each had 309 MiB dirty, and destage was held back. Each in turn lost its disks by migration, was evacuated, was killed and came back. The needed flash ended at 0.99 times
what it had been, the fullest host went from 63% to 61%, and all twelve disks were in write-back at the end. That is one run of a debug build on a busy machine. Some 7% of the data drained meanwhile.

In the simulated `maintenance` storm on 12 hosts, a record had 2.23 copies after the first rack, and 2.30 after the tenth. **The flash still fills there, to 95%, and disks write through from the eighth rack on.**
Spare copies are no longer the cause. The guests outrun the array throughout, and dirty data grew from 433 to 546 GB a host. A scaled host also has only 441 segments and a role in 100 to 250 disks, each of which may keep two
partly filled. We did not measure those apart.
On 6 hosts, the copies of a record had grown 1.27 times half a second after the last host's return, **which misses the goal of 1.2.** The storm reports that figure, and does not judge it.

## Why the storm still filled

We played the storm on 12 hosts at a scale four times as fine, with the same ratio of sizes to rates, and each scale again with the same guests and no maintenance. Each figure is the fullest host, from one seed unless there is a range.

| sizes ÷, rates ÷ | a round at full size | with maintenance | without, in that time |
| --- | ---: | ---: | ---: |
| 100,000 and 200 | 58 hours | 91% to 95%, and 97% to 100% on a later build | 74% |
| 25,000 and 50 | 19 hours | 72% | 68% |
| the same, with 750 GB dirty | 23 hours | 79% | |

So most of it is the scale. An opening costs as many array operations as at full size, out of a budget of three a second for a host, and each disk's open segment is 0.2% of the flash.
The peaks come when a host is cut off in a fleet that is 90% full: all of its partners gain six or seven points within a second. We suspected the new [turns at etcd](turns-at-etcd.md) of the later build's higher peaks, but with
pressing progress sent at once the peak was 97.4%, against 97.2%. The cause of that rise was not found. At the finer scale the two builds are within a point of each other.

One thing is not explained. At the finer scale, dirty data stays near 385 GB a host through maintenance, and falls to 200 GB without it. [marks-of-space.md](marks-of-space.md) traces that, and has the figures of later builds.

On 48 hosts the storm now goes round, with every promise held. Its fullest host reached 95% on the earlier build, and 100% on the later. `make release-storm` plays that, and holds the finer run below 80%.

## Options

- **One request, which names ranges.** Space comes back by whole segments, so the owner would stop counting records that the holder then keeps, and could not free their other copies. With an offer first, it stops counting exactly what goes.
- **Numbered requests, each repeated until it is answered.** The owner would have to remember an open request for each holder, and take no inventory or copy from it meanwhile. A repeat could also free a copy that a failure has made precious since.
  An offer that lapses needs none of that, and its random number also tells the holder's runs apart.
- **Raising the holder's count of damage,** which already voids what it has said. Every owner would then ask it for a new inventory at each release.
- **Freeing at any fullness.** A host that keeps coming and going would be repaired each time. So a fleet that begins well under 55% full still grows to that.

## Wrong guesses

**We meant to store nothing,** and let a restart find released segments again. But a start believes a summary if the segment's first record fits it. If the power fails while a released segment gets its first new writes, both may survive around records that have
been overwritten. Below the watermark that never mattered. Above it, the owner counts a copy that is not there, and does not repair the loss of another. Hence `MarkReleased`, which costs two writes of a sector for each segment.

**We expected spare copies to explain the storm's `LedgerFull` on 48 hosts.** It failed with them freed too, in the ninth rack. Next we suspected a start, which follows every disk that it finds an old segment of.
The refused records showed the cause. Once most hosts are past 80%, one that is back from maintenance is the only one with room, and the 500 disks of its 24 partners all make it their mirror. Its ledger had 461 records, and refused the next migration to it.
The storm's ledger is a 32nd of that of a real host with 3 TB, so real hosts would need some 600 disks each to meet this.

Disks that the operator brings to a host now have a reserve in its ledger, while they take under a quarter of its room. It comes out of the room for records to grow, so a host can mirror as many disks as before.
The rush to the emptiest host remains.

## A seed that failed

Seed 920356091 failed the check of releases, and the check was wrong. A holder gave up a segment for which it had offered one record. The segment's bytes also had the record before that, which was in none of the segment's runs. The holder had it in another segment, and its owner went on counting it there. How the first bytes came to be left was not traced.
The check looked for keepers only among the other hosts. It now reads the releasing host's flash as well, on which released records do not count.
