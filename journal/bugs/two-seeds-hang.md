# Two seeds that hung

The simulator found both at 220fe763, where `tandem-lab sim --seed N` replays them. Neither lost data.

## Seed 920018218: a login undid the longer deadline

A write-through disk had over a dozen writes in flight, on an array that took 40 operations a second, with an `array_deadline` of 300 ms. The last writes missed their deadline. The owner logged in again and repeated them all, for ever.

A missed deadline doubles, and halves again after a time of prompt answers. The cause was the error of a command that was still on the abandoned connection, which counted as an answer and began that time.
After the pause before the next login, the first answer of the login halved the deadline, before any write had been repeated.

Now only answers over a connection that is in use count. Ignoring just the errors was not chosen, since a login that takes long enough would still have halved the deadline.

The test is `write_throughs_that_together_outlast_the_arrays_deadline_are_answered` in `lab/sim/tests/overload.rs`. Our first two stories did not hang, because the disk owed no stamp, whose write is the late command.
The cost is that a long deadline comes down a little later after an outage, and not at all while logins fail.

## Seed 920016640: the simulator wrote to the wrong drive

After two losses of etcd, a takeover waited for its own host, although the simulated operator had given up that host's dead drive. We first blamed the takeover.

The host also lacked another drive, which had been erased, and which it rightly refused as an older copy. The cause was in the simulator: it sent a write for a dead drive to the host's first bay, where a failed write may land in part.
So the erased drive got one of the dead drive's ledger frames. The simulated operator, who reads the drives from outside, then took it for sound, and never gave it up.

A write to a drive that is in no bay now lands nowhere. No check has changed, and the product has not, so there is no cost.
The test is `what_is_written_to_a_dead_drive_lands_on_no_other` in `lab/sim/tests/several_drives.rs`.
