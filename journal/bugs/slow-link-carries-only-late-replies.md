# A slow link filled with replies that nobody waited for

## How it showed

A dead host's only surviving copies lay behind a link of 10 or 100 Mbit/s. That link stayed full, while repair and guests' reads got almost nowhere, and connections were dropped as "too far behind".
`bench flood --link 0.1 --set shards=3` logged 26 lost connections in a run of 150 s.

Found by the review of eb67427.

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

A read of clean data still gives a peer only 20 ms, and then goes to the array. On a slow link those replies are wasted, though never more than a window of them is on its way.

## Drafts that were wasted

After that fix, a bulk connection still dropped once in 300 s of the flood at 100 Mbit/s with three shards. A count of what the owner sent showed why the link was so full. Drafts took 4 s to be confirmed, and of
about 30 MiB of them in 10 s, under 3 MiB were used. The rest crossed again as whole records. Disks also changed mirrors 25 times a second, and hedged 12 times.

| defect | fix | test |
| --- | --- | --- |
| A draft was given up a second after it was sent, although a mirror keeps it from when it arrives. | It is trusted for a second from its confirmation, and waited for during four of its disk's round trips. | `drafts_that_queue_for_over_a_second…` |
| A draft gave up its room once any mirror had confirmed it, and a new mirror got drafts whatever was still queued for it. So nothing bounded the queue to a slow mirror. | A draft keeps its room at each mirror until that one confirms it. | a unit test in `write/staging.rs` |
| Every mirror seems slow when the owner's own link is, so each disk tried another every 1.6 s, and sent again what it had in flight. | On a flooded link, a disk commits 32 times that much between two such changes. | `disks_do_not_keep_changing_mirrors…` |
| Records were hedged by their own lane's delay, which is a tenth of the drafts'. | While drafts queue for 50 ms or more, records may take as long. | a unit test in `owner/log/send_window.rs` |

In ten minutes of that flood no connection then dropped, and a peer was taken for down once. About nine tenths of the drafts were used, with three changes of mirror a second. The second defect is the likely cause of
the drop, but a drop was too rare for that to be shown.

The cost is that a draft which is really lost may now hold up its write for 4 s and not 1, but only where drafts have lately taken a second. On a flooded link a silent mirror is hedged later, though no later than it is found to be down.

## A deep queue waited for minutes

That flood still ended in an error. Every request was answered, but a disk with 32 MiB of writes in flight needed 246 s, and the benchmark waits only 180 s before it fails a disk over. No disk was starved. Each had an equal share,
whatever its queue, and that was too little in two ways.

| when | the share | now, once the disk's next large write has waited for a minute | test |
| --- | --- | --- | --- |
| The link is flooded. | Small writes go first, and 32 disks share the 5 MB/s that are left. That is 155 kB/s. | It may have four reserves on their way, within 1 MiB more for its shard. | `a_deep_queue_of_writes_gets_more…` in `lab/sim/tests/slow_links.rs` |
| The cache is full too, after six minutes. | A disk is held to the pace of its destage, or to the least pace, which is 80 kB/s. | Its large writes get at least 512 KiB a second. | `a_deep_queue_of_writes_that_waits_for_space…` in `lab/sim/tests/credit/shares.rs` |

A front end gives the host only 4 MiB of a disk's large writes at a time, so the host never saw the wait, and a first attempt changed nothing on real processes. A request now carries the time at which its front end first saw it.

| tried | why it was not kept |
| --- | --- |
| Four reserves, within the whole window for records | When all of 40 disks were overdue, the simulated link fell 69 s behind. |
| More drafts, but no more records | Where drafts come too late to be used, the extra ones only add to the waste. |
| Eight times the share of destage, after 30 s | It worked in the simulator. In the real flood, disks with 4 MiB in flight also waited for 30 s, so that nearly all had the larger share. |

The whole flood was then run twice, side by side on a busy machine, and exited with 0 both times. It made 12 and 14 fail-overs, no connection dropped, and the final drain took 220 s and left the right data.
The failed-over disks' longest request took 109 s in both. With more of the link alone, it had taken 235 s once the cache was full.

The cost is that a disk with a deep queue may fill the last of the flash at 512 KiB a second, and not at 80 kB, even if its volume takes nothing. That [now ends at 88%](deep-queue-fills-the-flash.md).

## What is left

Such a guest still waits for up to two minutes. Over NBD, a request counts as seen only once there is memory for it, so a queue that waits in the socket of a host whose memory for requests is all in use gains nothing.
Peers still miss a ping now and then. The modest neighbour asks for more than its share of this link, and ends the flood five minutes behind, as it did before. In one run a read of its own took 108 s once it had been
sent, and in the other 0.2 s. The cause of that was not sought.
[`flooded_link_holds_a_neighbours_read`](../../lab/known-issues/flooded_link_holds_a_neighbours_read.py) shows such a wait over NBD, where a read of cached data waits behind the neighbour's own writes: one on a second connection does not wait.
It is not known whether the benchmark's wait, over vhost-user, has the same cause. A run of five minutes on two cores gave 26 s.

## Attack

In the simulator, a holder first answered so slowly that the limits stretched. It was then destroyed, paused, cut off in either direction, or its flash hung. A guest's read had its data from the other holder
within 2 s each time (`a_holder_that_was_slow…`), since a peer that is found to be down ends all calls to it, and every holder of a disk that is served here is pinged. By reading, seals, the handover and
the steps of a shutdown keep their fixed limits. A holder that answers pings, and whose drive takes many seconds over one sector, does teach its callers to wait that long. That was not run.

The drafts were also run on real processes with writes of 4 KiB to 1 MiB, whose blocks were checked on reading and at last on the volume. In each of 110 rounds a mirror was killed, paused or cut off, or the owner was restarted or replaced.
etcd was then emptied or restored, some of the time with `etcdctl snapshot restore`, and most rounds wiped one host's flash too. Every recovery succeeded, and no block was wrong. The links were not slowed for this.
