# `disk add` needed `--force` for an old journal of Tandem's own

## How it showed

A tester of the operator's tools let a journal wrap, made its disk write-through, and added a copy of its volume. `--accept-loss` did not pass the pieces of old frames, although it did for a write-back disk.

## Cause

[The check](add-overwrites-data-near-an-old-frame.md) excused such pieces only if the last disk could have dirty data. What matters is whether a removal has zeroed them.

## Fix

`--accept-loss` now excuses them on any volume that has a superblock and was not given back.

## Test

`accept_loss_passes_a_piece_of_a_frame…` in `lab/e2e/tests/arrays/old_journals.rs`.

## What is left, and why

If the new disk never uses its journal, `disk remove` leaves those pieces, and the next `disk add` needs `--force`. Zeroing them at every removal was not chosen.
They may be somebody's data, which a mistaken `disk add` has left alone so far, and nothing tells the two apart.
