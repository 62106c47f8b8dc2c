# A change of a guest's memory map hung its disk

## How it showed

A guest unmapped 16 KiB of shadow RAM in its chipset, which splits the region that holds its rings. Its disk never answered again, and the guest saw no error.
QEMU does the same whenever anything is laid over RAM.

Found by the review of eb67427.

## Cause

QEMU removes the old regions and then adds the new ones, with one message for each and none to mark the end. The daemon read the rings in between, found them outside
memory, and stopped the device until a reset. A request that was answered in the gap was dropped.

## Fix

Outside memory means "not yet".

- A message that takes memory away, `REM_MEM_REG` or `SET_MEM_TABLE`, waits for the requests in flight, as a ring's stop does. So a request that has been begun always has its memory.
- While any part of a ring is outside memory, the device takes nothing.
- A request that names memory which is not there stays in its ring, the device takes nothing more, and the log says why.

Both are judged again after each change of the map. Every other mistake of a guest still stops its device until a reset.

Keeping a removed region until another overlaps it would not do, since a split adds two parts. Nor would giving up `CONFIGURE_MEM_SLOTS`, without which QEMU sends at most 8 regions.

## Test

`a_request_that_is_offered_while_a_region_is_being_split_waits_for_its_memory`, `memory_is_taken_away_only_when_the_requests_in_flight_have_finished` and
`a_daemon_may_be_replaced_in_the_middle_of_a_split`, in `crates/frontend/tests/frontend/guest_memory.rs`.

Two tests expected the old behaviour. `memory_that_is_unplugged_stays_mapped_for_the_copies_that_were_handed_out` now removes the region on another thread, and also checks that
the read is complete by the reply. `a_bad_descriptor_stops_that_device_alone` expects the one of its seven chains that is outside memory to be left in its ring.

## Cost

If a guest changes its map while its disk is stalled, its QEMU waits for the disk, as it would at a pause. If a daemon starts while the rings are outside memory, it refuses the relay's
hand-over, and the next try comes a second later.

## Attack

A guest split and merged its memory several times a second while it checked its disk and its buffers, through four migrations and two kills of the source's daemon, on QEMU 7.2 and 10.0. Nothing was found.
