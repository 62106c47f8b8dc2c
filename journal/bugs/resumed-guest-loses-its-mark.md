# A guest that is resumed in mid-migration can arrive without its mark

This is still open, and no fix has been tried. It is older than the idle tag.

## How it showed

With a made-up VMM. A guest was paused in its migration, and its rings were sent without the relay's mark. It was resumed, read its disk, and lost its relay before the dirty log was collected again. The destination let it run without the data that it had read.

## Cause

The mark that is set when a ring starts in mid-migration is recorded only in the dirty log, and so is lost with it. If the guest itself writes the mark's page, the mark is sent anyway.
By the ring's layout that is so for a Linux guest with QEMU's default of 128 entries, where the whole ring is in one page.

## Fix

None yet. QEMU takes the ring's base from the source's used index when it loses its back end, and migrates that. So a base that is ahead of the used index at the destination shows that the ring's page is stale.
But a device that has been stopped for a fault also reports such a base, and its guest must not be held. That has to change first.

## Test

`lab/known-issues/resumed_guest_loses_its_mark.py`.

## Cost

None.
