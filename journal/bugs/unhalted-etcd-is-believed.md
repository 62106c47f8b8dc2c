# `evacuate` and `remove --keep-fence` believed a restored etcd that nobody had halted

## How it showed

etcd was restored while the hosts that knew better were off, or cut off from it. `host evacuate` of such a host exited 0, although it had one of the two
copies of acknowledged writes. With the array away too, `disk remove --keep-fence` removed a disk that was attached and dirty.

Found by a tester of [the fix for `disk remove`](remove-believes-empty-etcd.md#attack).

## Cause

Only a host that reaches a restored etcd halts it. `evacuate` asked only the host itself, and went on if that was off or still starting.
`remove --keep-fence` asked only the volume, and went on if that was silent.

## Fix

Both now fetch the hosts' ledgers and compare them with etcd, by the test that `tandem recover` uses. A host need not reach etcd for that. A write that is
only on flash is known to ledgers in two fault domains, so the command waits until the silent hosts are all in one. A running host's own ledger is enough for
its evacuation.

The volumes' fences would not do for `evacuate`: a change of mirror does not raise one, and a restored etcd does not list the disks that were made since.

## Test

`an_etcd_that_nobody_has_halted_is_compared_with_the_ledgers` in `lab/e2e/tests/recover.rs`.

## Cost

Every evacuation reads all entries once. That of a host which is off waits while a host in another fault domain is off too, even one that was evacuated
before, because a restored etcd could be wrong about that as well. It also needs the admin's key.

## Attack

286 evacuations of a dead host and of running ones raised no false alarm, beside two writing guests and 1,248 commands that made, moved and removed disks.

`host failover` and a repeated `disk remove` still believed such an etcd when it showed them nothing to do. That is [fixed too](restored-etcd-leaves-nothing-to-do.md).
