# A failed write is read by the next owner, and later is gone

## How it showed

A write-through kept failing on tgt over a loop device, and its host was killed. The next owner's guest read that write, which had never been acknowledged. Once the target had dropped its cache, the guest read the data from before it.

Found by a tester of [the fix for a target's errors](neighbour-takes-writes-error.md#attack).

## Cause

Linux keeps a page that it has failed to write, and reports that once, which was to the dead host. The next owner's flush succeeds, and it cannot know which blocks were being written through.

## Fix

`Rule::LogFailedWrite`: a write-through that meets a bad sector is logged, whatever its disk's policy. The next owner then has it as dirty data, and writes it until that works. A disk with the `write-through` policy still
acknowledges it only from the volume. So a guest that hangs on a bad sector, and is then restarted elsewhere, sees one value.

That left a host that dies between the drive's failure and the commit of that record, or whose journal has no room for it. The same goes for zeros that are written through. To close that, the next owner must learn of a write before it is sent, or write back all that it reads:
the target answers it just as if the write had worked.

| option | outcome |
| --- | --- |
| Log every write-through before it is sent | **Built, and undone.** Each write then takes three round trips to the array, and needs room in the journal. Of 43 stories about a failing array and scarce room, 5 failed, among them the one in which a disk without a mirror must go on writing. Hosts write through exactly when they have nowhere to log, so this trades a rare wrong read for common hangs. Logging only the range would need the same room. |
| Note the range of each write-through in the fence's sector first, and have the next login write those ranges back | **Built, and not kept.** It needs no room, and the script below then reads the same data twice. But where the sector stayed bad, the login failed and the whole disk stayed closed. Zeros were not covered, since writing back a large trim would allocate it. A write-through took 5.9 ms instead of 3.6, on tgt over a drive that takes 2 ms. It also changes the fence's format, and rewrites the one sector that a disk cannot open without at every write-through. A complete version would have to carry the ranges that it cannot write from owner to owner, and fail their reads. That was not built. |
| Write back whatever is read after a takeover | Not built. Nothing says how long the target keeps the page, so every miss would be a write for ever, and would allocate space. |
| Have the target drop its cache | **Tried on tgt.** Reads with FUA, with DPO and with both showed the failed write, and VERIFY confirmed it. So it stayed after a new login, SYNCHRONIZE CACHE, PRE-FETCH, START STOP UNIT and LOGICAL UNIT RESET. The page is the kernel's, beneath the target. |

### The complete fix

`Rule::ListBeforeWritingThrough` is the second option made whole. The ranges are listed in the counter's sector, which a disk can open without, and which is written after each batch anyway.
The next owner reads each range and writes the same bytes back, or logs them if that fails.

| choice | instead of | why |
| --- | --- | --- |
| Only reads of a listed range wait, and the rest is rewritten in the background | rewriting before the disk serves | A listed trim can be 1 GiB, and a bad sector with no room to log it would keep the disk closed. A range stays listed until it is done, so it passes from owner to owner. |
| A trim's range is read too, and zeros go back as a trim | repeating the trim | The list can be stale, if the array refused its next write. Writing back what is there is harmless even then. |
| Every LUN | only one that reports a write cache | LIO's file back end reports none when it writes synchronously, and still reads through the page cache. The cost is a round trip on arrays that do not need it. |

It needs format 2, and a counter's sector that can be written and read.

## Test

`a_failed_write_is_read_and_then_gone` and `a_write_that_failed_unheard_is_read_and_then_gone` in `lab/sim/tests/rules`, and the other stories in `unfinished_writes.rs` there.
A script on tgt over a loop device killed the host while the drive still had the write. With 0.3.0 the next guest read the new data and then the old. With the fix it read the same data twice, and the script is deleted.

## Cost

A write-through on a LUN takes three round trips, and a disk has at most 32 at the array. Writes that begin together share the first.

After a medium error, a write on a `write-through` disk also needs the journal. If its host dies, that write stays dirty, and the disk cannot be drained until the sector can be written.

## Attack

On tgt, the script's first steps read the same data twice, and its present ones show what is left. The logged write made destage wait for its lock, which [stopped writes beside it](stuck-write-through-stops-destage.md).
That is fixed.
