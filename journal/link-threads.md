# Link threads

## The problem

One disk's surge is about 65,000 requests a second, and a request cost its shard 16 µs. Three rounds of scheduling (relief, spare threads, a share of bulk work for shards) had only moved that queue about.

The figures here are small writes' p99 in µs on the worst of three hosts, with four cores each, on a virtual machine with an AMD EPYC. Runs took 3 or 4 s and skipped the drain. Each list is one run after another.

| | `peak` | `mixed` | `database` |
| --- | --- | --- | --- |
| 0.5.0 | 199, 208, 250 | 683, 537, 1,894 | 1,334, 1,568, 686 |
| the losses' fixes, in turn with it | 212, 203, 214 | 368, 355, 1,285 | 1,198, 537, 1,445 |

So the gate for one writer and the gaps for physical sectors cost nothing that these runs can show.

## Layouts, in a data path with nothing else

That program has two hosts and a generator of its own.

| cores | layout | `mixed` | `database` |
| ---: | --- | --- | --- |
| 1 | all on one | 262, 286, 259 | 1,217, 2,739, 1,088 |
| 2 | decisions; a link | 267, 239, 237 | 216, 187, 273 |
| 3 | decisions; sending; mirroring | 212, 219, 201 | 944, 298, 372 |
| 3 | **decisions; two links in turn** | 176, 181, 183 | 167, 149, 174 |
| 4 | decisions; three links in turn, pieces of 16 KiB | 141, 143, 146 | 183, 169, 211 |
| 4 | decisions; sending; mirroring; large writes out of line | 140, 131, 119 | 207, 1,510, 316 |

`database` needs two receivers, and `mixed` needs large writes out of the small ones' way. Tandem's fourth core also has the array client and etcd, which would stall a link thread there. So the choice is one shard, two link threads, and the bulk thread with drafts on the shared core. It changes neither the wire nor the flash.

## Decisions

- **A shard never has a peer's socket,** even on one core. Running the link inline there would have been a second way through the loop. A host with one core, or with no `cores` and a quiet guest, pays two more wakes for a write. That was not timed.
- **The mirror orders by the records' own positions.** Numbering the batches would have needed a new wire, and state that outlives connections. A record waits only if its header shows uncommitted records before it that have not come.
- **Rings and not channels.** A channel's sender makes two locked writes to lines that the receiver polls. This was reasoned, and not timed. For the same reason a polling thread's bell now stays rung, so that ringing only reads.
- **Renewals take the last link, and a calm host's records the first.** This was not timed by itself.
- **A shard looks at quiet sockets only every 100 µs,** so that vhost-user traffic alone makes no system call on it. Not timed by itself either.

## What it gained

| when the next turn's records change link | `mixed` | `database` |
| --- | --- | --- |
| never | 433, 403 | 809, 1,187 |
| within 40 µs of the last | 496, 305 | 392, 586 |
| always | 786, 956 | 503, 397 |

A first run is left out, in which the machine's own host took its processors for 156 s and p99 reached 100 ms. `peak` took 200, 187 and 179 with the second row. The product has 100 µs, a guess between the last two rows.
On a later plain build, `peak` took 213, 183, 171 and 155 with 100 µs, 180, 173, 182 and 164 with 40, and 183, 157, 187 and 163 with no holding at the mirror. So neither setting shows there.
Keeping link threads from all bulk work made no difference that could be seen: 637, 461 and 1,839 against 3,651, 410 and 2,585.

With records made in place, paced reads and direct hits as well:

| | `mixed` | `database` |
| --- | --- | --- |
| plain build | 253, 352, 764 | 968, 1,556, 597 |
| profile-guided | 779, 224, 313 | 497, 1,379, 309 |
| the same with two shards and one link thread | 260, 577, 235 | 518, 946, 1,272 |

`peak` took 492, 497 and 160 with that profile-guided build. The machine's host held its processors back for 4, 8 and 2 s in those runs, which may be the cause. It was not traced.

## The wrong guess

I expected a shard without sockets to be well under the surge's pace. It is not. In traces of `mixed` and `database`, the slowest 1% of writes spend 65 to 98% of their time while their shard serves small requests, so the queue is still there.

A profile of a saturated shard on that machine gave 21% to copying, 10% to checksums, 4% to digests and 3% to the index's tree under `database`, and 14, 7, 2 and 4% under `mixed`. The rest is flat: no other function has over 3%. The kernel has under 2%.
So no single change gives the factor of three. Sampling at 15 kHz slows a shard there enough that `mixed` falls behind, so take only shares from it.

## What it cost

[The manual](../docs/benchmarks.md#the-goals) has the comparison with 0.5.0. Two cores got worse in two runs of three. My guess is that the only link thread, which also has all bulk work and shares its core with the array client, falls behind. That was not traced.
A quiet host with `cores` burns three of them in place of one, since both link threads poll. One disk's large writes lost a sixth, perhaps because two threads help the bulk thread where three did.
[calm-links.md](calm-links.md) has what was done about these.

## The goals at 32e3ea19

**Every goal is missed.** These are three runs of `tandem-lab bench-goals -- --no-drain --duration 2500ms` at 32e3ea19,
on the polled drive with default settings. The machine is virtual, with 32 cores of an AMD EPYC. Its hypervisor held cores back during the first run.
Latencies are small writes' p99 in µs. The floor took 174, 126 and 102, and 151, 117 and 118 at the quiet rate.

| goal | the three runs | median | limit |
| --- | --- | ---: | ---: |
| `peak` | 246, 439, 210 | 246 | 200 |
| `quiet` | 1,044, 225, 281 | 281 | 200 |
| `mixed` | 6,208, 393, 460 | 460 | 252 |
| `database` | 3,000, 1,598, 1,023 | 1,598 | 252 |
| `mixed-migrating` | 134,416, 402, 686 | 686 | 252 |
| `database-migrating` | 1,712, 535, 412 | 535 | 252 |
| `two-cores` | 3,080, 5,124, 4,122 | 4,122 | 378 |
| `mixed-nbd` | 6,911, 1,880, 2,012 | 2,012 | 378 |
| `twice-peak` | 801,838, 9,606, 6,346 | 9,606 | 1,000 |
| `plain-nbd`, where QEMU's mirror took 746, 864 and 774 | 259, 215, 308 | 259 | 155 |
| `peak-cores`, in cores | 2.99, 3.14, 2.96 | 2.99 | 1.25 |
| `mixed-cores`, in cores | 3.44, 3.80, 3.81 | 3.80 | 2 |
| `max-rate`, in thousands of writes a second | 185, 193, 214 | 193 | at least 500 |
| `mib`, in µs of processor time | 3,927, 3,809, 3,764 | 3,809 | 1,220 |

0.3.0 cannot use the polled drive, so it was compared on mapped flash, in turn with those runs:

| `tandem-lab bench --workload` | 0.3.0 | 32e3ea19 |
| --- | --- | --- |
| `peak` | 230, 243, 235 | 178, 243, 205 |
| `mixed` | 3,345, 2,766, 1,190 | 991, 956, 372 |

## How many threads a host has, and when they poll

The manual of 0.6.0 leaves these details out.

| `cores` | `shards` | data threads | link threads | the bulk thread, the array client, etcd and the admin API |
| --- | --- | --- | --- | --- |
| `[4, 5, 6, 7]` | 0 | one, pinned to core 7 | two, pinned to cores 5 and 6 | core 4 |
| `[4, 5, 6, 7]` | 2 | two, pinned to cores 6 and 7 | one, pinned to core 5 | core 4 |
| `[4, 5, 6]` | 0 | one, pinned to core 6 | one, pinned to core 5 | core 4 |
| `[4, 5]` | 0 | one, pinned to core 5 | one, on core 4, which shares the bulk thread's work with the data threads | core 4 |
| `[4]` | 0 | one, on core 4 | the same | core 4 |
| `[4, 5]` | 3 | three, on either core | one, on either core, which shares the bulk thread's work with the data threads | either core |

Without `cores`, the threads may use any core. The host then has the threads of up to four cores: one for every four of the machine's, and for every 512 MiB of flash. If you ask for several shards, it has two link threads and the bulk thread besides.

- Give the daemon four cores if you can, and keep guests off them: `cores` confines the daemon, and reserves nothing.
- One disk's large requests can use the bulk thread and every link thread, but all of its requests pass through one shard. A second shard helps many busy disks, and never one disk's surge.
- Hosts with different numbers of threads work together.
- A host has at most 64 shards. To change the number, restart its daemon. The flash keeps its data.

Data threads and link threads poll while their guests, or those that they mirror, are active. On a core of its own a thread goes on for 1 s after their last request, so a quiet guest
does not wait for it to wake. Otherwise it stops after 5 ms. Only surges use the link threads after the first, so those stop after 20 ms, and a calm host burns two cores.
The bulk thread sleeps 2 ms after its last job. No thread polls on a core that others want.

## Shards and their threads in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

| shared | how |
| --- | --- |
| free segments | Shards take them from one pool, so one disk can use the whole flash. When the pool runs short, the shard whose next eviction costs least refills it (`holder/pool.rs`). |
| the state of the flash | The host reports the worst that any shard has seen (`holder/status.rs`). |
| reading the flash at a start | Each shard reads a part, and passes what it finds to the disk's shard (`holder/recovery.rs`). |
| the ledger | Every shard adds to it, and the first one writes it. |
| budgets | Fullness, index memory and the repair rate are counted for the whole host. The scrub's rate and the share of the array are divided. |

In each turn, a shard serves every small write that is ready, and then every small read (`crates/runtime/src/event_loop.rs`). A turn that finds none goes to large requests, and then perhaps to
background work. Small requests may keep the thread to themselves for 10 ms. In a longer overload every turn does all three, and background work is sure of a quarter of the
thread. A thread polls while guests are active, unless something else wants its core (`crates/runtime/src/pacing/`).

A shard has no connection to any peer. It passes its messages to **link threads**, which encrypt and send them, and which receive and verify the peers' (`crates/runtime/src/carrier.rs`).
They decide nothing, so only a shard ever acknowledges a record or grants a lease. A calm host uses one link thread, and the others sleep. One disk's surge is more than one can receive,
so for 500 ms after a surge they take turns at the records, for 30 µs each. They then also copy and sum the vhost-user writes of 8 to 16 KiB that find a backlog. If a peer's TCP acknowledges nothing on one connection for 100 to 200 ms, that connection's messages go by another link thread for 3 s.
The mirror holds a record for up to 300 µs while earlier ones may be on their way, so that its copy of the log stays in one piece (`crates/runtime/src/links/`).

A shard leaves most of the work on a large request's bytes to the host's one **bulk queue**
(`crates/runtime/src/bulk.rs`): copying from and to the guest, checksums, digests, and encrypting and sending on the bulk lane. Repair's
bytes go the same way. The bulk thread takes those jobs, and polls for 2 ms after each. A link thread helps once a job has waited for 100 µs, or for 1.5 ms if it is carrying small requests.
On a host without a bulk thread, the link thread sends, and the shard does the other jobs between small requests.
A shard keeps one job of up to 64 KiB for itself if it would have to wake the bulk thread.

The protocol knows only that `Action::Compute` and messages may be
slow and out of order, which is how the simulator treats them.

The array client, TLS handshakes, etcd and the admin API run on other threads, which shards reach by messages
(`crates/runtime/src/control_channel.rs`). If a shard, a link thread or the bulk thread ends, all do, and if one is stuck, the host lets its lease in etcd lapse.

## What 0.6.0 lost, found just before its release

The work on small writes' tail had never been compared with 0.5.0 at saturation. When it was, at b0b02e23, [four kinds of heavy work were slower](../docs/benchmarks.md#where-050-is-faster). No cause has been traced.
Repair matters most, since data has one copy meanwhile. Guests' p99 during it was better: 213, 1,020 and 390 µs, against 1,095, 722 and 676. So repair may simply be getting too few of the shard's turns.

The first guess was that one shard is too few. These are three runs each of a plain build, in turn, on four cores.

| | the default | `shards=3` |
| --- | --- | --- |
| the highest rate, in thousands of writes a second | 103, 145, 107 | 87, 80, 82 |
| MB/s taken from a bulk writer under `mixed` | 631, 781, 675 | 224, 346, 383 |

More shards leave fewer link threads, so that rules out the setting, and not the guess. Repair was not compared.

The same call as the comparison with 0.5.0 had the main number on the final daemon, in runs of 5 s.

| small writes' p99, µs | b0b02e23, profile-guided | 0.5.0 | the floor |
| --- | --- | --- | --- |
| `peak` | 144, 147, 158 | 196, 225, 221 | 111, 121, 122 |
| `mixed` | 153, 213, 195 | 962, 816, 270 | 138, 137, 156 |
| `database` | 255, 178, 238 | 734, 1,945, 1,186 | 170, 201, 235 |
