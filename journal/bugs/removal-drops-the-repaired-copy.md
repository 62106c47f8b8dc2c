# A removal dropped a host's only good copy of a record

## How it showed

A tester of the drives let one sector rot. Repair put a good copy on the host's other drive, and the daemon was restarted. `host drive remove` of that other drive then copied nothing, and the disk was called protected.
When the mirror lost its flash, the write was gone.

## Cause

A removal took every record for moved that was mapped to a drive that stays. Nobody had read that copy: a start maps records from their segment's summary.
And a record is on two drives of a host mostly because one of them was bad.

## Options

[Remembering the damage](restart-forgets-rot.md) closes this case, but not one in which the other copy rots unnoticed. Copying regardless would need room for a third copy, and would not mend the map.

## Fix

A segment is freed only once each of its needed records has been read and verified on a drive that stays (`VerifyOtherCopy`). A read that fails maps the damage, which brings the good copy out again, and that is then moved.

## Test

`a_drive_leaves_with_the_good_copy` in `lab/sim/tests/rules` fails without the rule.

## Cost

A removal reads back all that it has moved, so it reads twice as much.
