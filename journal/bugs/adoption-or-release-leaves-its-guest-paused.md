# An adoption or a release left its guest paused

A tester of clients found both bugs. In each, `--dry-run` had found nothing in the way.

## A portal was down

`release` paused the guest and detached its disk. `disk remove` then refused, since it could not end old sessions at that portal.

There is no way back from that point, because a QEMU that has lost a disk is never admitted to it again. So `release` now logs in at every portal, refuses a disk that has a checkpoint, and ends the sessions of former owners, all before the pause.
It refuses while a portal is down even if the removal would not have needed it. A portal that fails during the pause itself still holds the guest until it is back.

The test is `a_release_that_could_not_remove_its_disk_is_refused_before_any_pause` in `lab/e2e/tests/guests/adoption.rs`.

## The overlay's export squashed root

The command could not open the overlay to sync it. It now reaches the overlay as root or, if that is refused, with the user and the groups of the guest's QEMU. Its checks try the folder in both ways.
An overlay that could not be opened had also passed for one that no QEMU uses, and a failed call to libvirt for a release that had nothing left to do. Both are errors now.

The test is `a_guest_is_adopted_and_released_by_way_of_a_folder_that_only_its_qemu_can_use` in the same file. It takes root's capabilities away, and has no NFS.
