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

## Overwritten flash in detail

This is how 0.6.0 behaves, in more detail than [formats.md](../docs/formats.md) needs.

Either superblock is enough. A flash file also has the extended attribute `user.tandem.flash`. If it loses both
superblocks, that and at least one intact record tell it from somebody else's data, and it joins as new flash with
whatever records still verify. If it has a record of release 0.2, it is refused and left as it is.

A *guard* is 4 KiB with the same bytes as a superblock. Whatever overwrites the flash from one end passes a superblock and then its guard before it reaches a record.
So flash that has lost both at either end joins as new flash too, and so does a file that was cut short. A guard that is damaged by itself is written again.

Formatting also writes a *mark*, which is `TDU1` and 508 zeros, at both ends of every segment. Whatever a host writes there later says whose the segment is. So a segment with zeros at both ends, or with nothing
but noise, has been overwritten, and a start treats it as unreadable. That stops a disk only if another copy is lost too. The segment gets its marks back once no takeover can depend on it.

Flash that 0.3.0 formatted has marks in only some segments, and so has flash that has just been given a new id. Its host marks the rest in the background, and then says so in the superblock.
Until then, a start takes zeros for an unused segment. 0.3.0 can open the flash before, during and after that.

The daemon also samples up to 1,024 evenly spread *stretches* of four segments. Flash with a stretch that has no magic at any of its eight ends was erased in its middle, and also joins as new flash.

Only flash that was overwritten with zeros joins as new flash. If such an end or stretch holds anything else, the drive may be somebody else's now, and a start writes nothing to it. The same goes for
flash with the signature of a partition table, a file system, a RAID member or the like (`crates/runtime/src/flash/foreign.rs`), or with any other format's header in its first 64 KiB, even if both superblocks are intact. The daemon then runs without flash.

A running daemon checks the ends and the stretches ten times a second, with four stretches each time, and sees that a flash file is still at its path. While a start would not find the flash under its id, it
does not count as a copy. If both ends have turned to zeros, the daemon writes the first guard again, and nothing else. Flash with that guard and zeros at both ends joins as new flash.

When a host learns its cluster's format, it raises its flash to that version before it stores anything in that format. From then on older releases refuse the flash, and the host
uses that format even if etcd has forgotten it. One raised copy is enough. While neither copy takes the write, the flash is not written to, and does not count as a copy.
The version falls only when a host that has no records leaves its cluster for another.
