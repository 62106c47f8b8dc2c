# `disk remove` accepted a LUN that had gone back to before it was added

A tester of the operator's tools restored a detached disk's LUN to a snapshot from before `disk add`, and restarted its target. `disk drain` refused, but `disk remove` called the volume a plain image. That hid the loss for good.

The removal skipped the stamp if the LUN had neither a fence nor a superblock, since [a resize that etcd lacks](missing-fence-confirms-restored-entry.md) can have moved both.

It still asks the ledgers first, and then checks the stamp as a drain does. If only a silent host knows of such a resize, the removal is now refused too, until that host is back. `--discard` remains.

The test is `a_lun_that_has_gone_back_to_before_it_was_added_is_not_removed` in `lab/e2e/tests/rollbacks.rs`. The test of the missing fence now expects that refusal at its end.
