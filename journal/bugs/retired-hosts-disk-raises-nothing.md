# A disk on a dead, retired host raised nothing in `status`

A tester saw `status` report no problem while a disk was attached to a host that was dead and retired. A retired host is no problem, and nor is a closed disk, so nothing named the guest that had no host.

Such a host now counts as `host-down` until its disks are failed over or detached. The test is `a_retired_host_is_down_while_a_disk_is_attached_to_it` in `crates/admin/src/problems.rs`.

The fix is in a command, and adds nothing to a guest's requests.
