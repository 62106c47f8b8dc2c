# The daemon no longer started at boot after `apt remove` and `apt install`

## How it showed

By reading the package's scripts.

Found by the review of eb67427.

## Cause

A removal disabled the unit, and only a first installation enabled it. dpkg calls an installation after a removal an upgrade.

## Fix

A removal only stops the daemon, and a purge disables it. An operator's own choice is thus kept too.

## Test

`lab/e2e/tests/package_scripts.rs` calls the scripts as dpkg does, with a stand-in for `systemctl`. It was not tried with apt on a real machine.

## Cost

Until a purge, a link to the missing unit stays in `/etc/systemd/system`.
