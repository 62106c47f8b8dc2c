# `disk add` put the journal inside a file system

## How it showed

A LUN of 2 GiB held an ext4 file system of that size, and was added with `--size 1800M`. The command succeeded. The journal then lay in the file system's free space,
and the guest had a disk that was shorter than its file system.

## Cause

`disk add` read only the 64 MiB that the journal would take, and took zeros for unused space. A file system's free space is often zeros. Data further on was not looked for at all,
although the guest lost it, and a later resize would have zeroed it.

## Options

- **libblkid** names many formats. But version 2.38, which Debian 12 has, gives the size of few file systems, and it wants a file descriptor where Tandem has an iSCSI session.
  The parts that it might read would have had to be copied into a sparse file first. It was not built. The size is one or two fields in each format.
- **Refusing every volume whose contents state no size** would refuse every encrypted volume. Operators would learn to pass `--force`, which turns the other checks off too.
- **Reading all that lies past the disk, always,** takes minutes on a large empty LUN, and still takes free space for unused.

## Fix

`disk add` reads the volume's first MiB, and refuses a size below what a label there describes (`crates/array/src/labels.rs`). It knows GPT, MBR, LVM, swap, ext2 to ext4, XFS, Btrfs, NTFS, exFAT and FAT.

It also refuses data past the journal (`crates/array/src/contents.rs`). It reads the last 128 MiB, where backup tables and RAID labels lie. If the volume begins with something that it
does not know, it reads everything past the journal. An earlier disk's journal does not count as data. `--force` skips both checks.

## What is left

Contents that state no size, and have only zeros from `--size` on, look the same as contents that end there. No byte of them is lost, but the guest gets a shorter disk than it had.

No check can close that. A disk of 32 MiB on a roomy LUN, and one of 128 MiB that ends in zeros, can be the same bytes on LUNs of the same size. The command is the same too, and is right for the first.
Refusing a LUN with much room to spare would refuse the first, as on any array that grows LUNs by whole GiB. It would still accept a LUN that was never grown, at 65 MiB less than its size.
The only other evidence is the operator's word, which `--size` already is. `disk resize` gives the guest its zeros back.

## Test

`a_size_that_ends_inside_a_file_system_is_refused_although_only_free_space_follows` and `a_size_that_leaves_data_past_the_journal_is_refused` in `lab/e2e/tests/volumes.rs`.
The tests in `labels.rs` make each format with its own tool, except LVM, whose tool takes only block devices.

## Cost

`disk add` reads 1 MiB more, and up to 128 MiB more on a volume with that much to spare. A volume with unknown contents has all its spare space read.
