# `disk remove` called a volume that had lost writes a plain image

A tester of the operator's commands put an older copy in place of a detached disk's volume. `disk drain` and `disk detach` said that it had gone back in time. `disk remove` exited with 0, and deleted the only record of the stamp.

The cause was that the command read the volume, but did not compare its stamp with the entry's. It now does, and fails with `volume-rolled-back`. That goes for `--keep-fence` too if the array answers, since that flag accepts no loss.
`--discard` still removes the disk, and `disk attach --accept-restore` accepts the volume as it is.

The test is `a_disk_whose_volume_has_gone_back_is_not_removed…` in `lab/e2e/tests/rollbacks.rs`. The check costs no further I/O, but removing such a disk now takes one of those two steps.

At first the check also refused a LUN that shows neither a fence nor a superblock, as one does whose journal a forgotten resize has moved. An existing test showed that. Such a disk is still removed on the ledgers' word.
