# A restart forgot a record that could not be read

## How it showed

After a power cut the owner's flash was gone, and the mirror could not read one sector of the newest record. The disk rightly said `lost`.
Another disk then wrote to the mirror's flash, and the mirror restarted. The disk opened by itself, and served old data.

Found by the review of eb67427.

## Cause

The doubt is only in memory, and each start learns it afresh from the bad sector. But nothing kept that segment. With no record that was
still needed, it went to the quarantine when its turn for reuse came, and the quarantine's test overwrote it, which mends a sector.

## Fix

`Rule::KeepUnreadSegments`: a segment that made a start doubt is not written to while any write set names an earlier run of the host, in
the registry or in the ledger. Only such a write set makes a takeover ask what the earlier run had. These segments all pass through the
quarantine, so that is where they wait.

Holding the segment for its own disk, as if it had a needed record, was tried first. That misses a segment with both ends unreadable, which
belongs to no known disk. One rule for the whole host covers both.

## Test

`a_restart_forgets_a_record_that_cannot_be_read`, and the tests in `lab/sim/tests/rules/damaged_flash.rs`, which have three kinds of damage
on one to three shards. They also check that the segment is mended once the loss has been accepted.

## Cost

A segment with such a bad sector stays out of use, and unmended, for as long as any of the host's disks waits for a takeover or a new write set.

## Attack

With the segment whose two ends are unreadable no longer kept, `a_disk_stays_lost_after_a_restart_whichever_sectors_hide_its_last_write` fails, so it holds that case too.
By reading, a disk that stays stopped or lost keeps such segments out of use for as long, and no others.
