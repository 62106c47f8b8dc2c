# A guest's backups keep a shared disk that it has unplugged

A tester of the operator's tools found this. No release had it.

## How it showed

A running guest unplugged a shared disk, which was detached, attached again and written by another tenant. `backup --group` exited with 0 and had that tenant's data.

## Cause

A guest's shared disks were on a list in etcd, `others/GROUP`. A detach did not change it, and a backup added all of it to what the guest had open, since a guest may be behind a proxy. The same list was [lost with etcd](recovery-drops-a-guests-shared-disk.md).

## Fix

The list is gone. A shared disk's entry names its guests, as [an unshared one's names its last](dead-host-drops-a-plugged-disk-from-backups.md#fix), so a detach ends them in its own write and a move carries them along.

- Each name has its own generation. After 0.6.0 has moved the disk, one guest's return does not vouch for the others.
- A running guest has a shared disk only if it has that open, or if a client without a name does and the guest's own QEMU has not been seen there. Only then can that client be its proxy.
- The hook names a guest as it boots, which may be before the disk is attached.
- A fail-over keeps all guests of a shared disk together. The list had sent the disk with one of them, and the others' backups then failed.

An entry is copied to ledgers and superblocks, so it names at most 32 guests. A further one leaves a mark until the next detach. While it is there, the backup of a stopped guest on that host fails unless the disk names it. Dropping the oldest name would have spared those failures, but that guest's backup would have lacked a disk without a word.

It costs two writes of a shared disk's entry for each boot, and one more read for each backup. Neither the format nor the wire changes.

A tester then found that this dropped a disk from a running guest's backups while its proxy was away. A guest whose own QEMU was never seen on the disk now keeps it until it stops without it, or the disk is detached.
`a_shared_disk_that_was_given_to_a_guest_stays_its_own_while_no_proxy_is_connected` tests that.

## What is left

This is by the code. The mark counts only on the guest's own host, so a guest that was not named loses the disk from its backups if that is moved away alone.

## Tests

In `lab/e2e/tests/plugged_disks.rs`: the two `a_shared_disk_leaves_…`, `guests_that_share_a_disk_fail_over_to_one_host` and `a_stopped_guest_that_a_shared_disk_had_no_room_to_name_is_refused`.
