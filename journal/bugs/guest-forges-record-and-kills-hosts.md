# A guest's data was taken for a record

## How it showed

A guest read its disk's id from the old journal in a larger copy of its volume, and wrote data that imitated a record with a commit point of 2^64 - 1. Its segments
were destaged and reused. The next start read through an open segment, found the imitation past the last record, and every takeover aborted. With other numbers
the imitation would have replaced acknowledged records of any disk whose id the guest knew. A frame for the journal's next lap could be forged in the same way.

Found by the review of eb67427.

## Cause

A start looks for a header in every sector of an open segment, to find the records behind a damaged one. Only the disk's id told a header from data, and it is no secret.

## Fix

Every magic starts with `TD`, and now no sector of stored data does. A record stores such a sector with zeros in those two bytes, and has a bit for it in its
header (`log/src/escape.rs`). That happens once, where the record is built, so it is still the same bytes on flash, on the wire and in the journal. A summary
that is longer than a sector has its magic in each, so old data cannot stand in for a part of one that was torn. A label is one sector, where no data ever lies.

Besides, a header or a summary whose commit point no log can reach is not one.

| not chosen | why |
| --- | --- |
| a secret for each use of a segment, in each header's checksum | Each holder would rewrite each header, and check it on the way out. The secret would die with the label's sector, and the journal would need another. |
| a secret for each disk | A start reads flash before it has any entry, and `disk add --recover` has only the volume. |
| following records from the segment's start only | It cannot pass a damaged header, and the sector after the last record is old data. |

## Test

The tests in `log/src/escape.rs` and `a_guests_data_is_no_part_of_a_summary_even_with_the_right_checksum`. `lab/e2e/tests/write_back.rs` restarts hosts on segments
that a guest has filled with perfect imitations.

## Cost

The format changes: eight more bytes of a header are used, and a long summary is 0.8% longer. A write looks at two bytes of each sector. Data that has the mark, as one random sector in
65,536 does, is copied once more when it is read, and a large write with it is copied and checksummed on its shard instead of the bulk thread.

| nanoseconds, best of 30 runs on a busy machine, with the data in cache | before | now | now, with every sector marked |
| --- | ---: | ---: | ---: |
| building a record of 4 KiB | 311 | 268 | 269 |
| taking its data | 33 | 32 | 201 |
| a draft of 128 KiB, on the bulk thread | 4,757 | 6,130 | 3,215 |
| its four records, on the shard | 747 | 774 | 5,691 |

The same code varied by a tenth between runs.

Escaping left [a torn record that old data completes](old-data-completes-torn-record.md), which has a fix of its own.

## Attack

On real processes, four writers sent 512 bytes to 1 MiB, aligned and not, in which every sector, some, only the last or none had the mark, or was a true header from flash. Every byte was compared after
fills, a takeover with remote reads, a repair under load, both kinds of checkpoint, a warm migration, a drain, a restart with a saved cache, bridging through the journal and a takeover from it, and a restart of
all hosts. `inspect` passed each flash. That ran with flash sectors of 512 and of 4,096 bytes, and from dirty flash that the build before the escaping had written. Nothing was wrong.

No guest of a fault test had the mark, though. Now a quarter of the simulator's writes have it in every sector, and a quarter in every third, as does what a volume starts with.
