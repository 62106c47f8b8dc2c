# A garbled inventory stops the host that takes over

## How it showed

The fuzz target `peer_message` crashed at c8d57e35, after 6,986 runs. A takeover panicked with "attempt to multiply with overflow". It takes a peer that has a host's key and lies, or whose memory is faulty.

Found by a fuzzer.

## Cause

A takeover believed any commit point in a holder's inventory. It found the log far shorter than that, and overflowed as it counted the missing bytes for its message.

## Fix

An inventory counts as no answer if its commit point is among the fills. No true holder sends one, since the decoders of records and summaries refuse that number.

## Test

`no_number_in_an_inventory_stops_the_host_that_takes_over` in `lab/sim/tests/garbled.rs` panics in the same place without the fix.

## Cost

None. A takeover waits for such a holder as it does for a silent one.
