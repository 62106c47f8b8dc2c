# An accepted restore waited for the snapshot's hosts

A tester of the operator's tools found this.

A volume was put back to a snapshot from before its disk had moved. `attach --accept-restore` gave up the log, and then waited without end for three hosts that had since been evacuated and switched off.

The restored superblock named them, and a takeover must hear one host that it names, unless the disk has no holders. Giving up the log now lets the holders go, as the end of a detach does.
That is safe, since the next attachment serves only once the superblock has it.

The test is `a_restore_is_accepted_without_the_hosts_that_the_snapshot_names` in `lab/sim/tests/rolled_back_volume.rs`. The fix costs nothing.
