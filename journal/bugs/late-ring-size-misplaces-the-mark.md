# A ring whose size followed its addresses had its mark in the wrong place

## How it showed

By reading, and then in a test. A VMM gave its rings their addresses first, and then their sizes, which QEMU never does. As a migration's source, its relay put the mark in the used ring's first entry. As a destination,
its relay looked there, and let a guest run whose memory was incomplete.

Found by a tester of [the fix for a ring without a size](ring-without-a-size.md#attack).

## Cause

The places of the mark and the tags depend on a ring's size. The relay copied that when it was given the addresses, and kept 0, or the size of the ring before.

## Fix

The relay neither judges nor marks a ring until it has both. A size from before the ring's last stop counts only once the ring starts without a new one. Whenever the size of a ring with addresses changes, the relay judges
the ring again, and moves the mark if a migration is under way. Nothing changes for a VMM that gives the size first.

Closing such a connection was rejected, since the vhost-user protocol prescribes no order.

## Test

`a_ring_that_is_given_its_size_after_its_addresses_is_marked_in_the_right_place` and `a_marked_guest_is_held_although_its_rings_are_given_their_sizes_last` in `crates/frontend/tests/frontend/vhost_relay.rs`.
The test between them guards a ring that is given no new size.

## Cost

A ring that gets its size in mid-migration is not tagged as idle. So its guest is held, even if it has made no request, when the source never stops its rings.

## Attack

A tester's VMM gave a real relay the size, addresses and base in every order, and also a wrong size first. It did so with and without an event index, after a stop and in mid-migration, while the daemon was killed 21 times between messages.
In 46 of 48 cases the mark was in its place alone, a guest with the mark was held, and one without it ran.

The other two showed a bug of this fix. With an event index the mark is in the ring's flags. If the size was corrected in mid-migration, before the device's first start had ended, the relay judged the ring again, and held the guest for its own mark.
It now clears that mark first (`a_ring_whose_size_is_corrected_in_mid_migration_is_not_held_for_the_relays_own_mark`).

The relay still judges a ring by the base that it has been given so far. A destination's VMM that gives the base last has its guest held if a request was waiting. QEMU gives the base before the addresses, and no other VMM is supported.

A second tester ran those cases again with that fix, and added sizes that change two and three times. All 60 passed, with 52 kills of the daemon.
