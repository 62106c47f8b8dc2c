# A backup of a group still succeeded with a part of its guest

A tester of backups attacked [the first fix](reboot-drops-a-disk-from-the-guests-backups.md), and found six holes. The first three were new with that fix.

| how it showed | cause | fix |
| --- | --- | --- |
| A start that failed on another host emptied a running guest's group. | A printed address that was not this host's was taken for no disk. | Such a start only adds to the group. |
| By the code, the new hook emptied a group of printed addresses at each boot under a 0.6.0 daemon. | That daemon ignores them. | The hook does not send it a start without fixed disks. |
| After `virsh domrename`, a job with the old name succeeded with only the shared disk. | The list of other disks outlived the members. | The list says whether the group had members. If it has none now, there is no such group. |
| A run lacked a disk that was plugged in while it waited for a shared disk. | The disks were listed before the wait. | They are listed again once the checkpoints exist, and the run begins anew if there are more. |
| A run lacked a shared disk if its daemon restarted while another host ran 0.6.0. | That host names only the members. | The same, and such a host's answer counts only if no other gives one. |
| A saved or stopped guest's runs lacked its hot-plugged disk. | Only a running QEMU told of that disk. | The hook's `release` adds it to the list. |

A hot-plugged disk goes on the list and not into the group, since it may not be in the guest's next definition. It drops out of the backups when it is detached, moves away or joins a group, and the next boot writes the list afresh.

It costs one more listing in each run, and a read of the host's entries when a guest stops.

## What is left

No hook runs when a host dies, so nothing then remembers a disk that was plugged in without `disk attach --guest`. Having the daemon list a disk when a named QEMU opens it [was tried and undone](dead-host-drops-a-plugged-disk-from-backups.md). A run does name the disk if the run before had it. A guest whose own daemon runs 0.6.0 gets only its members backed up, as that release did.

## Tests

`lab/e2e/tests/libvirt_hook.rs` has `a_start_with_another_hosts_printed_address_leaves_the_group_as_it_is` and `a_stopped_guests_group_covers_its_hot_plugged_disk_but_not_once_the_members_have_left`. `lab/e2e/tests/backups.rs` has `a_run_that_waits_for_a_shared_disk_has_a_disk_that_joins_meanwhile`. The two cases with 0.6.0 have no test here.
