# The recovery of 0.3.0 made a disk shared again

A tester of upgrades set `--shared=false` before the commit, restored etcd, and ran the `tandem recover` of 0.3.0. The disk was shared again, and nothing said so.

That program takes the later `settings_version` from the ledgers, but not a setting that it does not know. Hosts refused it only once they had the new format.

Every upgraded host now refuses to freeze its ledger for it. Refusing the new settings until the commit was not chosen, since 0.4.0 allows them and may have stored them.

The test is `an_upgraded_host_refuses_a_recovery…` in `lab/e2e/tests/upgrade.rs`. The cost is that a recovery in mid-upgrade needs the new program, as the manual already said. A host that runs 0.4.0 does not refuse.
