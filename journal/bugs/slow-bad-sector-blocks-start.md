# A sector that was slow to fail kept a host from reading its flash

## How it showed

One unused sector took 4 s to fail a read, as on a drive that retries. After a power cut its host never finished reading its flash, and a disk whose
copies were both intact waited for it for ever.

Found by the review of eb67427.

## Cause

Any operation that took 3 s failed the whole device. The sector's own error came later, when nobody waited for it, so nothing learnt that the place was
bad. The start then read the same sector again.

## Fix

A read has 30 s, so its own error comes back, and is treated as any bad sector's. A write still has 3 s, and a device that finishes nothing still fails after 1.4 s.
The probes can wait for the bad sector too, which would leave the device with nothing to finish. So when only reads are outstanding and none has finished for
0.6 s, the host sends one more, to a random sector.

Overdue reads are not remembered as bad places. After a controller's reset, sound records would count as lost.

## Test

`a_sector_that_is_slow_to_fail_does_not_keep_a_host_from_reading_its_flash` in `lab/sim/tests/worn_flash.rs`.

## Cost

A guest's read that meets such a sector waits for several tries, and one that the device loses waits for 30 s, not 3. A drive that stops altogether while it
retries one sector still counts as hung.

## Attack

A whole page of 4 KiB was made to take 4 s to fail each read, in five places. Under either superblock or either guard it only delayed the start.

**In the ledger it still cost the whole device, at every start.** The ledger is read by sectors before the host runs, and a page's eight failures together outlasted the 15 s that one step of opening may take. So the daemon
started without flash, and after a power cut the disk waited. Now each of the first 16 bad sectors has a deadline of its own. Such a start then [waited for 54 failures](slow-bad-page-in-ledger-delays-start.md). The test is
`a_bad_page_whose_sectors_are_each_slow_to_fail_does_not_pass_for_a_hang` in `crates/runtime/src/flash/ledger.rs`.
