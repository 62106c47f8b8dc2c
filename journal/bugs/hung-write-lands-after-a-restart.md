# A hung write landed on the next run's records

## How it showed

Found by a tester of drives. A write hung on a drive's device, the drive came back as another device, and the daemon was restarted. The new run reused the segment, and the old write then landed on acknowledged records.

## Cause

Only the claim on the device kept a new run away, and the new device was free. No reopening is needed for that, only a path that leads elsewhere at the restart.

## Fix

Each drive id has a lock file in the state directory. Every ring registers that file, and the kernel keeps it open until the ring's last operation has ended, even after the process has gone. A run uses a drive only with its lock,
and gives it a new id only once nobody has the lock.

Noting the old device, and claiming that too, was not tried. It misses a restart without a reopening, and the device's node may be gone, or be another drive's.

## Cost

A drive stays out for as long as an earlier run's operation hangs. A start after a kill waits until the kernel has taken down the old rings. A run of 0.6.0, or one that cannot write its state directory, leaves no lock.

## Test

`a_restart_leaves_a_drive_alone_while_a_write_hangs…` in `lab/e2e/tests/drives.rs`, and `a_drive_is_neither_used_nor_given_a_new_id…` in `crates/runtime/src/flash/set/tests.rs`.
