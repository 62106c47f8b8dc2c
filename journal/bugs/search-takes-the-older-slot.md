# A search for a moved superblock took its older slot

`tandem recover --size` left a grown disk stopped for good, although its LUN proved that size. Nothing was lost.

The search reads a LUN backwards, and took the first slot that it met. That is the second slot, which may still hold the entry from before the resize was finished. The bug showed once a resize
[stamped its zeros](volume-goes-back-unnoticed.md#a-roll-back-in-mid-resize), which changed the slot that the opening goes to. The search now takes the newer of the two.

`a_second_recovery_opens_a_disk_whose_resize_only_its_lun_knows_of_with_its_journal` in `lab/e2e/tests/resize.rs` fails without that.
