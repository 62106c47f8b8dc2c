# Under the packaged unit, QEMU could not reach another `socket_dir`

## How it showed

A tester of the packages ran the daemon as its unit does, with a `socket_dir` that did not exist yet. A client in the daemon's group could not open the printed address. If the path was long, not even root could.

## Cause

The daemon asked for mode 0750, which the unit's umask made 0700. And a path that is too long for a socket goes through a link in `/tmp`, of which the unit gives the daemon a private one.

## Fix

The daemon sets the mode of each folder that it has made. One that exists keeps its own, so a folder that an earlier release made needs `chmod 750`.

## Test

`the_daemons_group_can_enter_the_folders_that_it_makes_whatever_the_umask` in `crates/frontend/src/listener.rs`.

## Cost

None.

## The long path

The link is now in `/run/tandem` if systemd has given the daemon that folder. A daemon that is run by hand may be unable to write there, and keeps its link in `/tmp`. libvirt's hook knows both.
The test is `under_the_packaged_unit_a_long_address_avoids_the_private_tmp` in `crates/frontend/tests/frontend/sockets.rs`.
