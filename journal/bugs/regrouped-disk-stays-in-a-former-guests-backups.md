# A disk in another's group stays in its former guest's backups

A tester of fixes found this in [the change that keeps a disk's last guest](dead-host-drops-a-plugged-disk-from-backups.md#fix). No release had it.

## How it showed

The guest `alice` had hot-plugged a disk, which was then given the group `bob` and filled with bob's data. `backup --group alice` exited with 0 and had that data. It took one of three things: the group was set while alice still ran, or by the command of 0.6.0, or by the hook of 0.6.0.

## Cause

Only the new `disk set` ended the last guest, and it spared one that had the disk open. A disk that named a guest counted as that guest's in whatever group it was.

## Fix

The entry also keeps the group in which the guest found the disk. The name counts for a backup only while the disk is in that group, in the guest's own, or in none. That is decided when the entry is read, so it does not matter which release has set the group.

Leaving out every disk that has another group would have been simpler. But a detach leaves a disk in its group, so a guest that plugs in a used disk would have lost it from its backups.

## Tests

`a_disk_that_is_given_anothers_group_while_it_is_open_leaves_with_the_guests_stop` in `lab/e2e/tests/plugged_disks.rs`, and the test after it for the used disk.

A tester of clients' records had found that such a disk came back once it had left the other group. That ended when entries came to name their guests, and `a_plugged_disk_that_has_been_in_another_guests_group_does_not_come_back` in `libvirt_hook.rs` holds it.
