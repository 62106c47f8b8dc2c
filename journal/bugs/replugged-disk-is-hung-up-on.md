# The relay hung up on a disk that was plugged in again

## How it showed

A tester of the front ends ran `device_del` and `device_add` on one chardev. The relay hung up with "Some of the memory regions intersect". Without `reconnect`, the disk hung for good.

## Cause

QEMU kept the socket, and its new device added every region again. The relay and the daemon still had the old device's.

## Fix

Both forget the regions at `SET_OWNER`, with which each device begins. Letting a region replace those that it overlaps would have kept regions that the guest had given up in between.

## Test

`a_device_that_is_plugged_in_again_on_the_same_socket_shares_its_memory_anew` in `crates/frontend/tests/frontend/vhost_relay.rs`.

## Cost

None.
