# The daemon took a drive that held somebody's file system

## How it showed

A drive that had been a host's flash was given an ext4 image that was smaller than the drive. The host's `flash` still led to it. The daemon logged that the flash was partly erased, joined as new flash,
and changed 956 blocks of the file system. The same happened, with 973 blocks, when the flash was a drive's last partition and the path came to name the whole drive.

## Cause

One superblock was taken as proof that the drive was still flash. It proves only that the drive was flash once. The code that gives partly erased flash a new id never asked what had overwritten it.

The same mistake had other forms. `fdisk` changes only the first sector, so the flash even kept its id. Linux's RAID and bcache leave the first sector alone. A file that had lost both superblocks was taken
if any one record was left behind the new data.

## Options

| option | verdict |
| --- | --- |
| Refuse if the first superblock and its guard are gone, and the first MiB is not zeros. | It misses every format that leaves the guard, such as a DOS partition table. It also refuses flash of which only the first 64 KiB were zeroed, since records follow. |
| Refuse any unexpected byte near either end. | One rotten sector would then cost a whole device. |
| Ask `blkid`. | It also looks at places that hold guests' data, such as ZFS's at 128 KiB. A guest could then keep its host's flash from opening. |
| Look for signatures where no guest's data can be, and for anything but zeros in a part that was overwritten. | Chosen. The first covers formats that change little, and the second covers everything that is large, whatever its format. |

## Fix

`crates/runtime/src/flash/foreign.rs` makes both checks before a start writes anything. `tandem doctor` makes them too.

A drive that returns noise over a whole stretch cannot be told from an encrypted volume. That is a single failure, and must not keep the host's guests waiting. So the daemon does not exit: it runs without flash, as it does
for a failed device, and its log names what it found and where.

## Test

The tests in `foreign.rs` cover copied data at five places, each signature, `mkfs.ext4`, `mkswap` and `sfdisk`, and noise in each single page near the ends, which must cost nothing.
Two tests in `watch/tests.rs` required flash that was overwritten with other bytes to join as new flash. They now require that it is left alone.

## Cost

A start reads three more pages. Flash that noise has overwritten in part no longer offers its other records until the operator has zeroed that part.

## What is left

A format that is not in the list is overlooked if it spares a superblock or its guard at both ends, and has overwritten no whole stretch of marked segments. It looks like scattered rot.
A drive whose first and last MiB are zeros counts as blank, which is how the operator hands one over.
