# A write that a full volume refused went on waiting when the log would have taken it

## How it showed

[The audit's `full-volume`](../audits.md#why-full-volume-did-not-always-fill-the-flash) sometimes left a disk saying `throttled` while its log stood still. Its guests got no answer to any write for as long as the volume was full.

It needs no full flash. On real processes, a disk's volume was full, and its owner was cut off from its mirrors for 4 s. A guest's writes of that time were still unanswered 90 s later, while the disk said `write-back`, with 5 MB dirty on 256 MiB of flash.

Found by the audit.

## Cause

After 15 ms without a mirror or without room, all of a disk's waiting writes go through to the array. They stayed on that path until the array took them, and only a medium error could bring one back to the log.
The cache works on 32 small writes and 4 MiB of large ones for each disk, so those writes also kept all later ones out.

## Fix

After each refusal the write goes into the log, if the disk's policy is write-back and it has mirrors and room again. This is the way that a medium error already takes.
The array has answered the command, so it cannot land later. The write keeps its lock until its record has committed, and that record hides whatever part of it the volume has.

The first attempt also required that the disk was not being slowed, so that old writes could not get round the throttle. That left the audit's case as it was.

## Test

`writes_that_a_full_volume_refuses_go_to_the_log…` and `they_do_so_while_their_disk_is_being_slowed_too` in `lab/sim/tests/array_errors.rs`. On real processes, the guest was served about a second after each of four such cuts.

## Cost

Those writes get round the throttle. Each time that write-back returns, a disk can so log what the cache was working on: 4.5 MiB, and one request more. On flash that is nearly 90% full, that can end write-back again for its neighbours.

## What is left

If the array is away and gives no answer, a write that has gone through waits for it even after a mirror has returned. It may be on its way, or waiting for a login, and nothing calls it back from there.
An attempt sent it to the log from both of those waits. Its story still failed, because the write had not got so far: it waited for the lock on its range, just after an earlier write nearby. Logging it without that lock
would need a new argument for the order of overlapping writes, and a mistake there would lose data where this only waits. So the attempt was not kept.
`still_open_a_write_through_waits_for_the_array…` in `lab/sim/tests/known_issues.rs` shows it.

## Attack

A tester ran six rounds of the audit's guests and checker at 4abad847. All of the volume was full, or every other 512 KiB, and half of the refused writes of over 4 KiB landed in part. The owner was cut off from its mirrors 38 times,
and in 27 of those some writes waited for over a second. Each time all guests were served within 2 s of the mirrors' return. After further cuts the owner was wiped, restarted or migrated from, or the disk's copies were changed
and a checkpoint was asked for. Every read, census and drained volume was right.

## Closed

No write-through now begins without a connection to the array. The write stays queued until that or a mirror is back. One that was in flight when the array went goes into the log, under its lock, as soon as write-back works.
That one may still land, but only before the next fence, and nothing is destaged before that fence. The range is dirty meanwhile, so no read looks at the array. The test is `a_write_through_that_finds_the_array_away…` in `lab/sim/tests/sick_parts.rs`.

A write that was already waiting for destage to release its range, in the milliseconds before the array went, goes into the log too, a record at a time. It needs no lock, because nothing of that part has been sent to the array:
it is just like a write that was still queued. `so_does_one_that_was_waiting_for_destage_as_the_array_went` failed without that.
