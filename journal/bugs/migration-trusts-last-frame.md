# A migration's destination trusted a frame that its source doubted

## How it showed

By reading. An owner that cannot write the journal's last frame again counts it as no copy, since it may be only in the target's cache. After a migration the frame counted again, so repair did not replace lost copies of its records.

Who found it was not recorded.

## Cause

The handover lists the frames, and not the doubt.

## Fix

A destination writes the last frame again, as a takeover does, and counts it as a copy only if that succeeds. The messages are unchanged.

## Test

`a_migration_does_not_make_such_a_frame_count` in `lab/sim/tests/array_errors.rs`.

## Cost

One read and one write in the background, after the migration of a disk whose journal is in use.
