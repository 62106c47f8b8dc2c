# A sample of an RBD image could not see a change of ext4's superblock

## How it showed

A tester of the arrays changed the label of an ext4 on an image without a stamp, and rolled that back. The disk opened with the old block. Without `metadata_csum` it stopped.

## Cause

[Samples](rbd-rollback-goes-unnoticed.md#samples) used CRC-32C. All blocks that end in their own CRC-32C have the same one.

## Fix

They use the low half of CRC-64/NVME, which no common file system puts in its blocks.

## Test

`blocks_that_end_in_their_own_crc_have_different_samples` in `crates/array/src/rbd/samples.rs`.

## Cost

No release has stored samples. Those of an earlier build of 0.5.0 stop their disk, until they are removed as the manual says.
