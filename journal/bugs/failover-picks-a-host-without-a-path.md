# A fail-over gave disks to the one host that could not reach the array

A tester of the operator's commands cut one survivor off from the array. Its share of a dead host's disks waited there, through repeated fail-overs. Only a group's new host checked its path.

A host now declines a lone disk too, while the command has another host to try. In the end the disk still moves, so that a fail-over during an outage of the array needs no second run.
The host checks one volume of each portal or pool, since a login for each disk would slow every fail-over. So it does not notice that a single LUN is hidden from it.

The test is `a_failover_gives_no_disk_to_a_host_that_cannot_reach_the_array` in `lab/e2e/tests/groups.rs`. A fail-over costs one more login at each survivor, and up to 5.5 s for each round in which one declines.
