# A write that spans an accepted loss was acknowledged without its first parts

## How it showed

Found by the simulator, seed 441126843 at f6d062d4, and it shows at 11646bb9 too. A write of 704 KiB was under way when its disk's data was lost. The operator ran `attach --accept-loss`, and the write was then acknowledged.
A later checkpoint had the volume's first contents in one of its sectors.

## Cause

A claim hands on a large write without the parts that had committed, so that none takes effect twice. Those parts were among the records that were given up.
This was first read from the trace, and the story below then proved it.

## Options

| option | why or why not |
| --- | --- |
| Repeat the write from its start. | The guest gets no error, but a part that was not lost takes effect twice, over whatever was written since. |
| Keep the last loss in the entry, and compare each waiting write with it. | It needs a stored field. Only the attached host accepts a loss, and it has the waiting writes itself, so the field adds nothing. |
| Fail the write as the takeover decides to open with a loss. | Chosen. It stores nothing. |

## Fix

Before the swap that opens an epoch with a loss, each waiting write that had partly committed fails as damaged (`FailWritesAcrossLoss`). It comes before the swap because that can land
unheard, and the next takeover then sees no loss. A write of which nothing had committed goes on.

The first story written for this left the array up. The owner then finished the write through the array and acknowledged it, while the disk said `lost`. That is not this bug: it cannot be
told from a loss just after the answer, and reads of the lost parts fail until the loss is accepted.

## Test

`a_write_is_acknowledged_without_its_lost_parts` in `lab/sim/tests/rules/main.rs`.

## Cost

A guest that is left running through `--accept-loss` can get an error for a write.

## Attack

On real processes a write of 16 MiB was slowed by a write limit. The array was paused, the mirror was killed and retired, and the owner's flash was zeroed. In both runs with the fix, as with 0.3.0, the owner finished the write through the array
as soon as that was back, before a loss could be accepted. The disk said `lost` by then, and after `--accept-loss` the write's first block was zeros. That is the case described above, and it is the usual one when the array returns first.
So a write that is acknowledged while its disk says `lost` is among those that `--accept-loss` may give up. `--accept-restore` needs no such rule, since it ends the attachment.
