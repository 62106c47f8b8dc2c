# One sector of a guest's data aborted every daemon

## How it showed

As in [the forged superblock for `disk add`](guest-forges-superblock-for-add.md), but with an epoch of 2^64 - 3. The attach took the last epoch there is. The next takeover aborted
its host, and then each host that came to take care of the disk.

Found by the review of eb67427.

## Cause

`disk add` took the epoch from the guest's sector, and nothing [bounded an entry's numbers](poison-entry-kills-every-host.md).

## Fix

Those two fixes together. The bound for a slot that `disk add` believes is far below that for an entry, so no slot can leave a new disk short of epochs.
The `disk add` of this case is refused, since the journal would overwrite data. With `--force` it takes no epoch from that sector.

## Test

`a_superblock_that_a_guest_made_up_is_data_and_gives_a_smaller_disk_no_epoch` in `lab/e2e/tests/volumes.rs`, and the epochs in `lab/sim/tests/unsound_entries.rs`.

## Cost

None beyond theirs.
