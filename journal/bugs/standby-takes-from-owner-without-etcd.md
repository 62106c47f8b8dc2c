# A standby took the disk of an owner that its mirror still heard

A tester of an earlier fix found this. One partition cut an owner off from etcd and from its standby. The standby became caretaker, and the guest hung until its host had etcd again.

The cause was that a member of the write set went by its own pings alone. Before the first claim it now asks the other live members whether they hear the owner, and leaves the disk alone while one does.
Deferring to a member that gives no answer was rejected: two that cannot reach each other would both wait for ever.

The test is `a_member_leaves_a_disk_alone_while_the_other_hears_the_owner` in `lab/sim/tests/caretakers.rs`. On real processes the guest was answered for all 30 s of the cut.

The cost is 250 ms more before a dead host's disk gets its caretaker. The question is a new message, so it needs format 3.
