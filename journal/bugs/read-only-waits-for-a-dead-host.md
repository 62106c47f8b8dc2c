# `disk set --read-only` and an abort waited for a host that no longer mattered

A tester found that `--read-only` went on calling a dead host after its disk had failed over, or it had been retired. `--read-only=false` did too. It read the entry only once.
A tester of [the fix for aborts](abort-returns-before-either-host-knows.md) found that its new wait also counted a retired destination.

The setting now watches the entry while it calls. Neither command waits for a dead, retired host. `--read-only=false` was also made to wait for none that is down, which [was wrong](setting-passes-over-a-host-without-etcd.md).

The test is `nothing_waits_for_a_destination_that_is_retired` in `lab/e2e/tests/late_commands.rs`.

The fix is in a command, and adds nothing to a guest's requests.
