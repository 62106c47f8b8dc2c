# A `virsh restore` that gave up was followed by a boot

## How it showed

A guest that is marked for autostart was saved with `virsh save`. Its `virsh restore` failed, because etcd was away. When etcd was back, the guest was booted, and so its disks no longer matched the saved memory.

Who found it was not recorded.

## Cause

A hook that gives up on such a guest [leaves a process](virsh-list-hangs-behind-a-boot.md) that runs `virsh start` later. `prepare` looks the same for a restore and for a boot.

## Fix

The hook now takes libvirt's `restore` call too, and leaves a note of it. No start follows a restore that gives up, unless the guest has a managed save, which `virsh start` resumes.

## Test

`a_restore_that_gives_up_is_not_followed_by_a_boot` in `lab/e2e/tests/guests/libvirt.rs`.

## Cost

The restore must be repeated. The hook looks for a managed save in `/var/lib/libvirt/qemu/save`, and where libvirt keeps them elsewhere, that guest must be started again by hand.
A `virsh start --paused` that gives up is [still followed by a plain start](paused-start-is-followed-by-a-boot.md).

## Attack

The note needs the daemon's socket folder, which is missing on a machine whose daemon has not run since it came up. The hook passed over that failure, and a boot was promised after all. It now refuses at once to restore a marked guest if it cannot leave the note.
The test is `a_restore_that_cannot_be_noted_is_refused_if_a_boot_could_follow`.

A second attack, under a real libvirtd, found no boot after a single restore. But one followed [a restore that was repeated, or that came after a start which had given up](repeated-restore-is-followed-by-a-boot.md). That is fixed.
