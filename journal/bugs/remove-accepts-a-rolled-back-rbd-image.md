# `disk remove` accepted a rolled-back RBD image

## How it showed

A tester of the tools rolled back a detached image that had a stamp. `disk drain`, `detach` and `remove` all succeeded, and the removal erased the stamp.

## Cause

The commands read only the superblock, which no roll-back touches. Only an owner compared the stamp in the image.

## Fix

They compare the stamp and the samples too. The superblock keeps its entry, which `recover` needs, and only its stamp stops counting.

## Test

`an_image_cannot_be_rolled_back_under_its_owner_even_if_that_has_not_written` in `lab/e2e/tests/arrays/ceph.rs`.

## Cost

Each of these commands opens the image once more, and needs the OSDs of up to thirteen blocks.
