# Flash that is damaged in places

[failed-flash.md](failed-flash.md) gave a device a state of its own. It left three questions about a device that mostly works: whose a
damaged segment is, when scattered damage should count against the device, and what becomes of a segment that has failed.

## Whose segment is it?

A segment had no header. A start took its first intact record for its owner's. Two runs on real processes showed what that costs.

- A guest wrote blocks that looked like records of a made-up disk. After one bit rotted in the segment's first header, the host took
  the imitation for the first record, overlooked the real ones, and kept the segment for ever.
- Two hosts each had one unreadable sector, at the start of a segment that had never been used. Nothing could say that it had not been,
  so after a power cut all four disks that they shared said `lost`.

| option | stops the imitation | clears a harmless bad sector | verdict |
| --- | --- | --- | --- |
| Key the header's checksum with a secret of the cluster. | yes | no | Every parser of records would need the key. |
| Believe only disks that the ledger knows. | while the ledger is intact | no | The ledger is on the same damaged flash. |
| Ignore a bad sector whose neighbours are zeros or destaged. | no | yes | Unsound: a trim is one sector long, and may be a segment's only record. |
| A header sector at the start of the segment. | yes | not a bad page | One bad page of 4 KiB takes the header and the first record together. |
| **A label in the last sector, written when the segment opens.** | yes | yes | Chosen. |

The label is a summary that lists nothing, so the format gained no new structure. It is the segment's first write, sent together with the
first record, and writes in a segment already count only in order. It costs one sector for each segment, which holds about 900 writes of
4 KiB on a large device. Its effect on latency was not measured.

A start now asks only the two ends, where a guest's data never lies. It doubts only the disk that they name, and only if the unreadable
sector is where that disk's next record could be. If neither end can be believed, the segment's records are given up for repair to replace,
and if an end was unreadable, every disk is in doubt as before. A guest that knew its disk's id could still imitate that disk's records. The
id is 64 random bits, and no guest is told it.

While there we found that the first header was read without its checksum. One bit could turn it into a fill's, which hid the segment too.

## When does scattered damage count?

A device was judged by samples: 4 bad in 8 sectors, or in 16 first headers. With one part in 128 unreadable, as when a die fails, no sample
showed that. The scrub kept finding damage at 16 MiB/s, the rest went on counting, and losing the owner at `underprotected_bytes` 0 lost data.

| option | verdict |
| --- | --- |
| Any damage makes the device suspect. | One bad sector would start a repair of the whole host. |
| Several findings fail the device until it is replaced. | A burst of rot that is over would cost a good device. |
| Several findings make it suspect until its records have been verified. | Not enough: repair then writes to dead places that were free, and counts them. |
| **The same, until all of the device has been read, and bad segments are set aside.** | Chosen. |

"Several" is four segments in ten minutes, which is a guess. The survey runs at the repair's rate, so 3 TB takes at least 100 minutes by
arithmetic, and by then the owners have usually made other copies. In the run above, with 800 MiB dirty, the owner now had a third copy
within 15 s, and losing it lost nothing. Until the fourth finding the damaged device still counts.

The slow scrub could also finish after a read had found newer damage in the same segment, and put the old picture back. The scrub now
only looks, and one pass at a time changes a segment's holes.

## What becomes of a failed segment?

It was the first to be reused, so one unwritable sector failed the device each time that it was trusted again.

| option | verdict |
| --- | --- |
| Put it last in line. | The device still fails once in every cycle of the flash. |
| Never use it again. | An outage fails every open segment, so each would shrink the flash. |
| **Write it and read it back before its next use, and wait twice as long after each failure.** | Chosen. It also lets the drive remap a sector that it cannot read. |

In 45 s of writes over one unwritable sector, the device now fails once, for about a second. The list of bad segments is not kept on
flash. After a restart they are found again, at the price of one more failure or survey.

A review found that the write which ends a probation did not doubt its segment. If the next free segment was unwritable too, every later
probe tried that one, and the device never counted again. A failed probe now doubts its segment like any other write. The price is that an
outage of all writes sets one segment aside for each probation, and those are tested at five a second afterwards. Neighbouring bad
segments can still fail the device once each, with a probation that doubles.

## Two back ends

A file without direct I/O went through the page cache, which writes whole pages and so rewrote acknowledged records. Padding records to
pages would have mended it only on some file systems, so the mode is deleted, and such a file is refused.

The threads that stand in for io_uring did not share the count of failed syncs. We kept them, because containers often forbid io_uring,
and they now use the rings' code for it. Either way, a sync can succeed in the moment between another's failure and its being counted.
The failure makes the device suspect, and its newest segments are verified when it is trusted again.
