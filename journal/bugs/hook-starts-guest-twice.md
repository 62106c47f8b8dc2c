# The intent of a crashed destination let a guest start twice

## How it showed

A migration's destination crashed, so its `release` hook never ran. When it was back, the hook let the guest start there although it still ran at the source. The second guest took the disk.

Found by the review of eb67427.

## Cause

`prepare` took an intent for this host as proof that the guest was arriving.

## Fix

It no longer looks at the intent: see [libvirt-leftover-intent-steals-disk.md](libvirt-leftover-intent-steals-disk.md).

libvirt also calls `release` after a start that the hook has refused. That would finish or abort the migration of the guest which was in the way, and so take its disk.
A refused boot now leaves a note, and the `release` that finds it does nothing.

## Test

`the_intent_of_a_destination_that_crashed_lets_no_guest_start` and `a_second_guest_that_is_refused_at_either_end_leaves_a_migration_alone` in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

The intent stays until the operator runs `disk migrate --abort`, since no daemon can know where the guest is. If the guest is stopped first, its disk still moves to that destination, and
must be brought back before the guest can start at the source. The runbook says both.
