# Flash that had turned read-only kept its daemon from starting

## How it showed

A tester of the drives made a flash file's file system read-only, as ext4 does after an error. The daemon exited at every start, and its guests hung although their mirrors had all of their data.

## Cause

`EROFS` was taken for a mistake of the operator's, and a daemon runs without flash only if a device is at fault.

## Fix

`EROFS`, and the `EPERM` of a read-only block device, count as failures of the device if the path has this host's flash. On a path that has never been formatted they still stop the start: systemd's sandbox gives `EROFS` for a folder that the unit may not write.

## Test

`a_read_only_path_is_a_failed_device_only_if_it_has_been_flash` in `crates/runtime/src/flash/tests.rs`.

## Cost

Such flash is not read either, so a disk whose last copy is there waits until it is mended or copied.
