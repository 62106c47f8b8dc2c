# An evacuation in debt filled a host's flash, and its disks waited for a minute

The rehearsal of [the real storm](../real-storm.md#the-hard-case-an-evacuation-without-room) found this.

## How it showed

Three of eight hosts were evacuated in debt. One of the others went from 79% to 100% full in under two seconds, and every disk with a mirror there wrote through.

## Cause

Only owners looked at the marks of 90% and 95%. Each went by a report that was already old, once for a stretch of any length, and knew nothing of the other owners.
An evacuation also had the same room as the repair of data with one copy, so it could end write-back for everybody.

## Fix

A holder looks at its own fullness before it stores each chunk of a copy, and each new record with data. [marks-of-space.md](../marks-of-space.md) has the marks, the numbers and the costs.

Both refusals are answers that 0.6.0 knows. A copy ends short or gets `Refused`, and the owner counts only as far as a `Copied` says. A record gets a `Pong` and no `Ack`, as it does when the flash is behind.
A takeover's tail comes by `Put`, which is not looked at.

## Test

The stories in `lab/sim/tests/flash_marks.rs`. Without the fix, their small host reaches 99% or 100%.
On real processes, an evacuation and a repair were also run with an owner or with holders of 0.6.0. The owner was then killed, and the disk read back.
