# Shards: several threads for the data path

## The problem

In 0.2.0 one thread moved every byte of a host: guests' requests, other hosts' records, destage and the scrub. With traffic shaped like
traced VMs, the busiest host [fell seconds behind](load-generator.md#what-020-does). A second thread could borrow the peer links, but only
while the machine's load average was low, and each hand-off crossed cores.

## The options

| option | for | against |
| --- | --- | --- |
| **Lanes.** One thread runs the protocol and small requests, and others move bytes. | A burst on one disk can use several cores. | Every small write of a host still passes one thread, so four cores cannot do three times what one does. Each large request crosses cores twice. |
| **Shards with their own identities.** Several hosts in one daemon, each with a fixed part of the flash. | It needs almost no code. | Space is divided for good, so one busy disk can use a third of the cache. etcd, the operator and every write set see three times as many hosts. The count can never change. |
| **Shards with one identity.** Each thread has its own disks, and all draw segments from one pool. | A small write stays on one thread at each end. Other hosts, etcd and the flash format do not know that shards exist. | One disk has one core, and its large and small requests share it. |
| One `Host` behind a lock. | No routing. | A write holds the lock for about 2 µs of its 12, and a descheduled holder stops every core. |

Shards with one identity were built. **The other three were rejected on paper, and have no numbers.** Lanes are the serious rival: see the end.

## How it works

A disk belongs to shard `id % shards`, as owner and as holder. Two hosts with as many shards therefore agree, and a record goes from the
owner's thread straight to the mirror's over a connection of their own. A message that reaches the wrong shard is forwarded inside the daemon.

What the shards share is in `protocol/src/shard.rs`, and a write touches it only when it opens a segment.

- **Free segments** are one pool. When it runs short, the shard whose cache has least to lose refills it, so eviction keeps one order across the host.
- **The flash's state** is the worst that any shard has seen. After a failure it stays failed until every shard knows what it holds.
- **A start** divides the segments among the shards, and each passes what it finds to the disk's shard. So the count may change at a restart.
- **The ledger** is written by shard 0.

The protocol still does no I/O, so the simulator runs hosts of one to three shards, and interleaves their steps at random.
It cannot interleave them inside a step. The random fault runs on real processes use two or three.

The first core is kept for the array client, etcd and the admin API, which wake thousands of times a second. So four cores make three shards.

## A turn

A turn serves every small request that is ready, and sends what that produced. Then it takes one step of a large request, and then
perhaps one of background work. Background work prefers gaps of 45 µs, but earns a quarter of the time that it is kept waiting, so destage
and repair cannot starve. That replaces 0.2.0's guesses at lulls.

## What a turn should hold

The first loop (ac50491) took a step of every stage of large requests in each turn: two copies from guests, a verification, a flash read
and a send. A trace of every phase and request under `mixed` showed that nine in ten writes over 200 µs had arrived while a large write of
their own disk was in progress. A disk's log commits in order, so they wait for that record. No single step was long (the longest kinds
took 10 to 30 µs), but a write meets about four turns, and in a surge every turn held all of them.

| `mixed`, three runs in turn, µs | small writes' p99 | their p99.9, median | large writes' p99, median |
| --- | --- | ---: | ---: |
| a step of every stage in each turn (ac50491) | 3,750, 1,703, 1,645 | 4,579 | 8,585 |
| **one step in a turn, and sends first** (28b158e) | 400, 593, 376 | 2,786 | 12,207 |
| the same, with one large record in flight for a disk | 351, 562, 210 | 1,169 | 12,448 |

The second was kept, although large writes pay for it. The third gains less than the noise at p99, and would halve the records that one
disk's stream has in flight. The machine was not idle in these runs: a traced run of the first loop, at a quieter moment, took 275 µs.

## What it gained

[docs/benchmarks.md](earlier-runs.md#with-shards) has the tables. No host falls behind under `mixed` at peak, and its p99 is 60 to 90 times
lower. On `peak` the gain is a fifth or less, for three polling cores in place of two. In two runs on the faster machine one shard took 100 and 193 µs
on `peak`, and three took 91 and 115.

## What is still wrong

- **`mixed` misses 200 µs**: 328 µs on one machine, and 1 ms on a slower one. In two traces, 62 and 77% of the slow writes of the present loop were
  still behind their own disk's large records. Storing and mirroring a large write first, and giving it its place in the log afterwards, would remove that. It is not built.
- **`database` takes 4 ms on the slower machine**, as 0.2.0 does, and 155 µs on the faster. The guess is that a checkpoint's surge exceeds
  what one core can do there. That has not been traced.
- **At twice the peak, `mixed` took 0.4 and 2 s** on the slower machine, with the first loop. One disk has one core, which is the case for lanes.
- **Disks are spread by their ids, and not by their load.** In the traces a host's busiest shard had two to five times the writes of its idlest.
- **Two cores do no more than one**, since they make one shard.
- **With every other core busy, p99 was 85 ms** in the one attempt. That machine's virtual cores waited 91 s for real ones meanwhile, and the
  generator was 9 ms late, so the figure may not be Tandem's.
- Over NBD, about one send to a peer in 350 takes over 100 µs, and those make most of the tail. The cause is unknown.
- Each shard keeps a table of all segments, so that table's RAM grows with their number.
- No model checker has run the hand-offs between threads. They have been read by a second engineer, and run under faults.
