# A detached disk could not be changed while one host had no path to its volume

## How it showed

The first of three hosts was cut off from the array. `disk resize` of a detached disk waited until it timed out, after 80 s, although both other hosts could have made the change.

Found by a tester of [the fix for resizes that time out](command-overtakes-timed-out-resize.md#attack).

## Cause

The command asks the first live host to open such a disk. That host gives its claim up when it cannot log in, and the command then asked the same host again.

## Fix

The command passes over each host that has given the disk up, and begins again when none is left.

## Test

`a_detached_disk_grows_although_the_first_host_has_no_path_to_its_volume` in `lab/e2e/tests/resize.rs`.

## Cost

Each host that has no path still takes 10 s. While the array is away for all, hosts claim the disk in turn for as long as the command waits, so it uses an epoch every 10 s at first.
