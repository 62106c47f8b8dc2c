# A recovery forgot that a host was retired, for good

A tester of the fixes forced a disk off a dead host, retired that host, and took it out of the config. After a power cut and a recovery of etcd, every migration of the disk needed `--from`, and `host retire` said that there was no such host.

A retirement is only in etcd and in daemons' memory, while the list of forced-out hosts is in the ledgers.

`host retire` now takes a host that only such lists name, and removes it from them. Taking every host without a record for retired was not chosen, since one that was merely left out of the config may still run its guest.

The test is `a_host_that_a_recovery_has_forgotten…` in `lab/e2e/tests/recover.rs`.

## Sparing the repeat

`host retire` now removes its host from those lists at once, and so does the fail-over of a host that is retired. The entries are in the ledgers, so no new kind of record is needed. Each then reads every entry, and spends at most 20 s on this.

The operator must still repeat the retirement, with `--keep-key`, for a disk that this missed, or that a plain `attach --force` took afterwards, if etcd is lost before that disk's next attach or migration.
