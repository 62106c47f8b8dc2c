# A fail-over gave a stale copy the disk

A tester of the clients found this.

## How it showed

libvirt left an NBD guest at both ends. The source's guest wrote on, and the source then refused the copy for 15 s, and died. `host failover` gave the disk to that copy, whose held write landed (6 acknowledged, 2 on disk).

## Cause

A fail-over prefers a migration's destination. Only that host's memory knew of the refusals, and the migration was still on record.

## Fix

The source now [asks libvirt](cut-at-switch-over-lets-a-stale-guest-win.md#the-fourth-fix-the-source-asks-libvirt), and ends the migration if its guest runs. The tester's script then found all six writes.

## Test

`a_copy_is_shut_out_for_good_once_libvirt_has_said_that_its_source_runs` in the simulator.

## Cost

None.

## The second fix: a force is not the source's word

The migration stayed on record if the source's guest was paused, or its libvirt was silent, from the switch-over until the source's death. A fail-over then still gave that copy the disk.
A fail-over or a force to the destination now makes a new attachment if a guest waits there (`ForceIsNoWord`). The exception is a guest that has taken another disk along under the same ticket, since its source has [given its word](cut-at-switch-over-lets-a-stale-guest-win.md#the-sixth-fix-only-the-sources-word-counts). A tool keeps its connections, as before.

## What is left

A rightful guest that was still waiting gets errors, and must be started again. `migrate --finish` before the fail-over spares it.
