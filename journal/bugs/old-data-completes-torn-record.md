# Old data with the right checksum completed a torn record

## How it showed

A guest wrote a block that was mostly zeros, and both hosts were killed. One sector of that record on the owner's flash was then given other bytes with the same CRC, as a torn write
would have left it. After the start, the record passed, and the wrong bytes took the place of the mirror's right ones.

Who found it was not recorded.

## Cause

A write that power cuts short leaves some sectors as they were, and in a reused segment those were any guest's. CRC-32C is linear, so a guest can fill its disk with sectors that sum as zeros do.

## Fix

A header has a digest of 64 bits of its data (`log/src/digest.rs`). It is NH, with keys that follow from the record's disk, epoch, position, commit point and address. Whoever reads a segment
through, or the journal, checks it. Nothing else can meet a torn record, so reads and mirrors go on checking only the CRC.

| not chosen | why |
| --- | --- |
| a secret in the CRC | Two texts with one CRC have it whatever is put before them. |
| SHA-256, which needs no keys | It is several times slower, and each holder of a large write would compute it. |
| a random key in each record | Records are built where there is no randomness, and a mirror builds its own from a draft. |
| zeroing a segment before it is reused | It doubles the wear. |

## Test

`old_data_with_the_right_checksum_completes_no_torn_record_and_no_torn_frame`.

## Cost

Eight more bytes of a header are used. A record that has zeros there, as older ones do, is believed on its CRC.

The digest took 219 ns for 4 KiB and 1.9 µs for 32 KiB, at best of 30 runs on a busy machine, with the data in cache. The owner pays that for each record and fill, and a mirror for each record of a draft.
The keys need the position, so it is paid on the shard: a write of 128 KiB takes about 8 µs more there, where its four records took under 1 µs. The benchmark has not been run again.

The keys are no secret. A guest would need the victim's disk id, and would have to foresee all four other numbers of the very record that will be torn, and its place on flash, before that segment is reused.

## Attack

By reading only: a segment that is read through and a journal frame both check the digest, and so do the scrub and a lost summary, which use the same scan. No way round it was found.
