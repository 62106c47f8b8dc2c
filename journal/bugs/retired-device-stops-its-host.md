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

**It is still open for a daemon that has not joined,** as when it starts while etcd is down. That cannot know what is retired, and must restart for late flash, since a recovery may need its ledger. It then refuses every start until the device is erased:
[`retired_device_returns_before_joining`](../../lab/known-issues/retired_device_returns_before_joining.py). A fix would have every start go on without retired flash. That was not tried.
