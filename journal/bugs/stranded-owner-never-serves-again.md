# An owner made way for a drain that nobody could do

A tester of the core found this.

## How it showed

After a migration, the peer network split between a disk's old holders and its new ones. A read waited for old data, so the owner closed its epoch for a holder to drain the disk.
No holder had the whole log, and the owner could not open it again either. Every request waited for as long as the split lasted.

## Cause

The owner never asked whether a holder could open the log.

## Fix

It makes way only if the holders beyond the cut and the journal have all of the log, or if one of its own holders can fetch records from across the cut. An ordinary copy of repair is the test of that, so it needs no new message.
Letting the owner reopen its epoch with holes was the alternative. Its index would then lack the summaries from beyond the cut, and all reads would wait.

## Tests

`an_owner_does_not_make_way_for_holders_that_could_not_open_its_log` in `lab/sim/tests/caretakers.rs`, and the one after it for the case that must go on working.
That one showed that the caretaker waited for `hold` before it began to drain, while the guest waited for it. It now begins at once.

## Cost

While reads wait, holders try one copy every few seconds.
