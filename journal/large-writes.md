# Keeping large writes from delaying small ones

[Drafts](drafts.md) have replaced this design.

Records commit in order, so a small write waits for every byte numbered before it. And all of a host's disks share its threads.

A write is cut into records of 32 KiB. Large writes queue apart, and only a window of them may be uncommitted, so a small write overtakes
the rest. `mixed` at 3,000 writes a second a host, p99 in µs, one run each:

| window | small writes | large writes |
| --- | --- | --- |
| 32 KiB (kept) | 522 | 3,968 |
| 64 KiB | 645 | 3,583 |
| 1 MiB, which is no window at all | 1,477 | 2,845 |

The price is that a large write is not atomic, which block devices do not promise.

A fixed window was a mistake: with a 3 ms round trip it held a disk to 20 MB/s. Bytes on their way delay nobody, so the window now grows by
100 bytes for each microsecond of round trip. That has not been measured on a slow network.

For neighbours, front ends move 64 KiB a turn (`front-ends.md`), and repair has its own connections. The window is per disk, so many bulk
writers on one host still add up. At the full rate `mixed` has a small-write p99 of 2 ms; a window for the whole host has not been tried.
