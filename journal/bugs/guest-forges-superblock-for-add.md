# `disk add` believed a superblock that a guest had written

## How it showed

A disk was removed, and its LUN was added again with a smaller size. Its guest had left a made-up superblock at the new journal's place, with an epoch of 2^64 - 2.
`disk add` asked for no flag, and started the new disk at that epoch. The attach then aborted the daemon, which aborted again at every start.

Found by the review of eb67427.

## Cause

A slot needed only its checksum. A new disk starts at the epoch in the slots, because a copy of a volume may have its superblock without its fence.

## Fix

A slot whose entry fails `Entry::check` counts nowhere. `disk add` also believes no slot that is more than 2^20 epochs past the fence, or whose journal would end
past this one. Such a slot is foreign data: it needs `--force`, and gives no epoch. Nothing is erased.

No secret can tell a credible forgery from the real thing, since `disk add --recover` must work when the volume is all that is left. So etcd is asked: if the last
disk to fence the volume was larger, the place was its guest's, and no disk is brought back from there.

## Test

The two tests in `lab/e2e/tests/volumes.rs` that use `forge_superblock`.

## Cost

A credible forgery can still spend 2^20 of a LUN's 2^28 epochs at each `disk add`, and can spare the forger's own data the warning that the journal will overwrite it.

## Attack

Three ways past this fix were tried on real processes, and all three worked.

**A forged copy of a LUN's fence** gave the new disk the last epoch that a key can hold. Now a copy that would spend half of the epochs, and that no disk in etcd explains, is data. It needs `--force`, which
zeroes it. A lower one is still inherited, since it may be all that keeps out the owner of a disk that etcd has lost. So a guest can spend half of a LUN's epochs, once. A copy whose key is not Tandem's is no copy.

**`disk add --recover` at too small a size,** with etcd lost, believed the guest's entry, and so its frames. Nothing in a slot can show who wrote it. But a guest's space ends before its own disk's superblock,
so the last superblock on a volume is no guest's. The command now reads the rest of the volume, from its end, and refuses if a larger disk has served there. It names that size. A volume that really was added
again with a smaller size looks the same, and needs `--force`. The cost is that read, which is long if the volume is much larger than the disk.

**`tandem recover` after a resize that etcd and every ledger had lost** opened the disk at its old size, because the guest had put the old superblock back. The fence shows that a disk may have grown, and no guest can
write it. In that case alone the recovery makes the same search. If it finds a later superblock it reads the old place as zeros, and so stops the disk as it does without the forgery.

`disk add` also failed to note that a disk is not its volume's first, which the simulator's did, so its owners' fences never said that the journal may have moved. It does now.

The tests are `a_copy_of_the_fence_that_a_guest_made_up_is_data_and_spends_no_epochs`, `no_recovery_believes_the_old_superblock_that_a_guest_has_put_back_after_a_resize` and
`a_disk_that_is_not_its_volumes_first_says_that_the_journal_may_have_moved`.

## The credible forgery

A slot now gives a new disk no epoch at all if etcd knows the volume's last disk, and that disk's guest had the slot's place. The test is `a_credible_superblock_in_a_removed_disks_data_spends_no_epochs`. It costs `disk add` one more listing.

A forged copy of a LUN's fence can still spend up to half of its epochs in all. Disbelieving it in the same way was rejected: it may be a real disk's that etcd has lost, whose owner would then outrank the new one.
