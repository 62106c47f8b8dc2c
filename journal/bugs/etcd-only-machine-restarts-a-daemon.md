# A machine that ran only etcd restarted a daemon for ever

A tester of the packages rebooted such a machine. It started and failed `tandem-host` twice a second.

## Cause

The package enables the unit on every machine. The daemon found no section for the machine's name, and exited with 1.

## Fix

If nothing names its host and the config lacks the machine's own name, the daemon says so and exits with 78, which the unit does not restart. A host that its bundle has named still tries again, since its section may be missing only until the next config arrives.

## Test

`the_daemon_of_a_machine_that_is_no_host_asks_not_to_be_restarted`, in `lab/e2e/tests/hosts.rs`.
