# A forged copy of the fence let a stale owner in

## How it showed

After a resize, the old place of the fence's copy is the guest's. A guest wrote a low fence there. An owner that had slept through the resize woke after the target had
restarted, took the LUN, destaged old data over new, and wrote its superblock into the guest's space.

Found by the review of eb67427.

## Cause

A login asked etcd only if it found no copy of the fence, and anybody can make a copy.

## Fix

The copy can refuse a login, but admits none. A host that finds no owner's key on the LUN, or no copy, asks etcd before it registers, and goes on in the same session.
A restart of the target ends that session, so any owner that etcd names later leaves a key that this login will see. The keys of `disk add`'s trial do not count.

Asking only before the registration would have opened another hole: the host can be paused on etcd's answer while the disk is removed, and then finds an empty LUN.
So a host that has preempted no owner, or finds no copy, asks again under its reservation, before its first write (`iscsi/entrance.rs`).

A secret in the copy was rejected. A guest can learn its disk's id, and the volume's next disk must be able to read the copy.

## Test

In `crates/array/tests/iscsi_fence.rs`: `a_copy_of_the_fence_admits_nobody_to_a_lun_that_has_forgotten_its_keys`,
`the_registrys_word_does_not_outlive_a_restart_of_the_target` and `a_host_that_pauses_on_the_registrys_word_writes_nothing_to_a_lun_that_was_given_back`.
The simulator's story for `ConfirmFirstFence` covers the owner's part.

## Cost

A disk's first login, and the first after a target has forgotten its reservations, read etcd twice. If etcd is away then, the disk waits for the array until it is back.

## Attack

Four clients wrote, trimmed and read against a model, on tgt and on LIO with `iblock` and with `fileio`, for two to four minutes each. Half of their blocks were forged fences or the starts of slots, and many lay where the
disk's journal had ended before. Again and again an owner was paused, the disk was taken over and grown, the target was restarted, and the old owner woke. It could reach etcd. Owners were also killed, some while the target stood still for 6 s.
No read was wrong, and every block was right at the end.
