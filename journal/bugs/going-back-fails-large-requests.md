# Going back to 0.3.0 failed a guest's large requests

## How it showed

A tester of upgrades booted a vhost-user guest before the commit, and took its host back to 0.3.0. Each request of over 32 MiB then failed.

## Cause

0.4.0 raised a buffer's limit to 1 MiB in any format. A guest reads its limits once, and 0.3.0 takes no request of over 32 MiB.

## Fix

Until the commit, a device allows 31 buffers of 1 MiB. FreeBSD refuses the earlier, smaller buffers, and 32 would overflow a count in some releases of SeaBIOS.

## Test

`a_guest_that_may_go_back_to_0_3_is_told_of_no_request_that_would_fail_there` in `crates/frontend/tests/frontend/vhost_relay.rs`.

## Cost

A guest that starts in mid-upgrade splits scattered I/O into requests of 31 pages, until its QEMU is restarted.
