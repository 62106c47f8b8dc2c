# A retired device that came back took its host down

## How it showed

A device dropped off the bus. The operator retired it as the runbook says, and the host served its guests without flash. When the device came back, the daemon stopped in order to be started with it.
Every later start refused the retired flash, so the host's guests hung until somebody erased it.

Found by a tester of the operator's tools.

## Cause

[The restart for late flash](late-flash-is-never-opened.md) checked that the flash was this host's, and not that it was still allowed to join.

## Fix

The daemon compares the id of the flash that it has found with its host's retired ones. For a retired one it goes on without flash, and its log says what to do.

## Test

`a_retired_device_that_comes_back_brings_no_restart` in `lab/e2e/tests/hosts.rs`.

## Cost

None. A start that has another cause still refuses the device until it is erased, as it always has.

## Attack

A tester brought the device back with etcd up, paused and killed. The daemon ran on, and its guest was served. One that was not retired still brought a restart.

## A daemon that had not joined

One that starts while etcd is down cannot know what is retired, and must restart for late flash, since a recovery may need its ledger. Every start was then refused until the device was erased.

Such a daemon now replaces itself with a new run, and tells that why. If etcd then refuses the flash as retired, it replaces itself once more, with a run that opens no drive. Letting every start do that was rejected, because a retired machine that is switched on must stay out.

Reading that code showed another fault. A run that replaces itself cannot pass on the sockets that systemd has kept, and a guest in the backlog of one would have waited for ever. systemd is now told to close them. That wait was not produced under a real systemd.

The tests are `a_retired_device_that_comes_back_while_etcd_is_away_is_left_out` and `a_daemon_that_starts_afresh_has_systemd_close…`. Guests that were waiting on such a socket connect again.

A tester of that fix brought two drives back 5 s apart. The second made the daemon start afresh for another reason, and it forgot that it had begun without flash. That reason now lasts for the life of the process.
The test is `retired_drives_that_come_back_one_by_one…` in `lab/e2e/tests/hosts.rs`.
