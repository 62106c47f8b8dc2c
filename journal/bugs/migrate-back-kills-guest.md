# A guest that was migrated there and back lost its disk

## How it showed

An NBD guest migrated from h1 to h2 and did not write there. `disk migrate --to h1` then succeeded, and printed the old attachment's addresses.
On its way back the guest wrote once, which moved the disk to h2 and ended that attachment. On h1 it got I/O errors for good.

Found by the review of eb67427.

## Cause

`migrate --to` was done at once if the disk was attached to that host, even if it was on its way elsewhere.

## Fix

The source refuses it with `migrating`, by the rule of [forced-attach-spares-destination.md](forced-attach-spares-destination.md). So the second
`migrate --to` of this story is now refused, and the guest runs on at h2.

## Test

`the_source_takes_no_guest_until_the_migration_is_settled` in `lab/sim/tests/intents.rs`.

## Cost

An idle NBD guest needs `disk migrate --finish` before it is sent back, as it already did before it was sent to a third host.
