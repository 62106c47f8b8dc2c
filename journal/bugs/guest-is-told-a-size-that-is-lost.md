# A guest on Ceph was told of a size that a recovery then took back

## How it showed

The simulator's seed 440688124. A disk on Ceph grew, and its host stopped before it had opened the next epoch. etcd was restored, and that host's ledger could not be read. The recovery brought back the old size, and the guest's writes to the new space failed. No acknowledged write was lost.

## Cause

On a LUN, the volume has the new size before the guest is told. On Ceph it has that only when the next epoch writes the superblock, and the guest was told at the switch.

## Fix

A running guest is told of a new size when its host serves the disk again. The superblock has the opening by then, or else another host's ledger does.

It is still open for a daemon that restarts between the switch and that opening, since it knows of no size but the entry's. Closing that would need the old size in the entry until the superblock has the new, and one more swap to remove it. That was not tried.

## Test

`a_guest_is_told_no_size_that_only_the_registry_and_its_own_host_know` in `lab/sim/tests/changes.rs`. The test after it shows what is left.

## Cost

A guest hears of the new space a takeover later. It could not have used it before.

## Attack

A disk under a made-up vhost-user VMM was grown 596 times on real processes: on Ceph, on tgt and on the test array. Most resizes had one other event: a kill or a pause of the owner, a kill of another host, a pause of etcd, a checkpoint, a `disk set`,
or a migration that was finished or aborted. In 313 the command was still running at that point. Eight commands failed, and succeeded when repeated. After each success a new NBD connection had the new size at once and read zeros there,
and the VMM was told, and could write there.

A source on Ceph was also cut off from the array just after the switch. Its QEMU guest was not told of the size, as it was at 810b9825. `disk migrate --to` then waited for the disk to be served, and timed out, so the guest was not moved with the old size.
Nothing was found.

In the simulator, the owner was later cut off from the array, etcd or its peers, or paused or killed, at eight moments after the switch. Its guest was always told in the end: `a_guest_is_told_its_new_size_whatever_holds_up…`.
A host at which the disk is attached by force in that moment, or to which a migration is prepared, offers the new size before anybody has served it. With the old owner's flash and etcd then lost, that host's ledger kept the size.
By reading, it is lost if that ledger is too, as after a restart.
