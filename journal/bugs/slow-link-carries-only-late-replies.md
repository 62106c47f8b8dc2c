# A slow link filled with replies that nobody waited for

## How it showed

A dead host's only surviving copies lay behind a link of 10 or 100 Mbit/s. That link stayed full, while repair and guests' reads got almost nowhere, and connections were dropped as "too far behind".
`bench flood --link 0.1 --set shards=3` logged 26 lost connections in a run of 150 s.

## Cause

A call was given up 1 or 2 s after it was sent, which freed its room in the window, and was made again while its reply was still queued. Once all askers' windows together held more than the link carried
in that time, every reply was late and the queue only grew.

Drafts did the same from the other side. One that is not confirmed within a second is of no use, since its records then go whole. After two it also gave up its room, and another joined the queue behind it.

## Fix

A shard remembers a call that moves data for a minute after its caller has gone, so that a late reply shows how long replies take. The limit of such calls, and the time for which they keep their room, is
three times the slowest recent reply of that kind from that peer, if that is more than usual (`patience.rs`). Calls that are already waiting get the longer limit too. Orders to copy count as such a kind,
since they last as long as the callee's own calls. Seals, the handover and leases keep their fixed limits, and no rule of safety depends on the others.

A late draft keeps its room by the same rule, from the time that its disk's confirmations have taken.

| not chosen | why |
| --- | --- |
| A fixed 30 s on the bulk lane | It passed the script. But a lost reply, or a lender that is paused and that nobody pings, would cost 30 s on a healthy link too, and small reads share the defect. |
| A probe behind the overdue request, whose answer shows that the reply is not queued | Small messages overtake large ones, so it would show nothing. |
| No drafts for a while after one has come too late to be used | In the simulator the link then carried nothing twice. But in ten minutes of the real flood at 100 Mbit/s, the fast lane dropped 15 times. Probably the records that then go whole are sent again while they are queued, since their timers allow for at most 500 ns a byte. |

## Test

`repair_ends_although…`, `reads_end_although…` and `drafts_that_are_late…` in `lab/sim/tests/slow_links.rs`. Without the fix, repair does not end in time, and the link falls 161 s and 62 s behind.

On real processes, at 10 Mbit/s, the link carried 34 MiB in 30 s and repair gained 34 MiB.

## Cost

Until the first late reply has come, each asker may add a window or two that are wasted. For 10 s and more after a slow reply, a read waits longer for that holder before it tries another, unless the holder is found to be down.
A draft that takes over a second is still of no use, so large writes then cross the link twice.

A read of clean data still gives a peer only 20 ms, and then goes to the array. On a slow link those replies are wasted, though never more than a window of them is on its way.

## What is left

In the flood at 100 Mbit/s with three shards, a run of 150 s logged no lost connection, but in one of 300 s a bulk connection dropped once as "too far behind". The cause is not known. One suspect is that a draft
gives up its room once enough mirrors have it, although it may still be queued for a slower one. Peers were also taken for down after missed pings, but not near that drop.

That flood also ends in an error, as it did before. Every request is answered, but a disk with 32 MiB of writes in flight needed 271 s at its share of the link, and the benchmark waits only 180 s before it fails a disk over.
