# QEMU's user could read and stop other guests' backups

A tester of the operator's tools made a backup as the user `tandem`, and read it as QEMU's user. That user also stopped root's backups, by holding a lock on their folder. 0.6.0 has both bugs.

## Cause

A run could be read by its group, and every QEMU is in the group `tandem`. The folder could be opened by anybody, which is all that `flock` needs.

## Fix

A run takes all rights to the folder, its lock and its runs from a group that owns a `socket_dir`. It takes the right to list the folder from other users. Both apply to what 0.6.0 has left, too.
Any other group keeps its rights, so a second user can still copy the backups away.

The lock on the folder stays, because it is the only one that 0.6.0 sees. Passing over a shared lock would not have helped, since whoever can open the folder can take an exclusive one.

## Test

`a_guests_qemu_can_neither_read_backups_nor_lock_their_folder` in `lab/e2e/tests/backups.rs`.

## What is left

A folder that the operator has made writable for that group, or for everybody, keeps its mode, because the backups' user may rely on that. So does one that this user does not own. QEMU's user can lock those, and cannot read the runs in them.

## A regression of this fix

A tester of the fix gave the folder another group and the setgid bit, as the changelog says. The next run cleared that bit, and the group could read no new run. Linux drops the bit in any `chmod` by a user outside the group.

Such a user now leaves that folder's mode alone, so other users can lock it until the operator runs `chmod o-r`. A new folder is made without that right. The test is `a_folder_keeps_its_setgid_bit_if_the_backups_user_is_not_in_its_group`.
