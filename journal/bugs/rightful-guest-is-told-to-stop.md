# `migrate --from` told the operator to stop the rightful guest

A tester of the clients migrated an idle NBD guest, and gave `--from` with its new address before `--finish`. The command said that this guest had lost the disk, and must be stopped.

The address was the intent's, and every address but the attachment's counted as stale. The command now fails with `migrating`, and says to finish or abort that migration first.

The test is `a_guest_whose_disk_has_yet_to_follow_it…` in `lab/e2e/tests/late_commands.rs`.
