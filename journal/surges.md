# One disk's surge of small requests

## The problem

With bulk bytes off the shards ([drafts.md](drafts.md)), `database` still took 5.7 ms on a slow machine, and nobody knew why. `host trace` showed it on a faster one. The slowest
1% of writes waited 73% of their time to be taken from the ring or the front end's queue, and their thread spent 90% of that time on other small requests.

The busiest disk makes over a quarter of its host's writes, and a surge adds ten times its mean for up to 9 ms. That is about 60,000 writes of 8 and 16 KiB a second, for one shard. In a closed
loop a shard took 12 µs for each of `database`'s requests. So the queue grows for as long as the surge lasts, while the host's other two shards poll.

A profile of the saturated shard was flat. Copies were 22%, destage 13%, encrypting and sending 14%, and the index 8%, and the rest was spread over dozens of functions.

## The options

| option | what it removes | outcome |
| --- | --- | --- |
| Make each request cheaper | a few per cent at a time | Kept: smaller events, one clock reading for a batch, one index search for a record. Their gains were not measured one by one. |
| Whole-program optimisation (fat LTO) | calls between crates | 46,000 against 42,000 writes a second in a closed loop, within the noise. No gain at p99, and twice the build time. Not kept. |
| **Precedence.** A turn that has served a small request does nothing else, for up to 10 ms. | large requests and destage in a surge | Kept. It helps `mixed`, and not `database`. |
| Take at most two reads in a turn | reads ahead of writes | No gain for writes, and reads' p99 under `mixed` rose from 2.1 to 3.7 ms. Not kept. |
| The bulk thread sends a backlog's records (b57be4a) | encrypting and sending | Better far beyond the limit, and six times worse near it. Not kept. |
| **Relief.** A sibling shard sends them. | the same, and the mirror's receiving | Kept. It helps `database`. |
| Another thread sends on the shard's own connection | the same, with no reordering | Not built. It needs a lock around a TLS session and its partial writes. |
| Stripe one disk over several shards | everything | Not built. A disk would have several logs, with an order between them. |

## The numbers

All are small writes' p99 in µs, with two hosts, flash in mapped memory, and the same arrivals for every variant. Relief began at three requests and lasted 20 µs in the first table.

On machines of eight cores, with two shards a host, as the median (and the best) of twelve runs:

| `database`, writes a second a host | neither | precedence | and the bulk thread | and a sibling |
| --- | ---: | ---: | ---: | ---: |
| 10,000 | 308 (181) | 295 (162) | 1,875 (447) | 456 (140) |
| 15,000 | 1,780 (764) | 2,040 (520) | 972 (350) | 478 (148) |

On a slower machine with three shards a host and three clusters side by side, the bulk thread took `database` at peak from 2,036 to 1,024, and precedence had taken it there from 3,727.
The final design ran on such a machine too, built with fat LTO. Two thirds of its runs were short of real cores, so the table gives the best three of nine, and then the median of all. Two of `mixed`'s cells have eighteen runs.

| at peak | neither | precedence | relief | both |
| --- | --- | --- | --- | --- |
| `database` | 2,836, 3,333, 3,948; 4,446 | 2,364, 2,824, 3,264; 4,628 | | **534, 662, 706; 1,994** |
| `mixed` | 769, 1,003, 1,006; 1,356 | 296, 434, 437; 1,211 | 458, 509, 557; 2,215 | **310, 384, 387; 1,156** |
| `peak` | | 221, 228, 256; 948 | | 211, 220, 224; 350 |

## What it costs

- Large writes' p99 under `mixed` rose from 6.1 to 8.6 ms, because they wait out a surge.
- A relieved write visits two more cores, and each may be descheduled. On the machine that was short of cores, six of eighteen runs of `mixed` passed 10 ms with relief, and one without.
- Each end of relief can reorder two records, which splits a run in the mirror's map. How much memory that takes on a full host has not been measured.
- A host with two cores has one shard, and so no sibling.

## Wrong guesses

- **We expected the bulk thread to be the natural helper,** since it is idle under `database`. But it shares its core with the array client and etcd's thread, and sleeps between surges. We did not trace which of those
  made it lose.
- **The first relief made `mixed` a hundred times worse.** A mirror dropped a draft as soon as a later draft's record came, because records had always come in order. The overtaken record then waited for a
  resend. A draft now stays until all its bytes are used, or it is sixteen drafts behind.
- **Putting off other work in a surge had been tried and dropped** (45d01c3), on a machine whose noise hid the gain. Precedence is the same idea, with an allowance in place of a mode.
- **A build without link-time optimisation is no guide to where the time goes.** It did 26,000 writes a second under the profiler, where the release build does 42,000 to 45,000.

## The hand-offs

Every hand-off between threads leaves its work somewhere and then rings a doorbell. `doorbell/interleavings.rs` runs the doorbell's own code under loom, with two senders and work that is announced by a
relaxed store. It fails, as it should, if the loop looks for work before it resets the bell. The queues themselves are the standard library's channels and mutexes, and are not modelled.
