# Noticing a restored etcd without any host's memory

## The problem

A host noticed a restore only by having seen a later revision. If every such host was down, a third believed etcd: a disk could open without its last writes, and `migrate --abort` and `disk set` succeeded and were then undone by the recovery.
Each earlier fix had asked more hosts, and none could ask those that were off.

## The choice

`snapshot restore` keeps every key and begins a new raft log. So a key holds an index that the log has reached, and a member whose index is lower has been restored. Any client can see that, so a command halts etcd as a host does.

- **The key is read first, by a linearizable read, and the member is asked for its index afterwards.** In the other order a lagging member raises a false alarm, which would stop every fail-over.
- **The key is raised whenever the log has grown by a quarter.** The first design waited for it to double. A restore is missed once the new log is as long as the key says, so the smaller step leaves less room, and a billion entries still cost under a hundred writes.
- **It is written only in format 4.** The `tandem recover` of 0.5.0 would not delete it, and etcd would be halted again after every recovery.
- **It is checked only at a new connection.** No restore keeps a connection, and the client never dials again by itself.

The check first added two round trips to each connection, and with 200 ms of delay a host then never connected. Giving it its own time did not help, because a call waits only 2 s for a connection.
It now goes out together with the first read, and asks for the index again only if that seemed too low.

## What it misses

A data directory that is copied back keeps its log, and so does `--force-new-cluster`. A snapshot from before the commit has no key. Another client can also write past the key before any of Tandem's connects.
For those, `recover --restored` and the questions to every host remain.

## Tests

`lab/e2e/tests/restored_etcd.rs` plays both losses with a real `snapshot restore`. The registry's tests restore one member and three, and restart and lag members without an alarm. All ran on etcd 3.4. A replaced member was not tried.
