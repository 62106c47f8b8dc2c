# A backup of a guest's group silently lacked some of its disks

A tester of backups gave a guest a disk at a printed address, and added that to its group. The next boot took it out again, and `backup --group` went on succeeding without it. A `--shared` disk was never in the group at all.

The cause was that the hook formed the group from fixed addresses alone, and that a backup took the group for all that the guest had.

There are three parts to the fix, since each sees a case that the others cannot.

| the disk | how a backup finds it |
| --- | --- |
| is at a printed address | The hook sends those too, and the disk joins the group. |
| is shared | The hook's start stores its name under `others/GROUP` in etcd. That holds while the guest is off. |
| was hot-plugged, or its guest booted under 0.6.0 | The guest's host says which disks a QEMU of that name has open. |

A run also names each disk of the last run that it lacks. A shared disk cannot be a member, because a disk has one group, and members move together. A list of guests in its entry would have grown the superblock, and needed a merge in recoveries. A recovery of etcd loses the key until the next boot, and the host's answer covers a running guest meanwhile.

It costs a read of the host's entries, twice in each run. Runs that share a disk take turns. A write-through disk that was left out before now fails the run, since it gets no checkpoint.

The tests are `a_checkpoint_of_a_guests_group_covers_its_printed_and_shared_disks_even_while_it_is_off` in `lab/e2e/tests/libvirt_hook.rs`, and `a_groups_backup_has_every_disk_that_its_qemu_has_open_and_names_any_that_has_left` and `guests_that_share_a_disk_take_turns_to_back_it_up` in `lab/e2e/tests/backups.rs`.
