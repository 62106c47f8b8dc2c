# What a host does when the array fails a command

## The problem

0.2.0 knew two failures at the array: fenced, and broken. One unreadable sector on a tgt LUN therefore hung the guest's read,
made the host log in again about 90 times a second, and stalled the drain, since each new login voided the writes that had not
been flushed. Nothing was logged. No command had a deadline, so a target that lost one hung it for ever.

## Which failures replace the connection

A new fence exists to stop a command that may still land. A command that ended in CHECK CONDITION cannot, so medium errors, a
full pool and other refusals keep the connection. Three exceptions replace it, because they put *other* writes in doubt or
leave the outcome open: a failed flush, a deferred error (sense data about an earlier, cached write), and an aborted command.

A failed write keeps the connection, but it too puts other writes in doubt, since its error [may be theirs](bugs/failed-fua-write-hides-lost-destage.md).

## A write that meets a bad sector

| option | why not, or why |
| --- | --- |
| Fail the guest's write | It was acknowledged long ago, and its data is intact on flash. |
| Keep it dirty, and retry | The watermark cannot pass its record, so no flash is freed. One sector would end write-back for every disk on the host. |
| **Append it to the log again** | The old record is then overwritten like any other, and the watermark passes. It costs one small record a sweep. |

The next sweep makes each write durable by itself, and halves the one that fails down to 4 KiB blocks, which takes nine commands for one bad sector in 64 KiB. The copy is made only
while no newer write to the block is uncommitted, and under the range lock that keeps write-throughs out. A drain does not count
such a sweep. Past 256 bad blocks in one sweep the volume is taken to have failed, and the second option applies. It also applies
while neither mirrors nor the journal have room for the copy. Short sweeps then go on from where the last one reached.

Taking the copy out, to see its test fail, showed an older bug. A read that covered both the dirty and the destaged part of one record
looked for it only where clean data may be, and waited for ever if the journal had the only copy.

A write-through cannot give up its lock between tries, since a failed write may have landed in part, and the lock would stop the
sweep. So its data goes into the log instead. A disk with the write-through policy promises otherwise, and waits.

## The journal

A takeover reads 512 KiB ahead, so it finds the first bad sector by halving and ignores one past the last frame. If the sector
hides a frame, or the place where the next would start, acknowledged writes may be behind it. Searching on for later frames was
left out: a later frame's commit point may lie before the hidden one's end, so the log could still be cut short unnoticed.
The takeover waits, and `--accept-loss` skips the log's positions as it does after any loss. Only a disk at rest does not wait.
At first no cleanly closed epoch did, as long as the holders listed every record. But a record in the journal often has just one copy on
flash, and when that had rotted, the takeover had thrown the good one away.

## The deadline

| option | why not, or why |
| --- | --- |
| A fixed deadline | The fence after a miss voids all that was queued. An array that is always slower than the deadline would complete nothing. |
| A deadline on the connection's silence | One lost command among many that are answered is never noticed. |
| **Per command, doubled at each miss** | Any finite latency is outgrown. In the simulator, an array that takes 10 s against a deadline of 1 s costs five logins in all. |

The deadline is in the protocol, so iSCSI, the test array and the simulator share it. The clients only close a connection whose
commands are still unanswered 5 s after the host has released its token.

Logins back off from 10 ms to between 0.5 and 1 s. A login that succeeds does not reset that, since in the storm above every
login succeeded. A connection that lasts a second does.

## How it is checked

The simulator excuses a failed read only if the array failed on a sector in its range *whose contents would have been a right answer*.
So failing for a sector that flash had, or for a neighbour's, breaks a promise. Once the array has failed to read a disk's journal,
that disk's reads may fail and it may say `lost`, but it must recover unaided when the sector does.

## Left open

The copy of the fence has one sector and no spare. If it goes bad, the disk waits for the operator ([san.md](../docs/san.md#when-the-array-fails-a-command)).

## Errors and doubtful writes in detail

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

| the array gives | what the host does |
| --- | --- |
| a medium error on a read | A guest's read fails only if it needs that sector and the log has no copy of it. Overwriting the sector heals it. Destage does without the gap that it wanted to bridge. |
| a medium error on a write | The 4 KiB block stays dirty and mirrored, and is tried again. All other data is destaged, and the log is freed, as long as at most 256 blocks are bad. `drain` and `detach` wait. With `--policy write-through`, the guest's write waits. |
| a medium error in the array journal | Past the last frame it does no harm. Where it hides a frame, or the place of the next, a takeover waits and says so, until the sector can be read or `disk attach --force --accept-loss` gives the rest up. While a frame cannot be written, writes commit only at mirrors. So they do while a new owner cannot read the last frame and write it again, until that frame has been destaged, which begins as soon as a write waits for it. |
| NOT READY, HARDWARE ERROR or RECOVERED ERROR for a read or a write, which is all that LIO says of a bad sector | The host tries the sector with the copy of the fence, the command, and that sector again. If only the command fails, it counts as a medium error. Otherwise it is a refusal. For a read, that sector is also written and flushed, since a page cache may have it while its device is away. |
| out of space, or any other refusal | The command is tried again, once a second in the end. Dirty data is kept, and guests wait once flash is full. A write that had gone through to the array goes into the log instead, once write-back works again. |
| a failed flush, a deferred error, iSCSI's "Target Failure", an aborted command or a broken connection | The host fences the LUN again from its other session, and repeats every write that was not flushed. Only a broken connection affects other LUNs. A disk that keeps failing is fenced at most twice a second. |
| no answer for `array_deadline` (15 s, in `[tuning]`) | The same. The deadline doubles each time that it is missed, up to 16 minutes, and falls again when answers are prompt. So a slow or paused array only delays guests. |

A target may report a lost write only once, and to any command: tgt gives the error to whichever write or flush syncs its file first. So a write counts as durable only if
no write or flush failed between its sending and its sync, and only once those that were on their way beside that sync have been answered. A write-through, a frame or a stamp that
is in doubt is repeated alone, so a bad sector delays the disk's other writes and cannot starve them. After any failure, destage makes each write durable by itself until a sweep is complete,
which finds a sector that fails only at the flush. On a LUN a sync also waits for the reads beside it, which may have taken a deferred error. A deferred medium error that comes while a
durable write is on its way fails that write, with no new fence, so that such a sector is found too. A durable write is a plain write followed by SYNCHRONIZE CACHE, because LIO can hide the failure of one with the FUA bit.

A target with a page cache goes on showing a write that its drive has failed. So a host lists each write-through's range on the LUN before it sends the write. If it dies,
the next owner writes those ranges back before its guest can read them, or keeps them as dirty data if they cannot be written. A write-through on a LUN therefore takes three round
trips, and a disk has at most 32 at the array.
