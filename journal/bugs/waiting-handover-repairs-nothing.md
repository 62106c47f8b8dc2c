# A destination that waited for the array replaced no dead copy

## How it showed

A migration's destination had taken the disk, and could not reach the array. A mirror that died meanwhile was not replaced, so the dirty data kept one copy.

Found by a tester of [the fix for an unfenced hand-over](unfenced-handover-forks-history.md#attack).

## Cause

Repair began only once a login had checked the superblock, although that check is there for serving and for destage.

## Fix

Repair begins once the opening is in this host's ledger, as it did before a migration needed the array. It copies only what is committed. Guests still wait for the superblock, and nothing is sent to a volume before
its login has checked it.

That made `it_outlasts_a_new_connection_to_the_registry` fail: a repair that stalled for want of etcd gave up the disk's checkpoint, so that destage could protect the log instead. It now does so only while the
array can be reached.

## Test

`it_replaces_a_mirror_that_dies_while_it_waits` in `lab/sim/tests/stalled_opening.rs`.

## Cost

None.

## Attack

**The fix let a second history serve old data.** It opened the epoch for more than repair: a clean shutdown now closed it too. Let a destination open an epoch on a restored etcd, when its source has already
served one of that number, and be shut down before it reaches the array. The closed entry no longer says which run opened the epoch, so after the restart it passed for the one in the superblock, and the guest read
zeros where a write had been acknowledged, in 20 seeds of 20.

`Rule::CheckBeforeClosing`: an epoch is closed or handed over only once a login has checked it against the superblock. Until then a shutdown leaves it open, as it did before the fix. The test is
`a_second_opening_that_is_closed_passes_for_the_first` in `lab/sim/tests/rules`. A crash, a forced attach, a migration onwards and a recovery in the same scene read nothing wrong, with or without that rule.
