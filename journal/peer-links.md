# What a message between hosts costs

Every mirrored write is one record out and one acknowledgement back, on threads that serve other guests between the two. In 0.2.0 that pair
made 7 allocations for a 4 KiB write and 13 for 32 KiB. A link was one queue, so a small record waited for every byte ahead of it.

The figures are medians over loopback, on an AMD EPYC virtual machine with AVX-512 that was busy with other work. Runs differed by up to
a half, so compare only within a table. They come from scratch programs, which are not kept.

## Where the time goes

| µs | 64 B | 4.6 KiB | 16 KiB | 33 KiB | 63 KiB | 128 KiB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `send`, which on loopback includes the receiver's TCP | 4.7 | 4.8 | 5.6 | 6.0 | 7.0 | 16.8 |
| `recv` | 0.7 | 0.7 | 0.9 | 1.1 | 1.5 | 7.4 |
| AES-128-GCM in ring | 0.09 | 0.60 | 1.92 | | | |
| AES-256-GCM in ring | 0.09 | 0.67 | 2.16 | | | |
| AES-128-GCM in aws-lc-rs | 0.09 | 0.34 | 0.96 | | | |
| AES-256-GCM in aws-lc-rs | 0.10 | 0.40 | 1.11 | | | |
| a copy, within the cache | 0.00 | 0.04 | 0.13 | | | |

We had guessed that copies were the cost. For a small record it is the number of sends, and for a large one the cipher as well.

## TLS

| µs to encrypt and then decrypt | 40 B | 4.5 KiB | 32.5 KiB |
| --- | ---: | ---: | ---: |
| rustls, buffered, with ring (0.2.0) | 0.68 | 2.95 | 16.3 |
| rustls, unbuffered, with ring | 0.57 | 2.54 | 14.7 |
| rustls, buffered, with aws-lc-rs | 0.78 | 2.42 | 11.2 |
| rustls, unbuffered, with aws-lc-rs | 0.65 | 1.95 | 9.7 |

- **rustls's unbuffered interface gains little**, because it still allocates and copies for each record.
- **We frame the records ourselves** (`crates/tls/src/records.rs`), with keys from the interface that rustls has for kernel TLS. They are standard
  TLS 1.3 records, and the tests exchange them with rustls. That interface exists only for unbuffered connections, so the handshake is ours to drive too.
- **Keys are updated within a connection.** A busy link would reach AES-GCM's limit in minutes, and reconnecting that often would show in the tail.
- **aws-lc-rs replaces ring everywhere.** It needs only a C compiler, and about 100 CPU seconds to build. Its gain comes from AVX-512, so
  other processors may see none. By default it gathers timing jitter for 70 ms before its first random number, which `.cargo/config.toml` turns off.
- **Kernel TLS was not measured.** This kernel is built without it.

We meant to decrypt straight into a record's final buffer. That needs the data in a TLS record of its own, which costs 0.09 µs at each
end, where the copy costs 0.04. So data is copied once each way, and the copy on the way in also aligns it for direct I/O.

One thread driving both ends, for each record and its acknowledgement. The old links varied more with the machine's load, so their lowest figure is the fair one.

| record | records queued at once | before, µs (3 runs) | now, µs | allocations before | now |
| --- | ---: | ---: | ---: | ---: | ---: |
| 4.5 KiB | 1 | 15.0 to 18.1 | 13.6 | 7 | 0 |
| 4.5 KiB | 8 | 3.6 to 5.1 | 3.0 | 2.5 | 0 |
| 32.5 KiB | 1 | 25.7 to 35.5 | 19.4 | 13 | 0 |
| 32.5 KiB | 8 | 19.9 to 25.9 | 14.9 | 6.8 | 0 |

Of the 13.6 µs, the six system calls take about 12.

## Small messages behind large ones

A connection now carries three streams in chunks: small messages, large records, and other large messages. Small ones go first. A disk's small record
stays behind its own large one, since it could not commit sooner, and a gap would split the mirror's log. Large messages cannot starve: once
256 KiB has passed them, they wait only for older small ones. `TCP_NOTSENT_LOWAT` should keep the backlog of a slow network in our queue,
where it can be overtaken. That has not been measured.

A small record's round trip, in µs, beside a sender that always has this much outstanding. Alone it takes 16 to 24. Each range is of two to five runs.

| beside | one queue | small first (kept) | large ones on a second connection |
| --- | ---: | ---: | ---: |
| eight 32 KiB records | 100 to 139 | 39 to 123 | 43 to 52 |
| a reply of 1 MiB | 373 to 682 | 43 to 51 | 29 to 47 |
| one record, and the receiver works 10 µs on each | | 28 to 33 | 29 to 30 |
| three, likewise | | 47 to 49 | 32 to 43 |
| eight, likewise | | 36 to 52 | 40 to 42 |

Nothing can overtake what is already in the receiver's socket. So a second connection wins clearly when reading the socket is the bottleneck,
as in the first row. We did without it, because it cannot keep one disk's records in order unless the receiver sorts them, and each
disk's window allows it only about one large record on a fast network. If those windows grow, try it again.

A send of 60 KiB took 18 to 22 µs between two cores, and one of 37 KiB took 12 to 17. So large messages go 37 KiB at a time, although a backlog of records
then costs a quarter more. Small ones still go 60 KiB at a time.

We also found that when two hosts had dialled each other at once, one could switch to the preferred connection with bytes still unsent on
the other, where they stayed. A message is now finished on the connection that began it.

## Polling

An empty `epoll_wait` takes 0.16 µs, and one with an event 0.5. An empty `recv` takes 0.33 for each connection.

| round trip of 4.6 KiB and an answer, in 15 runs | median, µs | range |
| --- | ---: | --- |
| `epoll_wait`, then `recv` (kept) | 15.6 | 10.9 to 17.4 |
| `recv` directly on one connection | 14.8 | 9.7 to 16.6 |
| on two | 14.9 | 9.1 to 16.7 |
| on eight | 15.3 | 11.0 to 17.0 |

Reading directly saves under 1 µs of a write's 55, and makes every idle turn longer for the guests' rings and the flash. It was not built.
