# NBD under mixed traffic, and the requests that are not writes

## NBD misses its goal

The goal for small writes' p99 under `mixed` over NBD is 300 µs. With a thread for each shard it was 2 to 5 ms, where vhost-user took under 0.4 ms. Three changes were built, none showed
a gain beyond the noise, and all were reverted. They are in the commit "Try NBD's long payloads on the shard, and smaller windows for reads".

Each figure is the median (and the worst) of three runs in which the variants took turns, in µs. The quiet machine had three hosts of four cores at peak, with a thread
for each shard. The busy one had two hosts of three cores at 3,500 writes a second, with threads on demand.

| small writes | quiet: p50 | p99 | typical p99 | busy: p99 | typical p99 |
| --- | ---: | ---: | ---: | ---: | ---: |
| **as it is: another thread moves long payloads** | 147 (190) | 3,792 (5,294) | 1,090 (1,201) | 1,656 (4,793) | 435 (937) |
| the shard reads them itself, 64 KiB at a time | 153 (159) | 3,555 (8,770) | 740 (1,387) | | |
| it also sends long replies itself | 152 (157) | 3,818 (5,895) | 718 (2,125) | 1,043 (4,367) | 426 (3,570) |
| the socket is asked for a buffer of 2 MiB | 144 (184) | 2,999 (5,769) | 854 (2,181) | 1,025 (5,529) | 523 (1,805) |
| all three | | | | 2,718 (4,410) | 584 (3,486) |

The guess behind them was that small requests wait for the hand-over to another thread. That is at most a small part. What is known of the rest:

- A disk has one stream. A MiB takes about 280 µs to cross it, so one large request ahead of a small write uses up the goal, whatever the server does.
- A request costs the shard a receive and a send more than over vhost-user. A lone trim takes 10 µs longer. In a trace on the busy machine, the shard spent 83% of
  its slowest writes' time on other small requests.

Not built: structured replies, which would let a small answer pass in the middle of a large one, and sending a turn's answers from another core.

## Everything else

`tandem-lab bench operations`, one run on the busy machine, one request at a time, before [the cheap proof](read-proof.md). The polled drive takes 80 µs for a read, and copies
2.8 GB/s.

| p50, µs | vhost-user | NBD | the limit |
| --- | ---: | ---: | --- |
| read of 4 KiB | 108 | 124 | 80 for the drive |
| read of 1 MiB | 460 | 744 | 455 for the drive. A simple NBD reply cannot begin until all of it is verified. |
| trim of 4 KiB; of 16 MiB | 48; 69 | 58; 83 | a mirrored write, which takes the floor about 55 |
| zeroes of 4 KiB; of 16 MiB | 45; 80 | 57; 79 | the same |
| a checkpoint's export, 4 KiB; 1 MiB | | 148 to 169; 800 | a read over NBD |
| a drain of one block, ms | 68 | 63 | not worked out. It includes starting the command. |
| a drain of 520 MiB, MB/s | 454 | 514 | 2,800 for the drive |

With eight reads of 1 MiB in flight, `qemu-img bench` got 2.5 to 3.1 GB/s from an export in two runs, which is the drive's limit, and 0.7 to 0.8 in a third that other work disturbed.

The drain is furthest from the drive's limit, but the test array seems to set it. That process used 0.7 s of processor time for 384 MiB, in drains that took 0.74 to 0.87 s
at best. So nothing here was changed.
