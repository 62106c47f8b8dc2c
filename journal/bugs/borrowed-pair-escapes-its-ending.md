# A LUN used sessions that no taker would end

## How it showed

A tester of the arrays gave a host three LUNs of one target: one with a portal of its own, and two with the same portals in opposite orders. After a takeover and `disk remove`, the dead host's held writes landed on drained data.

## Cause

A further pair's ISIDs follow from the URI of the LUN that logged it in, and any LUN with that portal joined it. A taker works the ISIDs out from its own disk's URI, so it ended sessions that nobody had.

## Fix

A LUN joins a pair only if that has names which follow from its own URI. Having takers end the names of every portal would miss a portal that has since been taken away.

## Test

`a_taker_ends_the_sessions_of_a_lun_whose_neighbour_has_its_portals_in_another_order` in `crates/array/tests/iscsi_sharing.rs`.

## Cost

Such a host has one more pair of sessions. A host that has not been upgraded still joins the wrong pair.
