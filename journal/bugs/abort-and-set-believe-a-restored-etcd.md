# `--abort`, `--finish` and `disk set` believed a restored etcd

A tester restored etcd, and gave these commands before any host had reached it. An abort found no intent and exited with 0. The recovery brought the intent back, and the destination overwrote the source's write.
`--finish` said that the disk had moved. A `disk set` was dropped by the recovery, or made it drop an earlier `--read-only`.

None of them had to ask a host. Each now first compares the entry with the ledger of the first of the disk's hosts to answer. If none does, an abort or a finish that finds no intent needs the ledgers of all fault domains but one.

The test is `a_restored_etcd_that_no_host_has_reached_is_not_believed` in `lab/e2e/tests/late_commands.rs`. The cost is a ledger from each of the disk's hosts.

## What is left

`disk set` goes on if the restored entry names no host, or none of them answers, since settings must be possible in an outage. A recovery then keeps the settings of only one of the two histories. Merging them would need a version for each setting.

A second reader found that only the first host to answer is asked. If only the destination knows of a migration, an abort still succeeds. That was not run. Asking every host would close it, at the price of a call to the whole fleet for each abort that finds nothing to do.
