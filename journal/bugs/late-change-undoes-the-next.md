# A resize that waited at a silent host was made after a later one had kept the old size

## How it showed

An attached disk's host could not reach the array, and a resize to 16 MiB timed out there. The host was then paused, and a caretaker drained and closed the disk. `disk resize --size 8M` exited 0.
The host woke, took its disk back, and grew it. By reading, the same could happen to a detached disk, and to a change of copies or policy whose host had not heard that its caller was gone.

Found by a tester of [the fix for resizes that time out](command-overtakes-timed-out-resize.md#attack).

## Cause

The commands for one disk [take turns](command-overtakes-timed-out-resize.md) only within a host. Nothing in etcd told a host that its command had been overtaken elsewhere, or by one that asked no host.

A command that found nothing to do also looked at the entry before its host had the disk. A caretaker could still make an earlier command's change in between.

## Fix

Each such command began with a swap of the entry for itself. That swap now leaves the command's name in the entry, in `last_resize` or `last_set`. The name is the revision that it replaced.
A host hands a change to its owner only if the entry still has that name, and it looks once the epoch is open (`Rule::LastCommandDecides`). It judges only then, too, whether anything is left to do.

An epoch is opened by a swap, so that comes before the later command's swap or after it. If after, its host sees the later name. If before, the later command sees the open epoch, and waits for its owner or for a newer claim, which ends it.

A command that is overtaken while its caller still waits announces itself again, so commands that are given at once all succeed. The two kinds have a field each, so that setting the copies does not call off a resize.

Looking at the name in the switch itself would have been simpler. But repeating a long resize would then have begun its zeroing again each time.

## Test

`a_resize_that_waits_at_a_silent_host_does_not_follow_one_that_found_nothing_to_do` in `lab/e2e/tests/resize.rs`, and the rule's story in `lab/sim/tests/rules`. `changes_that_are_asked_for_at_once_are_all_made` covers the announcing again.

## Cost

The entry has two new optional fields. A timed-out resize that is waiting for its host to open the disk is ended by the next resize, even if that is then interrupted.

## Attack

On real processes, an attached and a detached disk were each given a resize, a change of copies and one of policy, all at once, and a quarter of those commands were killed. Meanwhile their host was cut off from etcd or the array, or one of those was paused.
The host was then paused or isolated, and further commands asked for the present size and the first settings. Before the fix, a disk grew afterwards in 4 of 24 rounds, and both kinds of disk did. After it, nothing changed in any of 37 rounds, no command hung, and every write was read back.

Later a disk on tgt was given eight changes at once, 38 times, while its host was killed or paused or the target was stopped. Nothing undid a later command that had succeeded, and without a fault no command timed out.
