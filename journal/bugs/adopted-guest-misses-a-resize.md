# An adopted guest that had rebooted did not see its disk grow

A rerun of a tester's script for `guest release` found this, before any release had it. The script adopts a guest, stops and starts it, and runs `disk resize`. The guest kept its old size.

## Cause

[An earlier fix](hook-undoes-a-change-of-a-stopped-guest.md) left an adopted disk on NBD until the operator ran `adopt` again, and NBD cannot tell a guest of a new size.
The manual of 0.6.0 promises vhost-user at the next boot, with no further step.

## Fix

The hook again starts a process that moves the disk when its guest stops (`crates/tandem/src/guest/plan.rs`). That process can still undo another program's `virsh define`, but no longer unnoticed.

It watches libvirt's folder with fanotify, which keeps each version of the definition readable even after the next has replaced it. Before the move it leaves a locked file, and the hook lets no guest start on vhost-user while that is there.
Afterwards it looks at the version that the move replaced. If that had the expected disk, the file goes. Otherwise the file gets the other program's disk, and the refused start prints the command that puts it back.

| also weighed | why not |
| --- | --- |
| Put the saved definition on vhost-user at once, as 0.6.0 did | After a snapshot and a crash of the host, no hook has run, and the guest [boots without its writes](adopted-guest-boots-without-its-snapshot.md). |
| Make the change conditional, with `detach-device-alias` and `attach-device` | A program that dumps, edits and defines keeps the alias. |
| Rewrite libvirt's file in the hook, and have libvirt reload | A reload can race with a define too, and touches every guest. |
| Have an NBD guest reconnect, and run `virsh blockresize` | That is a new step, and the guest stays on the slower front end. |
| Put the undone disk back without asking | That update could undo a third change, and the start has been refused by then. |

## What is left

One virsh ran `destroy`, `define` and `start` with no pause, 20 times for each row, on a busy machine with libvirt 11.3.

| the define | started on vhost-user | started on NBD | was refused | lost its change unnoticed |
| --- | --- | --- | --- | --- |
| none | 18 | 2 | 0 | 0 |
| left the disk alone | 6 | 14 | 0 | 0 |
| changed the disk | 0 | 13 | 7 | 0 |

So a program that changes the adopted disk within milliseconds of the guest's first stop can have its start refused. A guest that starts on NBD is moved at its next stop. So is one whose host has crashed, and one on a kernel without fanotify is not moved.

## Test

`a_guest_that_stops_in_its_adoption_finds_its_data_and_later_boots_on_vhost_user` and `a_guest_is_not_started_if_the_move_to_vhost_user_has_undone_a_change_of_its_disk`, in `lab/e2e/tests/guests/adoption.rs`.
