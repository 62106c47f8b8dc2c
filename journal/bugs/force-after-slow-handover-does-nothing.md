# A force after a slow handover shut nobody out

## How it showed

A tester of the operator's commands stalled a migration's source for 0.7 s at the switch-over. For the next five minutes, `disk attach --force` at the destination exited with 0, and the old guest went on writing.

## Cause

A destination that takes a disk without a handover noted that as a force. This spares a guest whose operator finds the source dead, and forces the disk to where the guest already runs. But a source that is only slow hands nothing over either.

## Options

Dropping the note would end the rightful guest after a source's death. Making it only when the source has no lease would come too early, since a dead host keeps its lease for 3 s.

## Fix

The note names the source, and counts only while that has answered no ping since. A force pings it once more. The manual now lists that case.

## Test and cost

`a_force_ends_a_guest_that_has_arrived_from_a_source_that_was_only_slow`, in the simulator. A force that follows a source's death waits 250 ms for the ping.
