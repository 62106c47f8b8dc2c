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

## What is left

The migration stays on record if the source's guest was paused, or its libvirt was silent, from the switch-over until the source's death. A fail-over still gives that copy the disk.
The destination could give the disk a new attachment if it has been refused for 5 s. That was not tried.
