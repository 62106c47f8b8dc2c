# A test's child hung on a socket that lingers

A run of the front ends' tests found this.

## How it showed

`a_stale_clients_descriptors_do_not_keep_the_rightful_guest_from_the_fixed_address` hung in 4 of 24 runs on a busy machine.

## Cause

The test's process is also the host. It started `qemu-io` while it had connections with lingering sockets in them. The child inherited those, and was sometimes the last to close one, in its `exec`. It never ran.

## Fix

The child starts before those sockets exist, and connects only afterwards. The test checks the same as before.

## Cost

None.
