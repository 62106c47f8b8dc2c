# A recovery forgot that a host was retired, for good

A tester of the fixes forced a disk off a dead host, retired that host, and took it out of the config. After a power cut and a recovery of etcd, every migration of the disk needed `--from`, and `host retire` said that there was no such host.

A retirement is only in etcd and in daemons' memory, while the list of forced-out hosts is in the ledgers.

`host retire` now takes a host that only such lists name, and removes it from them. Taking every host without a record for retired was not chosen, since one that was merely left out of the config may still run its guest.

The test is `a_host_that_a_recovery_has_forgotten…` in `lab/e2e/tests/recover.rs`. The operator must still repeat the retirement once, with `--keep-key`, since the step for the key knows no such host. Keeping it in the ledgers would spare that, and needs a new kind of record on flash.

## What is left

`host retire` and the fail-over of a retired host were made to take it off those lists at once. That [let a forced-out guest back in](retirement-forgets-a-running-guest.md), and was undone before any release.
