# A slowed disk's drafts expired, and crossed the link twice

The simulator's test `large_writes_that_a_full_cache_slows_cross_the_link_once` found this, when one more write of the superblock shifted its timing.

The test allows 31 of 640 records to be sent whole. It had passed only by its seed: with twelve seeds, the code before that shift sent 18 to 67.

Each sweep took the flash just below the level at which disks are slowed. The disk then staged a whole window, was slowed after a few records, and the other drafts outlived their one second of trust.
A disk that is about to be slowed now stages only what fits below that level. The test is unchanged.

Two guesses were wrong. Drafts of one record made it no better, and neither did staging by the rate of destage.

The fix costs nothing on flash of over 1 GB, where a thousandth is more than the window.
