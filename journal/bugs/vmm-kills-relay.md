# Three messages from one VMM aborted the relay of every guest

## How it showed

A VMM shared a page at the top of the guest's address space, and named a ring of 1,024 entries in it. The host's relay aborted. Running neighbours stalled for a second,
and one that was paused under QEMU 7.2 lost its disk for good.

Found by the review of eb67427.

## Cause

The relay adds a ring's length to its address to find the migration's mark. That overflowed, and a panic on any thread aborted the process.

## Fix

A region must begin below 2^63, in the relay and in the daemon alike. Every address that a VMM names for a ring is translated through a region, so no such sum can overflow.

In case there is another such bug, a panic on a connection's thread now ends that connection alone, with a line in the log. The relay's main thread reads nothing from a VMM, and still aborts.

## Test

`a_region_in_which_a_rings_addresses_could_overflow_is_refused` in `crates/frontend/tests/frontend/hostile_vmm.rs`. No known input reaches the second measure, so it has no test.

## Cost

None. No processor has guest addresses of more than 57 bits.

## Attack

The relay's sums of a ring's addresses were read again, and the first case was run again. Nothing was found.
