# A write was acknowledged after its start was lost

A tester who followed up the manual's limits found this.

## How it showed

During a large write the array went away, the mirror died and the owner's flash was erased. The disk said `lost`. When the array returned, the owner wrote the rest through and acknowledged the write. Its first parts read as zeros.

## Cause

A write was answered when its last part was safe, with no second look at the earlier parts. Only a takeover that accepted a loss failed such writes.

## Fix

A write remembers its first record, across claims too. It fails if any of the log from there on is known to be lost when its last part finishes (`FailWritesWithLostParts`).
Failing every large write on a `lost` disk would have been simpler, but one rotten record would then fail writes that have nothing to do with it.

## Test

`a_write_is_acknowledged_without_its_start` in `lab/sim/tests/rules` fails without the rule.

## Cost

A write of more than one record makes one look-up in each holder's ranges. A small write makes none.
