# `disk set` succeeded although the disk's host had not heard

A tester of the core cut a disk's host off from etcd. `--read-only=false` exited with 0, and a guest that started afterwards had its writes refused. That also failed a round of the audit.
After `--serial`, a new guest saw the old number. The first was new with [an earlier fix](read-only-waits-for-a-dead-host.md), and 0.4.0 has the second.

## Cause

The command took a host without a lease for one that is down. `--serial` and `--shared` called no host at all.

## Fix

All three wait until the hosts of the attachment and of a migration have read the entry, unless those are dead and retired. Only `--read-only` also waits for an owner that has no attachment,
since that takes no new guest. So the OpenStack driver, which detaches before it sets, still evacuates a dead host's servers.

Calling a host without a lease just once was considered. One that is cut off from everything would still be passed over, and it goes on serving.

## Test

`a_setting_that_guests_see_waits_for_a_host_that_has_only_lost_etcd` in `lab/e2e/tests/read_only.rs`. The last line of `nothing_waits_for_a_destination_that_is_retired` had required the wrong behaviour, and is gone.

## Cost

These settings wait, and fail at their timeout, while the disk is attached to a dead host. A fail-over or a retirement ends the wait.
