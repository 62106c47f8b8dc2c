# `disk remove --discard` wrote its fence into the data

## How it showed

A tester who followed leads from the journal grew a disk, restarted its target, and restored etcd from before the resize. A discard then overwrote one sector of drained data.

## Cause

The discard fenced the LUN as the restored entry laid it out, and wrote the fence's copy at a place that had become the guest's.

## Fix

A discard writes that copy only over an earlier one. It takes the reservation either way, so an owner that is cut off from etcd is still shut out.
Skipping the whole fence when the superblock is missing would have let such an owner go on.

## Test

`a_discards_fence_leaves_a_guests_data_where_its_copy_once_was` in `crates/array/tests/iscsi.rs`.

## Cost

None. A host that finds a LUN with neither keys nor a copy asks etcd before it fences.
