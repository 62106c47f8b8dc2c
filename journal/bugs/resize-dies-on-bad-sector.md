# After a resize over a harmless bad sector, the disk never opened again

## How it showed

A LUN had one unwritable sector in the unused part of its journal, where it did no harm. `disk resize` switched to the new size, and the disk then opened on no host. No flag helped, and its dirty data
could never reach the array.

Found by the review of eb67427.

## Cause

The takeover after a resize zeroes the old journal before anything else, and it tried a medium error for ever.

## Fix

It finds the bad sector by halving, and goes on if that had only zeros (`Owner::zero_around_bad_sectors`). If the sector has anything else, or cannot be read, the takeover tries again each second, and `status` names it.
`disk attach --force --accept-loss` then opens the disk with that sector as it is.

Passing over every such sector was the other choice. But the new space is promised to read as zeros, and a medium error may pass. Trying the range before the switch is not possible either, since the journal is still in use.

## Test

`a_disk_grows_over_an_unwritable_sector_that_its_journal_has_never_used` and `a_sector_of_the_old_journal_that_cannot_be_zeroed_is_the_guests_only_by_consent` in `lab/sim/tests/changes.rs`.

## Cost

Each bad sector takes a few dozen more requests while the guest waits. One that the journal has used keeps the guest waiting until the operator acts.

## Attack

The first version believed a read that followed the failed write. On tgt over a block device, that read is answered from the page cache, which has the zeros that the medium refused. With a bad sector under an old frame,
`disk resize` exited 0, and once the cache had been dropped the guest read that frame's data in its new space.

Such a read proves nothing, and nor does one before the write, since an earlier takeover may have tried. The journal's tail is no bound either: torn frames, and an earlier disk's, can lie past it. So the owner reads the ring
from its end down to the tail before the switch, when nobody has tried to zero it (`Owner::find_end_of_rings_data`). The journal is empty at the switch, so its head can be put past the last byte that is not zero. A takeover
passes over a sector only if it lies in the old ring past that head. No format has changed. A resize of a LUN now reads up to 64 MiB more, while the guest runs.

The test is `zeros_that_only_the_arrays_cache_has_do_not_pass_for_new_space` in `lab/sim/tests/changes.rs`. The same case on tgt now waits, and has zeros once the sector is mended.
