# A release cut a grown disk to its old size

A tester of clients found this.

An adopted disk was resized, and later detached and removed by hand. `guest release` then gave the guest a `<slice>` of the size at the adoption.

Without an entry, the size came from the record in the guest's definition, which no resize updates. The release now also reads the tombstones of the disks that the volume has had, and takes the largest size that fits on it. It goes by the volume's identity, since a name can be used again for another volume.

A release that finds its disk removed must now reach the volume, and needs the CHAP password for that.

The test is `a_disk_that_has_grown_and_been_removed_by_hand_is_released_whole` in `lab/e2e/tests/guests/adoption.rs`.
