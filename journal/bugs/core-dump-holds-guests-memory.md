# The daemon's core dump had every guest's memory

## How it showed

A daemon with one idle guest of 1 GiB aborted. Its core dump had a secret that no request had gone near, and the guest's untouched pages were allocated to write it.
On a real host that takes minutes, and the daemon cannot be restarted meanwhile.

Found by the review of eb67427.

## Cause

The kernel dumps a memfd's mappings by default.

## Fix

Every shared mapping gets `MADV_DONTDUMP` as it is made, in the daemon and in the relay. So does the blank memory that takes the place of a file that has shrunk.

## Test

`neither_a_mapping_nor_the_blank_that_replaces_it_is_in_a_core_dump` in `crates/mapping/src/lib.rs`.

## Cost

A dump no longer shows a guest's rings, or flash that is a file in memory. It still has the daemon's own heap, with its key and the data of recent requests.
