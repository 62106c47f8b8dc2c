# A bad page in the ledger delayed its host's start by minutes

## How it showed

One page of 4 KiB in a ledger took 4 s to fail each read. Its host's start, and its guests, waited for over three minutes.

Found by a tester of [the fix for a slow bad sector](slow-bad-sector-blocks-start.md#attack).

## Cause

The start waited for 54 failures, one after another. The daemon reads the ledger in two passes as it opens the flash, and each met one failure for a large read and eight for the sectors. The host then made two passes of its own,
and tried each read twice.

## Fix

The daemon asks for the eight sectors of a page at once. The sectors that have failed in both of its passes are then failed at once for the host, until they are written. That leaves four waits.
Later the daemon came to hand the host the ledger that it has read, which replaced the list of failed sectors.

The host does not simply ask for all sectors at once too. A drive may take them in turn, and eight failures of 4 s would outlast a read's deadline and cost the device. In the daemon's own reading each answer starts the deadline anew.

## Test

`the_sectors_of_a_bad_page_are_waited_for_together` in `crates/runtime/src/flash/ledger.rs`, and `a_host_does_not_wait_again_for_a_bad_page_of_the_ledger_that_its_daemon_has_read` in `lab/sim/tests/worn_flash.rs`.
In the test that a slow page does not pass for a hang, the device now takes its reads in turn, so that they still outlast the deadline together.

On real processes, the first read after such a start was answered within 19 s.

## Cost

A drive that takes failing reads in turn still makes the start wait for 18 of them. A sector that fails in both of the daemon's passes, and would have been read a moment later, now counts as bad.

## Attack

The sector with the ledger's newest frame took 8 s to fail each read, on a loop device. The start took 33 s, which is four failures, and the disk opened with every block.
