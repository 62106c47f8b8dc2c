# The last writes of a claim never got a stamp

## How it showed

A guest's writes reached the volume, and within the stamp's interval its daemon restarted or it migrated. However long the disk then idled, a roll-back of the volume to before those writes
went unnoticed, and the guest read old data.

Found by the review of eb67427.

## Cause

The count of writes without a stamp lived in one claim, and the next began at zero. Neither a shutdown nor a handover stamped.

## Fix

Every claim after a disk's first epoch begins by owing a stamp, which is due as soon as its epoch is open. It is the same write that [records the opening](unfenced-handover-forks-history.md), to both slots. A shutdown may leave
the disk at rest, with no next claim, so it spends up to a second on a stamp while it saves the cache.

At first a stamp that took longer was left to the disk's next owner, of which a disk at rest has none. The entry now says `owes_stamp`. Such a disk is not at rest, so a caretaker comes and writes it.

## Test

`writes_just_before_a_claim_ends_get_a_stamp` and `a_stamp_that_a_shutdown_could_not_write_is_written_by_a_caretaker` in `lab/sim/tests/rolled_back_volume.rs`.

## Cost

One more write to the array and one more swap for each epoch, for which no guest waits. The entry has a new optional field.

## Attack

A caretaker that steps down, because its host is evacuated, also leaves a disk at rest with no next claim, and did not stamp what it had destaged. It now does, as a shutdown does:
`a_caretaker_that_steps_down_stamps_what_it_has_destaged`.

With `owes_stamp`, a daemon was stopped while the array was paused. A drain, a forced detach, a removal, a restart, a recovery and a caretaker each finished once the array was back, and a later roll-back was noticed. One that comes before the
owed stamp is not, as for any write that has no stamp yet. While the stamp is owed and the host is down, a detach needs `--force`.

A disk that owed only a stamp waited for `--accept-loss` at a bad sector of its journal, although it needed no frame. That takeover now asks only whether the log is closed and drained:
`a_bad_sector_in_the_journal_of_a_disk_that_owes_only_a_stamp_delays_no_attach` in `lab/sim/tests/array_errors.rs`.
