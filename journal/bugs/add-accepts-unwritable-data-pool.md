# `disk add` accepted an image whose data pool it could not write

## How it showed

A tester of the arrays added an image with a separate data pool, as a user with only the documented capabilities. The disk acknowledged writes, and could not drain them.

## Cause

The command tried a write only in the image's own pool.

## Fix

It also asks the data pool to change an object that does not exist, which only a user with the right is told is missing.

## Test

`an_image_whose_data_pool_the_user_cannot_write_is_refused` in `crates/array/tests/rbd.rs`.

## Cost

None.
