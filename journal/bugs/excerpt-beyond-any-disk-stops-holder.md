# A request for sectors beyond any disk stopped their holder

## How it showed

By fuzzing. The new target `peer_numbers` changes the numbers in true messages, and stopped a host within a few hundred runs.

Found by a fuzzer.

## Cause

A peer asks for an excerpt of a record by the disk's sectors. The holder worked out their place in the record before it had seen that the record has them, and for an address of 2^55 or more that overflowed.
Only a faulty peer that has a host's key can send this.

The new target `ledger` found its like. A frame with the right checksum and a serial number near 2^64 left no number for the next, which would have stopped every start.

## Fix

The place is worked out only for sectors that the record has. A frame whose serial number is 2^63 or more counts as damage.

## Test

`a_part_that_lies_beyond_any_disk_is_refused` in `crates/log/src/excerpt.rs`, and `a_frame_with_the_last_serial_number_stops_no_host` in `crates/protocol/src/ledger/table.rs`.

## Cost

None.
