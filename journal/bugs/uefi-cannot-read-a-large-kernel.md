# A UEFI guest could not read a large kernel

A tester of clients found this.

OVMF got an I/O error from a healthy vhost-user disk as it read a kernel image of 48 MiB, and the guest did not boot.

The device failed a request that was longer than 32 MiB and than 1 MiB for each of its buffers. It offers that `size_max`, but the limit binds only a driver that accepts the feature. OVMF does not, and reads a whole file into one buffer.
Long requests already went to the host in parts, so the limit is gone. Only virtio's own limit of 4 GiB remains. The fix costs nothing.

The tests are `a_uefi_guest_boots_a_large_kernel_image_and_is_saved_and_restored` in `lab/e2e/tests/guests/uefi.rs`, and `one_buffer_may_be_larger_than_any_request_that_the_host_takes` in `crates/frontend/tests/frontend/vhost_user.rs`.
