# A superblock's sector that took 8 s to fail cost the whole device

## How it showed

The sector under one of a host's superblocks took 8 s to fail each read, as on a drive that retries. At every start the daemon said that its flash had not answered for 15 s, and ran without it.
A disk whose only copy was there did not open. With failures of 4 s the start had only been late.

Found by a tester of [the fix for a dead sector under a superblock](dead-superblock-sector-costs-device.md#attack).

## Cause

One step of opening the flash had 15 s. The page cache asks the drive twice before it fails a read, so a single read outlasted that. A running host already gave a read 30 s.

## Fix

Opening follows the running host's rule. When a step is halfway to its deadline, another thread reads a reserved place with direct I/O. Each time that this works, the step gets 15 s more, up to a minute in all.

## Test

`a_slow_step_gets_more_time_while_the_device_answers_but_not_for_ever` in `crates/runtime/src/flash/deadline.rs`.

On a loop device, failures of 8 s under either superblock, either guard, a mark and the ledger then delayed the start by 16 to 41 s, and every block was read back.

## Cost

A start on flash that hangs its writes and answers its reads goes on without it after a minute, and not after 15 s. Flash that answers nothing is given up as soon as before.
