# An evacuated server could not resume

A tester of the clients found this.

## How it showed

While the host from which a server had been evacuated stayed down, `openstack server resume` failed, and the server went to ERROR.

## Cause

After a force, a daemon refuses an incoming QEMU that nobody has checked. The hook passed Nova's disks by, and a resume does not call Cinder.

## Fix

The hook now checks that restore, and then tells the daemon so. The forced-out guest cannot come that way, since its address has ended.

## Test

`an_evacuated_guest_is_suspended_and_resumed_while_its_old_host_stays_dead` in `lab/e2e/tests/guests/nova.rs`.

## Cost

One swap at such a resume.
