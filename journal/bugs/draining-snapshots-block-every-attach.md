# Waiting snapshots stopped a back end's attaches

## How it showed

A tester of the OpenStack drivers found it on the rig. While 64 snapshots waited for a drain, another guest's live migration failed after a minute.

## Cause

Cinder takes a snapshot for made when the driver returns, so each keeps a thread until its drain ends. A back end has 64.
Each drain also kept one of its API host's 128 operations, which more threads alone would have used up.

## Fix

The threads are green, so the driver raises their default number to 4096. Copies may have three quarters of whatever number is set, and a further one is refused. Refusing alone would have failed most of a nightly backup.

A back end keeps at most eight long operations on Tandem's hosts. Other copies take turns at eight short ones, which start their drains and renew their checkpoints. Looks at a detached disk's drain take the same turns.

## What is left

Reverts, retypes and backups that wait for a drain are not counted, so over a thousand of them could still take the other threads.

## Test

`integrations/openstack/tests/volume/test_waits.py`. On the rig, a live migration succeeded beside 64 waiting snapshots.
On a local cluster with one API host and a paused array, a detach took 0.4 s beside waiting copies of 135 disks. All ended within 7 s of the array's return. Thousands were not tried.

## Cost

A copy beyond the eighth can notice the end of its drain some seconds late, or minutes among thousands. The back end no longer holds its other requests to 64 at once.

## Reverts, retypes and backups

These wait for drains too, and reading the fix showed that they were not counted. Now each counts as a copy while it waits. A backup that finds no room goes on to its connection, which waits only for `tandem_attach_timeout`,
because an earlier error would leave its volume `backing-up`.

Test: `test_a_revert_that_waits_for_its_drain_counts_as_a_copy`. Cost: beyond the limit, a revert or a retype fails.
