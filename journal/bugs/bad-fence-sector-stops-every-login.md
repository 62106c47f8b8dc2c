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

## A passing error counted as a bad sector

A tester of that fix failed all of a LUN's reads for 4 s during a login. tgt calls any failed read a medium error, so the intact copy counted as missing.
A running disk then waited for etcd, and after a fail-over it unmapped no more.

The sector is now bad only if it fails again between two reads that succeed, of a sector 8 MiB before it. If those fail too, so does the login, which is tried again. That costs three more reads at a bad sector.
The test is `a_login_while_every_read_fails_does_not_take_the_copy_of_the_fence_for_bad`.

## What is left

By reading, a drive that is away still passes for a bad sector if the target's cache has that other sector and lacks the copy.

Logins still fail if the target has forgotten its keys too, or the sector takes no write, or that other sector is bad too. They also do on LIO, which reports a bad sector as it does a drive that is away.
