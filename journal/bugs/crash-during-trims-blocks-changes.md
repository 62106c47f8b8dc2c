# A crash during trims held up every change of the disk

A tester of the core found this.

## How it showed

A daemon was killed while it wrote trims through to a LUN. The disk served at once after the restart, but `disk set` timed out, and `disk show` gave no reason.

## Cause

The next owner reads and rewrites every range that was listed as unfinished. Trims list up to 32 GiB, and it took 32 KiB at a time. Every change waited for that.

## Fix

The rewrite takes 1 MiB at a time, and `disk show` says how much is left. Only a resize that moves the journal, and a checkpoint, still wait for it. Any other change leaves the list where the next epoch finds it.

Repeating a listed trim whole would be far quicker, but is unsound. The list can be stale, and the trim would then erase a later write that was acknowledged.

## Tests

The last two tests of `lab/sim/tests/rules/unfinished_writes.rs`.

## Cost

A guest's write-through can wait for the rewrite of 1 MiB. By the count of round trips, a checkpoint can still wait 12 s for each listed GiB on an array of 4 ms.
