# A sector that was slow to fail took the device out of service at every read

## How it showed

One sector under a cached block took 4 s to fail a read. Each time that the guest read the block, the host's whole flash was given up, and repair copied all its data again.

Found by the review of eb67427.

## Cause

The read was given up after 3 s, with the device. The check that records damage starts only after a read's own error, so the sector was never recorded.

## Fix

[A read has 30 s](slow-bad-sector-blocks-start.md) while the device finishes others. The damage is then recorded, and later reads go to another copy.

## Test

`a_sector_that_is_slow_to_fail_costs_its_record_and_not_the_device` in `lab/sim/tests/worn_flash.rs`.

## Cost

The reads of that block wait for several tries until its segment has been checked.

## Attack

Under three writers, a sector of the owner's flash under a dirty block took 4 s to fail, and in another run 12 s. The flash was never given up, every block was right, and no other request took over 1.2 s.
The first read of that block took seven times as long as the sector, which is 28 s and 84 s. The second took as long as the sector, and the rest did not wait. Such a sector on the mirror held up no request.

That first read is now [raced against another copy](../one-fault.md).
