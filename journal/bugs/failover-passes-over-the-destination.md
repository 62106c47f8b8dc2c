# A fail-over took a disk from the guest at its migration's destination

A tester of groups killed a migration's source while the guest, which had only read so far, ran at the destination. If that host was out of service, or stalled for 0.9 s, the disk went to a third host.

The cause was that an intent counted only if its host was fit for new disks and had answered one survey. It now counts unless that host is silent by the same test as the dead one. If only etcd hears the destination,
the disk is reported and left, and `--force` takes it elsewhere.

The test is `a_failover_leaves_a_guest_at_its_destination…` in `lab/e2e/tests/groups.rs`. The cost is that a fail-over takes a second longer if a destination has died too.
