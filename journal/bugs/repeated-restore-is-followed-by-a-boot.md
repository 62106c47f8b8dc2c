# A `virsh restore` that was repeated was followed by a boot

## How it showed

A guest that is marked for autostart had been saved, and etcd was away. Its `virsh restore` hung, and was interrupted and repeated. When etcd was back the guest was booted, and so its disks no longer matched the saved memory.
The same happened after one restore, if a `virsh start` had given up before it. Both showed under a real libvirtd.

Found by a tester of [the fix for a single restore](restore-is-followed-by-a-boot.md#attack).

## Cause

The hook's note of a restore was good for one `prepare`. libvirt makes the `restore` call at once, and only then waits for the guest's lock. So the first restore's failure replaced the second's note, and the second passed for a boot.
The process that an earlier start had left never looked for a note.

## Fix

A restore now has a file of its own, `GUEST.restoring` in the socket folder, which stays until the hook next lets that guest start. While it is there no hook leaves a process to start the guest, and one that is waiting already starts nothing.
A guest with a managed save is started as before, since `virsh start` resumes that.

## Test

`a_restore_that_waits_behind_another_is_not_followed_by_a_boot` and `a_restore_calls_off_the_boot_that_an_earlier_start_has_left_waiting` in `lab/e2e/tests/guests/libvirt.rs`.
`a_restore_that_cannot_be_noted_is_refused_if_a_boot_could_follow` now puts its obstacle at the new file's name.

## Cost

After a restore that was refused or gave up, a `virsh start` that gives up must be repeated too, and its error promises no start. That lasts until the guest has been started, or the socket folder is emptied, as `/run` is at a reboot.

## Attack

Under a real libvirtd, the repeated restore was followed by no boot. Nor was one that gave up because the host's daemon was dead, and it succeeded when it was repeated. A guest with a managed save was still resumed once etcd was back.

A second reader found the changed test as strict as before: only its obstacle has moved, with the note. Since [a restore is checked at once](forced-out-guest-migrates-back.md), the tests that take etcd away give up at libvirt's `restore` call, and no longer at `prepare`.
Both calls decide on a later start with the same code.
