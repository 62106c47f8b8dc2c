# A recovery fenced a LUN that another cluster had taken

A tester of the operator's tools removed a disk, added its LUN to a second cluster with a larger size, and restored the first cluster's etcd to before the removal. `tandem recover --yes` fenced the LUN, and the other cluster's guest waited.

## Cause

A volume without a superblock at the entry's place counted as the disk's own, since a first owner writes that in the background. The later fence then passed for a forgotten claim.

## Fix

An entry that has a stamp has had its superblock. If both slots are readable and have nothing of that disk, and the fence is later than the entry but shows no resize, the volume is not the disk's.

## Test

`a_volume_that_another_has_fenced_and_whose_superblock_is_overwritten_is_never_fenced`, in `crates/protocol/src/recovery/tests.rs`.
