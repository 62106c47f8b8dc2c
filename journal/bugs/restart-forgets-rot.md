# A restart made a rotten copy count again

## How it showed

A tester of the drives let one sector rot at a mirror. The scrub found it, and repair copied the record to the standby. After a clean restart of the mirror, `host evacuate` of the standby copied nothing and reported the disk protected.
The owner then lost its flash, and the write was gone.

## Cause

A segment's holes were kept only in memory. A start maps every record that a summary lists, and the scrub needs hours to come round again.

## Options

| option | verdict |
| --- | --- |
| Write the summary again without the record. | A sector that fails only for a while would lose its record for good. So would the only trace of a lost last write. The new summary may not fit. |
| Replace the summary with a label, so that a start reads the segment through. | That loses the same trace. |
| Set a flag in the summary. | It has no spare bit that the released programs ignore. |
| Have repair also put the record back on its host. | That needs room there, and a start could still map the rotten copy over the good one. |
| Note the log positions in the ledger. | **Chosen.** Nothing is written to the damaged segment, every drive gets the note, and the watermark ends it. |

## Fix

The disk's record in the ledger has up to four ranges of damage. Before each inventory, the inherited segments in those ranges are marked as suspect and verified (`RememberDamage`).
Until then their records can be read, but are no copies. Release 0.3.0 cannot be told that, so before the upgrade is committed the holder answers only once it has verified them.

## Test

`a_restart_makes_a_rotten_copy_count` in `lab/sim/tests/rules` fails without the rule.

## Cost

Each finding costs a ledger frame. After a restart, repair may copy a suspect segment's records before they have been verified.
Rot that an older release found, or that a power cut followed within one ledger write, waits for the scrub as undiscovered rot does.
