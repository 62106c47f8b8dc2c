# Asking about old formats once

## The problem

The product asked in 53 places which of three formats or wire versions was in force, and a running host could change its answer. Two ways to lose data existed only in the old formats: a saved guest could resume on a namesake of its disk, and `disk add` could miss a journal of 0.2.0.

## The choice

A running cluster has format 3 or 4. A daemon checks that as it joins, and a command before it believes an entry. What older releases stored is still read, and nothing is rewritten, because all formats share one layout of records.

A cluster of 0.3.0 or 0.4.0 goes through 0.5.0, or stops and runs `upgrade commit --offline`. That commit is conditional on all of `fleet/`, and not only on the hosts' records, since a host that joins with an unchanged record writes only its live key.

A daemon that finds an older format waits with its API up, and does not exit. A restored etcd can say format 2, and `tandem recover` needs that host's ledger to put the format back.

## A wrong guess

The first patch also deleted the lowering of a drive's format, as serving only old releases. It is needed between formats 4 and 3 too: blank flash that founds a cluster while etcd is empty takes format 4, and must give that up when the real cluster returns. It was put back.

## Attack

A tester cut running hosts of 0.5.0 off from etcd. The offline commit went by leases alone, succeeded, and every daemon exited when etcd came back. It now also asks each host's admin API.
A snapshot of etcd from between that commit and the first start had no raft index, so its restore went unnoticed. The commit now writes that key.

## Tests that changed

| test | change |
| --- | --- |
| the frozen clusters of formats 0 to 2 | They go through the offline commit, and are read back whole. |
| four in `upgrade.rs`, and one each in `drives.rs`, `libvirt_hook.rs`, `vhost_relay.rs` and `short_rollbacks.rs` | Deleted. They showed behaviour beside a running 0.3.0. |
| the other tests of upgrades | They run beside 0.5.0. |
| three in `scarcity.rs` | They filled the journal with the unpacked frames of format 1. They now begin with a journal that is full of packed frames, and keep their loads and limits. |
| `array_errors.rs` | Its unpacked frame now holds a write's data. |
| `garbled.rs` | It reaches `AppendStaged` through writes with escaped sectors. |

A second reader put these back, in the formats and beside the release that now run: the lost write-through before a commit, known rot in either format, two of the four upgrade tests, and the check in `scarcity.rs` that the journal is still full, with its mirror destroyed.
That check now compares with the packed journal's own size when full, about 163 KiB, since packed frames do not reach the old figure of a fifth of the journal.
