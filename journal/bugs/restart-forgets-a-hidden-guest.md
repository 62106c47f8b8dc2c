# A restart forgot that a client was a guest

A tester of second writers found this in two ways. At a migration's destination, a stale copy in a QEMU that had been handed its socket got the disk after a restart, without its source's word.
At a source, `disk migrate --finish` passed beside an idle `qemu-nbd` that had yet to reconnect.

## Cause

The record had only the QEMUs that are known by their processes. So such a guest counted as a tool until it was back. Its arrival was also passed on while the old relay was still setting its rings up.

## Fix

[The record](../one-gate.md#the-design) has hidden guests, and they count from the daemon's start. An arrival waits at the gate like a write.

A tester of this fix found two guests that it still missed: the second of two behind one proxy, and one outside the daemon's PID namespace. Both were said to count from then on.

A later tester showed that this was not so if the daemon restarted in a new PID namespace, as it does in a container: `migrate --finish` took the disk from an idle NBD guest.
Such a daemon kept only the record's list of NBD clients, and dropped which of them were guests. That also hit a QEMU which the last daemon had known by its process.
Every NBD guest now stays on record as one that is out of sight. On real processes, `--finish` passed for both kinds before, and is now refused for both.

A vhost-user guest is not carried into a new namespace, where nothing would ever show its end. It counts again once it is handed over or has reconnected.

## Test

`a_guest_whose_manager_has_exited_keeps_its_place_and_counts_before_it_arrives_again` and `an_idle_hidden_guest_still_counts_after_a_restart`, in `crates/frontend/tests/frontend/gate.rs`.
`an_idle_guest_still_counts_for_a_daemon_in_another_pid_namespace` is there too.

`a_guest_does_not_wait_for_a_tool_that_may_never_reconnect` let a guest past an unknown VMM that had only read. That VMM now keeps its place, so the test checks the refusal, and then shares the disk.
