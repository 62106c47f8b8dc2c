# One bad sector stopped every login

## How it showed

The sector with a LUN's copy of its fence became unreadable, and the disk's owner restarted. The disk was not served again. Who found it was not recorded.

## Cause

Every login read that copy, and gave up if it could not, for fear of letting a stale owner in. But the copy matters only after the target has forgotten its keys.

## Fix

While an owner's key is on the LUN, a medium error there counts as a missing copy. The host then asks etcd, checks the superblock, and writes the copy again, which heals the sector.
The copy may have said that the LUN ignores unmaps, so the new one says so.

A second copy would also cover what is left. It needs a new layout of the LUN, and was not built.

## Test

`a_bad_sector_with_the_copy_of_the_fence_stops_only_logins_that_find_no_owners_key` in `crates/array/tests/iscsi_errors.rs`.

## Cost

Such a disk's trims give no space back until it is removed and added again.

## What is left

Logins still fail if the target has forgotten its keys too, or the sector takes no write. They also do on LIO, which reports a bad sector as it does a drive that is away.
