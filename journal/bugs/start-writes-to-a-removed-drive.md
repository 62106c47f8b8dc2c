# A start wrote to a drive that had been removed

A reader found it. A start opens every path in `flash`, because another of the host's drives may be there by now. Opening claimed the drive and rewrote its superblocks, even if `host drive remove` had taken it out. No guest's data went there.

The drive's id is now read first, without a claim, and one that the operator removed is not opened unless `host drive add` asks for it.

`a_drive_that_was_removed_stays_out_of_every_later_set_erased_or_not` checks that the file is not modified. The cost is two more reads for each drive of a host that has removed one.
A host that has lost its state directory learns of the removal only from the drives, and so still opens it.
