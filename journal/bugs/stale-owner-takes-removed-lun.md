# A stale owner reserved a LUN that had been given to somebody else

## How it showed

A host was cut off while it owned a disk, which was failed over and removed. When the host reached the SAN again, it preempted the owner of the LUN's next disk, and that disk stopped.

Found by the review of eb67427.

## Cause

A login took the reservation first, and read the copy of the fence or asked etcd only afterwards. A new disk of another size does not find the old copy, so its epochs began
again from zero, below the stale owner's.

## Fix

A login reads the copy before it registers, and stops if that is higher. If the copy has been overwritten, or the LUN has no owner's key, it
[asks etcd first](forged-fence-lets-stale-owner-in.md). `disk add` also starts above the epoch of every entry that etcd has for the volume, so the keys themselves stop a stale owner.

A host that is paused between its last look and its registration, for the whole of a fail-over and a removal, can still reserve the LUN, since SCSI has no conditional
registration. It writes nothing, and the LUN's next disk outranks it.

## Test

`a_stale_owner_does_not_reserve_a_lun_that_was_given_back_on_tgt` and `_on_lio`, in `crates/array/tests/iscsi_fence.rs`, which include a next disk with the stale owner's epoch.
`the_epochs_of_a_luns_next_disk_start_above_those_of_the_last_whatever_its_size`, in `lab/e2e/tests/san.rs`.

## Cost

`disk add` reads every entry in etcd.
