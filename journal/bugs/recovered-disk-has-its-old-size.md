# A disk that was brought back after a resize had its old size

## How it showed

A disk's hosts lost their flash in the last step of a resize, and etcd was lost too. `disk add --recover --size NEW` found the new superblock, but made a disk of the old size.
`tandem recover` then looked for the journal in the old place, which had been zeroed, and the disk could only be discarded. In the simulator, a disk that was added again stopped
with "the volume has a later entry".

Found by the simulator, and traced to its cause by the review of eb67427.

## Cause

The superblock that a resize wrote at the new place held the entry as it was before the switch.

## Fix

It holds the entry as the switch will make it: the new size, the old journal's place, and an empty journal (`Owner::next_superblock`).

That alone would have been unsafe. The superblock is written before the switch, and stays there if the resize is given up. The disk then goes on using its old journal, which
a takeover from the new superblock would zero. So `disk add --recover` refuses such an entry while the old superblock is still there, and names the old size. A takeover zeroes the old superblock first, so its absence
shows that the switch was made.

## Test

`a_disk_that_is_forgotten_in_the_middle_of_a_resize_comes_back_with_the_size_of_its_journal` in `lab/e2e/tests/resize.rs` has both cases.

## Cost

None.
