# Giving the protocol modules

In 0.2.0 the owner of a disk was one object cut into 20 files. Any method could reach any field through a `RefCell`, so none of it could
be tested alone, and a write's path was a cycle through six files. The data path was about to be rebuilt on top of that.

## What changed

Admission, the commit queue, the replica set, the throttle, the replica map, sweeps and the array journal now own their state, are told
the time, and return decisions. `owner/write.rs` connects them, and borrows all of the write state once for each event. The limits that
bear on safety are in `limits.rs`, where a change that breaks a relation between two of them does not compile.

| option | for | against |
| --- | --- | --- |
| leave it until the data path is rebuilt | one rewrite and not two | a change of behaviour could not be told from a mistake in moving code |
| make everything a state machine, with no `RefCell` | one style throughout | a takeover reads from top to bottom as an `async` function, and would become a table of states |
| **state machines for the write path, `async` for procedures** | the hot path can be tested alone | the procedures still share state through `RefCell`s |

The other two options were weighed and not tried.

## Showing that nothing else changed

The simulator keeps a fingerprint: a digest of the virtual time of every step. One random number more or less, or one message in another
order, soon changes it. Before and after the restructuring, 10,000 seeds took the same 343,164,653 steps and had the same fingerprint. Two
of those seeds failed on both sides, from bugs that have been fixed since. Moving the limits and changing the names were each checked in
the same way on 1,000 seeds, and the later assertions on 3,000.

The fingerprint does not cover what the simulator replaces: sockets, flash I/O and the front ends.

## Numbers

These are for `crates/protocol/src`. The second column also has the code for failed flash and for recovering etcd, which came in between.

| | 0.2.0 (7335679) | 1d30ff1 |
| --- | --- | --- |
| run-time borrows on the owner, for one mirrored write | 92 | 10 |
| unit tests | 3 | 64 |
| `assert!` outside tests, checked in release builds | 1 | 9 |
| `expect` and `unreachable!` outside tests | 3 | 14 |
| compile-time assertions between limits | 0 | 30 |
| places that borrow a `RefCell`, in the whole crate | 257 | 315 |

The 10 were counted by reading the code:

| event | borrows of the owner's fields |
| --- | --- |
| the guest's write | the entry, the write state |
| the owner's flash is done | the entry, the write state, the replica map |
| the mirror's acknowledgement | the entry, the write state, the replica map |
| the commit, within the later of those two | the index, the migration's follower |

There is an eleventh, of the sweeps, once flash is 55% full. The count leaves out the borrows inside the two signals and the alarm that a
write touches, and those of the host's and the disk's state. **The crate as a whole has more borrows than it had**: only the write path
was restructured, and the new code for failures is written as procedures.

## Layers

[CONTRIBUTING.md](../CONTRIBUTING.md) lists four layers, and `crates/protocol/tests/layers.rs` reads the source to keep imports running
downwards. A crate for each layer would have the compiler do that, but would make most of the lowest layer's methods public.

Writing the layers down found two imports that ran upwards. The entry took the superblock's size from the owner, and now takes it from
`limits.rs`. A command's outcome carries `recovery::HostLedger`, which is plain data, and the test names it as the one exception. Within
the layer of roles the imports still form cycles: a disk starts an owner, which updates the disk's entry.

## A test on a newcomer

At 0b74ddd, an engineer who had not seen the code, and had read none of its documents, drew five safety rules at random and looked for each
by names and searches alone. A step is a listing, a search, or opening a file.

| rule | found in | steps | wrong turn |
| --- | --- | --- | --- |
| a read needs a lease | `owner/lease.rs` | 2 | none |
| an array write locks its range | `owner/locks.rs` | 2 | none |
| the adopted log reaches every commit point | `takeover/verdict.rs` | 2 | none |
| records are freed only below etcd's watermark | `disk/entries.rs` | 4 | `holder/`, which frees them but does not choose the watermark |
| all that can hang has a deadline | `holder/device.rs`, `owner/array/deadline.rs`, the daemon's `watchdog.rs` | 4 | the runtime's `flash/deadline.rs`, which covers only opening |

The engineer then drew twenty comments at random, to explain each from the code beside it. The first five and thirteen of the rest were
clear. The comment on `Outlets` made no sense without the function that uses the type, and in the one on `is_worth_filling` a "one" could
be either of two things. Those, and the places of both wrong turns, have been reworded. One reader judged their own understanding, so this
finds obscure comments better than it finds misleading ones.

The engineer also counted again, by reading, the borrows for one mirrored 4 KiB write with nothing else in flight.

| `RefCell`s borrowed, from the guest's request to its answer | borrows |
| --- | --- |
| the owner's own fields, as counted above | 10 |
| inside the two signals and the alarm | 5 |
| the shard's and the disk's state: the store, the device, the fleet, the outbox, and finding the disk and its claim | 28 |

So the goal of ten holds for the owner's fields, and not for the whole path. The owner's part can be read from top to bottom in
`owner/write.rs`. The way in is in `host.rs` and `disk/guests.rs`, and the write to flash is in `holder/append.rs`.

## What it cost in speed

The restructured code (e94dcf5, which also has the fixes for lost data, and still one data thread) ran in turn with 0.2.0.

| | e94dcf5 | 0.2.0 |
| --- | --- | --- |
| `peak`, p99 in µs | 131, 129, 154 | 138, 128, 138 |
| `peak`, p50, median | 65 | 62 |
| highest rate, writes a second | 106,662, 71,783, 77,252 | 99,647, 90,597, 113,901 |
| the same, four more runs | 155,390, 116,562, 110,128, 109,585 | 140,376, 118,472, 99,162, 129,129 |

The main number is unchanged. The first three runs suggested a lower highest rate. Over all seven, the medians are 109,585 and 113,901,
which is well within the spread of either. [Shards](shards.md) have replaced that data path.

## Splitting the owner

By 815112e8 `Owner` had grown to 41 fields and 434 methods in 42 files, and any of those methods could change any field. It is now made of
nine parts, each with fields that are private to its module. [CONTRIBUTING.md](../CONTRIBUTING.md#the-owners-parts) says what each holds.

| type | fields | methods | files with its methods | methods that are given the whole owner |
| --- | ---: | ---: | ---: | ---: |
| `Owner`, before | 41 | 434 | 42 | |
| `Owner`, after | 10 | 103 | 18 | |
| `Claim` | 9 | 27 | 2 | 0 |
| `Handover` | 2 | 8 | 1 | 0 |
| `FencedVolume` | 10 | 170 | 11 | 0 |
| `WrittenMaps` | 3 | 14 | 1 | 0 |
| `Protection` | 5 | 37 | 5 | 0 |
| `Log` | 5 | 47 | 4 | 14 |
| `Reader` | 6 | 73 | 8 | 38 |
| `Destager` | 5 | 40 | 5 | 31 |
| `Report` | 2 | 17 | 2 | 11 |

Nine of `Owner`'s ten fields are those parts. `WritePath` has 50 more methods, before and after. The counts are of the functions in each
type's own `impl` blocks, without those of traits. The sum has grown from 434 to 536, by constructors, accessors, named changes in place of
open borrows, and methods that smaller types had before. The crate has about 1,400 more lines, mostly imports and longer calls.

### How a part reaches the claim

| option | for | against |
| --- | --- | --- |
| each part keeps an `Rc<Claim>` | calls stay short | one more pointer to follow on the write and read paths |
| a borrowed view for each part, as `WritePath` is | calls stay short | a second type for each part, and views that live across an `await` |
| **each method is given what it needs** | a signature shows what a method can touch | calls are longer: `owner.volume.attempt(&owner.claim, request)` |

The first two were weighed and not tried. All parts lie within `Owner`, so no allocation or pointer was added. `Owner` dereferences to its
claim. Otherwise some hundreds of calls such as `owner.entry()` would have grown too.

A login can end the claim, and its task then goes on to its next wait, drawing a random pause on the way. Returning a verdict to the
owner would have changed that order, and so the fingerprints. `FencedVolume` therefore calls back, through the seven methods of `VolumeUser`.

Three pieces of state went to the part that uses them, and not to the one that was planned. The ledger partners are read only when
the counter is told to a peer, so the volume has them. The counts of array writes are the volume's, and those of hits and misses are the
reader's. `WrittenMaps` was not in the plan, which is older than incremental backups.

### What is not separated

- `Log`, `Reader`, `Destager` and `Report` have private state, but 94 of their methods are given the owner, and the first three call one
  another. A write renews the lease, and a read needs the index and the replica set. None of the four can be tested alone.
- `Log`, `Protection`, `Destager` and `FencedVolume` lend some state for reading, as a `Ref`. So callers still know its shape.
- `FencedVolume` is large. The superblock, the stamps and the connection call one another at each login.
- Checkpoints, resizes, write-throughs and membership are still methods of `Owner`.
- Only `Handover` has new unit tests.

### Showing that nothing changed

Seeds 0 to 299 were played on both sides of each half of the work, since a change of behaviour came between the halves. Each seed had the
same fingerprint and the same totals on both sides.

| half | before | after |
| --- | --- | --- |
| `Claim`, `FencedVolume`, `WrittenMaps`, `Handover` and `Protection` | 8e5085d2 | 6b65c9ed |
| `Destager`, `Reader`, `Report`, `Log`, and the last fields of `Claim` | a7c4579d | the commit that makes those fields private |

The parts have 15 new assertions: for example, that a claim ends once, that the counter never falls, and that one journal frame is in flight at a
time. They are `debug_assert`s, because a wrong one would stop a daemon, and those seeds ran with them on. Speed was not measured.
