# The hook misspelled one of libvirt's endings

## How it showed

`virsh snapshot-revert` ended a running guest's QEMU, and that run's ticket stayed valid. `virsh destroy` voided it.

## Cause

The hook looked for `from-snapshot` in libvirt's log, and libvirt writes `from snapshot`. The unit test had been written from the same belief as the code.

## Fix

The spelling is mended. `lab/e2e/tests/guests/libvirts_words.rs` now gets each of these from a real libvirt: the four endings that leave no memory, the description of an internal snapshot, the states and jobs that the daemon asks about,
and the signs of a disk that libvirt does not follow. No other word was wrong. The endings `saved` and `migrated`, an image's header and the names `libvirtd` and `libvirt_iohelper` are met by the tests in `tickets.rs`.

## What is left

The two reasons for a pause in post-copy are only looked up in virsh's program, since post-copy needs `userfaultfd`. No test runs `virtqemud`.
