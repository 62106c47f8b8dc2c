# A detach without force succeeded under a guest whose relay had died

## How it showed

A tester of the front ends killed the relay, and ran `disk detach` before QEMU had reconnected. It succeeded, the sockets went, and the guest hung.

## Cause

The count of clients, and the test for closing the sockets, included only those absent clients that use NBD.

## Fix

Both include every absent QEMU. It is not simply added to the count: while an old relay hands a VMM over, that guest is both absent and connected, and would be reported as two.

## Test

`a_vhost_user_guest_keeps_its_place_when_only_its_relay_dies` in `lab/e2e/tests/guests/sharing.rs`.

## Cost

Under a QEMU without `reconnect` whose relay has died, a detach needs `--force`.
