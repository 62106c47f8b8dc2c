# A fail-over chose the host that held the disk back

A tester of crashes aborted a daemon twice on one disk, so that it [held that disk back](../crashing-disks.md), and moved the disk to another host. When that host died, `host failover` sent the disk back to the first, which had the least load. The guest had no disk until the hold ended.

The cause was that the command knew nothing of holds. Each host now lists its holds in its answer to the command's survey, and comes last for those disks and their groups. `--to` and a migration's destination still come first.

Ending a hold once another host has served the disk was the other option. It was not taken, since the fault may be in this host's library or path.

The test is `it_passes_over_a_host_that_holds_the_disk_back` in `lab/e2e/tests/failover.rs`.
