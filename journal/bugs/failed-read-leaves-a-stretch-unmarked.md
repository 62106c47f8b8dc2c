# A read that failed during formatting made sound flash pass for erased

## How it showed

By reading, and then in a test. One read of a segment's end failed while the flash was formatted, and worked afterwards. The next start gave the flash a new id, and a running daemon would have stopped counting it.

Found by a tester of [the fix for erased flash](erasure-in-the-middle-passes-for-intact.md#attack-on-the-first-fix).

## Cause

Formatting [marks](erasure-in-the-middle-passes-for-intact.md) the stretches that it finds to have no magic. A read that fails gives no verdict, so that stretch was left as zeros, which is the sign of an erasure.

## Fix

Each segment is judged by itself, and is marked if both its ends can be read and have no magic. One that cannot be read is left alone, since it may have records. A stretch now stays without marks only if all four of its segments fail.

## Test

`a_read_that_fails_during_formatting_does_not_cost_the_flash_its_id_later` in `crates/runtime/src/flash/marks.rs`.

## Cost

Flash that joins anew and keeps its records has up to 3,072 more sectors read, once.
