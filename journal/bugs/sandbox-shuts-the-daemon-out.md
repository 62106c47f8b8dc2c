# The unit's sandbox shut the daemon out of its own files

A tester of the packages found two cases.

- A flash file on a file system that was mounted while the daemon ran was read-only at the next start. Its host called the flash failed, and dirty disks waited.
- After `/etc/tandem/certs` was deleted and unpacked anew, the daemon could not write the revocation list, and that machine's etcd admitted nobody.

## Cause

`ProtectSystem=strict` fixes at the daemon's start which folders are writable.

## Fix

The unit has no `ProtectSystem`. The daemon has no capability and is not root, so files' modes already keep it out of the system. `full` or `yes` would have left the same faults under `/etc` or `/usr/local`.

## Test

`the_daemons_unit_makes_no_folder_read_only`, in `lab/e2e/tests/package_scripts.rs`. The tester's two scripts, which run the packages under systemd, no longer show the bugs.

## Cost

A daemon that has been broken into can write wherever its user may, such as in a folder that is open to all.
