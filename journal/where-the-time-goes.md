# Where the time goes

The main job is a small write, acknowledged on two hosts at the fleet's peak while destage runs.

The question that one machine cannot answer: with 240 hosts, 5,040 disks and 2 million writes a second, does a write cost more than it does among a
few hosts, and where? One machine has cores for five hosts at that rate, and each of those has four partners where a real host has 24.
