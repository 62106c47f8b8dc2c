# A backup exited with 0 although its volume had gone back in time

A tester of backups put a volume back to a snapshot during a run. Tandem stopped the disk within a second, but had served old blocks by then. The run exited with 0 once the volume was put right, and also after `--accept-restore`.

There were two causes. A roll-back broke only a checkpoint that was on the array, on [the belief](idle-owner-vouches-for-old-volume.md) that no read is answered from the wrong volume. And a run took `released-broken` for success, with the code that cleans up after dead runs.

Now a roll-back breaks any checkpoint, and the release of one that may have been copied reads the stamp first, after the copy's last read. One whose export was never read still needs no array. A run accepts only a release that succeeds.

The cost is one read of the superblock, and that a release waits while the array is away. No guest waits for that, since a checkpoint breaks when space is short.

The tests are `a_release_does_not_vouch_for_a_volume_that_has_gone_back` and `a_release_waits_until_the_array_has_shown_its_stamp` in `lab/sim/tests/rolled_back_volume.rs`, and `a_run_fails_if_the_volume_has_gone_back_while_it_was_copied` in `lab/e2e/tests/backups.rs`. The second replaces a test that required the old behaviour.
