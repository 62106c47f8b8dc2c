# Floods on slow links, and destage beside them

`make flood` kept its flash and its links at 1 Gbit/s, but one write took 290 s, and at 300 Mbit/s links dropped again and again. There were three causes.

## Records that were only queued counted as late

An owner has three timers for a record: the hedge to a standby, the resend with the array journal, and the patience for a draft. Each disk learned them from its own
round trips, slowly, and only the resend allowed for a queue, at an assumed 1 Gbit/s. But the queue is the shard's. In a flood every timer fired, and each added a copy to the
queue that had made the record late.

| option | why not |
| --- | --- |
| Assume a slower link | Any constant is too long for a fast link, where a silent mirror must be left within 25 ms, or too short for a slower one. |
| Restart a timer at every answer from the mirror | A mirror whose flash is slow but moving would never be gone round. |
| **Share the time that answers spend on the links** | chosen |

An acknowledgement says how long the mirror took, so the rest of its round trip is the links'. The shard keeps that figure for records and for drafts. It rises at once, because in a burst
each answer is later than the last, and it falls by an eighth with each answer. Nothing is late before twice that time, or before the bytes on their way could explain it, whichever is less. Above
50 ms the shard's windows close to the disks' reserves, so the queue is bounded in time too.

In the simulator 40 disks with a standby each write at once. A cell has the time taken as a multiple of the link's, and the longest queue on the link. The runs afterwards wrote two to four times as much.

| link | 16 KiB writes, before | after | 512 KiB writes, before | after |
| --- | --- | --- | --- | --- |
| 1 Gbit/s | 2.38; 0.22 s | 1.06; 0.09 s | 1.74; 0.37 s | 1.00; 0.05 s |
| 300 Mbit/s | most went to the journal; 2.6 s | 1.14; 0.59 s | 2.04; 1.4 s | 1.00; 0.17 s |
| 100 Mbit/s | the same; 10.7 s | 1.23; 1.8 s | all went to the journal; 21.9 s | 1.10; 1.2 s |

On real processes, on a busy machine, a short flood at 300 Mbit/s logged 228 lost connections before and 2 after, and one at 100 Mbit/s logged 4. Ten minutes at 1 Gbit/s logged 2.
[overload.md](overload.md#the-neighbours-slow-writes-and-the-last-drops) has what is known of those few. On the slower links the neighbour asks for more than its share, so its writes wait for up to 45 and 76 s.

At 32 Mbit/s it still fails: one draft for each disk takes longer than the second for which a draft is trusted.

## Cold scans starved destage

We suspected `share.rs` of comparing latency with the lowest ever seen. It does, and its window did collapse, but it was right that there was a queue. Three scans had 12 MiB of misses in flight,
on the connection that also brings destage's answers, and 1 Gbit/s takes 100 ms for that. A baseline that forgets would have opened the window, but also against an array that is really
congested, for every host at once. The cure was the window for misses (`share/misses.rs`). With it the longest write of a short flood fell from over 180 s to 123.

## A permit is not a place in the array's queue

The window is sized to keep some requests queued at the array, but a permit is also held while its data is read from flash. In a flood that took 30 ms, and the write about 20. So the target is now multiplied by the
permit's time over the write's, up to four times. The longest write fell to 60 s, on a busy machine and in a slightly shorter run.

What is left is arithmetic. That guest keeps 32 MiB in flight, and 40 disks share what the link can both mirror and destage.

## A drain on a full flash

A drain was one sweep, and space returns only when a sweep ends, so its disk's writes waited for 37 s. Short sweeps alone cannot drain, because they skip what is overwritten meanwhile.
Running both at once would have needed two passes to agree on locks and on the watermark. So they take turns of equal length, and the drain goes on from the address where it stopped.
That is sound because it needs only to visit each address once, at some time after it was asked for.
