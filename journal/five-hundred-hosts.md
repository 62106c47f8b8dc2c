# etcd under 500 hosts and 50,000 disks

## Steady writes

A host whose guests each wrote 4 KiB every five seconds made 6.7 swaps a second, of about 970 bytes, whether it had 21 disks or 100. Half recorded a commit point, and half a stamp with its watermark.

| option | verdict |
| --- | --- |
| Swap less often. | No. A commit point in etcd is the only witness of a disk's last records, and it lets a takeover do without an absent host. |
| Keep one small key for each host, with all its disks' progress. | Not built. A disk's state would be in two keys with two revisions, and every rule that notices a restored etcd compares one. Each write would also repeat all 100 disks, to 24 watchers. |
| Hold swaps back in the client, and send them together. | No. The task that waits for one also replaces a dead mirror. |
| Have the disks ask at the same moments, and let a watermark wait for the next commit point. | **Chosen** (`owner/progress.rs`). The client gathers for 10 ms, and each swap keeps its own conditions inside one transaction. |

A stamp that covers a write-through, and anything that a drain, a migration or a repair waits for, goes at once. So does a watermark that frees a thousandth of the flash while space is short. A commit point is now recorded after two to three seconds of stillness, where it was two.

The first version only reached 3.8 writes a second, of 6.7 keys. A watermark also raises the entry's commit point, and that counted as a change which cannot wait.

## Commands that read every entry

`disk add`, `disk remove` and a checkpoint's release looked through all entries for a name, a volume or a serial number. They now use an index. Release 0.3.0 does not keep it, so a key says when it is complete, and the first search after `upgrade commit` completes it. A restored etcd has the key and the index of the same moment.

Tombstones were to expire. Three ways were weighed:

- **Delete one after a time, or once every ledger has it.** Flash that was away for longer still has the disk as live. Its host would take the missing entry for a loss of data, and halt etcd.
- **Keep one mark below which entries may be missing.** An idle disk's entry is also below it, so its real loss would free its records.
- **Keep each id, and each volume's last epoch.** That is safe, and a quarter of the size, but hosts and the recovery must learn a third state of an entry.

Every safe way keeps something for ever. So a tombstone is only moved to another folder, which no listing reads, and the protocol does not know the difference. By arithmetic, 1,000 removals a day then add about 0.5 GB a year to etcd.

## Word of the fleet

Each change made every host copy the whole fleet three times. Now only the change is passed on. A joining host also read every record to check its sector size, and now reads 16.

Watching only partners and holders was not built. A host needs every name and fault domain to choose its partners, and every host's liveness to find orphans. During an outage of etcd it must also answer a host that it had no reason to watch. So a cold start still reads the square of the fleet.

## On separate machines

The question that one machine cannot answer: do 500 hosts with 50,000 disks, and three members of etcd, come through a cold start, a rack's loss and a power cut with no acknowledged write lost? They need 150,000 watches and 50,000 connections to the array, and 240 idle hosts already took a third of the machine.

Ten hosts shared each of 50 virtual machines, with 640 MiB of flash, one shard, no polling and 100 disks each, in 25 racks. Each member of etcd had eight cores, and eight test arrays shared four machines. The round trip was about 2 ms, through tunnels that use the machines' cores. Each host's guests made about 20 writes and 20 reads a second over NBD, unevenly over its disks, and checked every read against a record of what had been acknowledged.

### The first run: etcd never came back

The hosts' machines had four cores. 500 new hosts were up within a minute, and 48,000 disks were added at 140 a second. Each attach read the whole fleet to ask whether one host was live, which made etcd send 33 MiB a second.

Then most guests began to write. Every disk recorded a commit point and a watermark at once, since the limit was for each disk. At 2,900 keys a second etcd fell over a second behind, and a lease's renewal timed out. That made each host drop its connection, and with it 300 watches. Two minutes later each member still got 13,000 new watches and 8,000 reads a second, 580 leases had lapsed, and the hosts' machines were at 99%. One member was also short of cores, which its hypervisor held back.

No guest got an error or a wrong read in about 470,000 writes, and the longest took 2.7 s. But no fail-over could have run. The changes:

- A call that times out keeps its connection if the member answers `Status` and has a leader, for up to 6 s.
- A host has eight requests at etcd at once, and one while answers take over 150 ms. It begins 16 watches at a time.
- A batch has at most eight disks. A routine swap has one comparison, where it had eight.
- Of members in step, a host took the one that answered last, since it had seen the latest revision. So the slowest got most hosts. It now reads the quickest again.

The second run asks the same question of that build.

That build nested every swap in an outer transaction, and the test of a full etcd then never saw its alarm: etcd 3.4 does not hold nested puts to its quota. A single swap is flat again, and a batch also writes one empty key.

### The second run

The hosts' machines had eight cores, so it does not show that the changes alone would have saved the first. No change was timed by itself. When the guests began to write, etcd took 4,300 keys a second, and then settled at 1,900. No live host's lease lapsed at any time.
[docs/scale.md](earlier-runs.md#500-hosts-and-50000-disks-scaled) has the results. The rack's disks were forced back to its empty hosts before they were read, and all 50,000 were read after the power cut.

| aim | result | what is in the way |
| --- | --- | --- |
| under 2 writes a second for 100 dirty disks, and no more bytes than 21 took | 1.1 to 1.7 writes, with 3.8 keys where 21 disks had 6.8 | met, if a transaction counts as one write |
| `status` in 1 s | 1.7 s at rest | It reads 50 MB of entries, and as much again from the hosts. That took 2.5 s of the caller's processors. |
| `disk remove` in 0.1 s | 0.45 s | It makes a TLS connection to each of 500 hosts, since any ledger may have the disk. |
| every disk serves within 5 s of a power cut | 56 s | 50,000 openings wrote about 230,000 keys, one transaction for each swap. Batching those too is the next thing to try. |
| a linear cold start | quadratic | See above. |

Once, 25 s after the last disk had opened, `status` called 128 hosts unreachable. The next seven calls saw all 500, and no host logged an error. The cause was not found.
