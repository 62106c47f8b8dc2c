# A guest on Ceph was told of a size that a recovery then took back

## How it showed

The simulator's seed 440688124. A disk on Ceph grew, and its host stopped before it had opened the next epoch. etcd was restored, and that host's ledger could not be read. The recovery brought back the old size, and the guest's writes to the new space failed. No acknowledged write was lost.

Found by the simulator.

## Cause

On a LUN, the volume has the new size before the guest is told. On Ceph it has that only when the next epoch writes the superblock, and the guest was told at the switch.

## Fix

The switch leaves the old size in the entry, as `old_size_bytes`, and guests are told that. The next takeover writes the superblock before it opens, and the swap that opens removes the field. So an entry offers a size only once the volume has it,
as on a LUN. The owner writes the superblock before the switch too, so that one which cannot be written calls the resize off.

The first fix told a running guest only when its host served the disk again. That left out a daemon that restarted before then, since it knew of no size but the entry's.

## Test

`a_guest_is_told_no_size_that_only_the_registry_and_its_own_host_know` and `a_daemon_that_restarts_after_the_switch_tells_no_size_that_can_be_lost` in `lab/sim/tests/changes.rs`. The second fails without the field, and also without the takeover's write.

## Cost

A guest hears of the new space a takeover later. It could not have used it before. A resize on Ceph holds its guest for up to two more writes of the superblock, and its takeover waits for as long as the array refuses that.
An entry has one more field during a resize. If an earlier build of 0.3 finishes that resize, it keeps the field, and a later build offers the old size until it has opened the disk.

## Attack

This was of the first fix.

A disk under a made-up vhost-user VMM was grown 596 times on real processes: on Ceph, on tgt and on the test array. Most resizes had one other event: a kill or a pause of the owner, a kill of another host, a pause of etcd, a checkpoint, a `disk set`,
or a migration that was finished or aborted. In 313 the command was still running at that point. Eight commands failed, and succeeded when repeated. After each success a new NBD connection had the new size at once and read zeros there,
and the VMM was told, and could write there.

A source on Ceph was also cut off from the array just after the switch. Its QEMU guest was not told of the size, as it was at 810b9825. `disk migrate --to` then waited for the disk to be served, and timed out, so the guest was not moved with the old size.
Nothing was found.

In the simulator, the owner was later cut off from the array, etcd or its peers, or paused or killed, at eight moments after the switch. Its guest was always told in the end: `a_guest_is_told_its_new_size_whatever_holds_up…`.
A host at which the disk is attached by force in that moment, or to which a migration is prepared, offers the new size before anybody has served it. With the old owner's flash and etcd then lost, that host's ledger kept the size.
By reading, it was lost if that ledger was too, as after a restart. The second fix closed that, since every export takes its size from `Entry::usable_bytes`.

The second fix was tried on a real Ceph, under an NBD client that wrote, read and reconnected. Each of 15 events came once just after the switch, and once just after the next opening. Among them were a restart while Ceph stood still, a fail-over, a caretaker, a migration,
a checkpoint, a detach, a second resize, a change of policy, the loss of etcd with or without the owner's flash, and a restore of etcd to that moment. No size that the client had been offered was taken back, and no read was wrong.
With etcd and all flash gone, `disk add --recover` kept the size too.

By reading, the owner's write before the switch is left out if the superblock has the entry already. An array that refuses the superblock then holds up the takeover, and does not call the resize off.
