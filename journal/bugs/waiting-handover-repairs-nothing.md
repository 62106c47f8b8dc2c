# A destination that waited for the array replaced no dead copy

## How it showed

A migration's destination had taken the disk, and could not reach the array. A mirror that died meanwhile was not replaced, so the dirty data kept one copy.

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
