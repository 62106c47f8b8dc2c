# A forced detach waited for a host that only etcd heard

A tester of the operator's commands cut a disk's host off from everything but etcd. `disk detach --force` asked only that host, because it still had its lease, and timed out.

With `--force`, the command now asks another host once the attached one has failed two checks in a row. That host takes the disk over, as it does from a dead one.

The test is `a_forced_detach_goes_around_a_host…` in `lab/e2e/tests/detach.rs`. A host that is merely slow for about 4 s now costs such a detach a takeover.
