# A guest that was older than the installation could be neither adopted nor resumed

A tester of clients found both bugs. The tests had run QEMU as root, and had saved no guest that booted without the hook.

## It had no ticket

Only the hook gave out tickets, at a boot. So the adopted guest's own managed save was refused. `adopt` now puts a ticket in the running definition, and notes the run, before the disk admits the guest. A repeated `adopt` does that for a guest that 0.6.0 adopted.

`disk attach --guest` does the same, but only as root on the guest's host, since the daemon cannot change a definition. After a command from elsewhere, such a guest's save is still refused until `disk attach --resume`. A ticket derived from the guest's UUID would have closed that, but it would also admit the images of the guest's other runs.

## Its QEMU lacked the group `tandem`

A running process cannot be given a group, so QEMU could not open the socket, and the guest stayed on its overlay.

| option | result |
| --- | --- |
| Refuse, and ask for a migration first | That is the main case of an adoption. |
| A default ACL on the socket folder | It overrides the umask, so QEMU's user could write to the daemon's and the hook's notes. |
| An ACL on the folder, which the daemon passes on to each socket | This was chosen. It is given only to a user who is in the folder's group by now, and `--dry-run` names any other. |

A daemon of 0.6.0 does not pass the ACL on. So such a guest must be migrated or restarted before its host goes back to that release.

## `<async-teardown>` made it two QEMUs

QEMU's helper process has QEMU's command line, so `adopt`, `release` and `disk attach --guest` found two of the name. A child with its parent's command line is now left out, and so is a wrapper that has not called `exec`. `adopt` also looks for the process before it changes anything.

The test of all three is `a_guest_that_is_older_than_the_install_is_adopted_saved_and_migrated` in `lab/e2e/tests/guests/adoption.rs`.
That of the hot-plug is `a_guest_that_is_older_than_the_hook_is_restored_with_a_disk_that_it_has_hot_plugged` in `tickets.rs` beside it.
