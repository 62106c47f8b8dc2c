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

A start reads the first 64 KiB, and two more pages. Flash that noise has overwritten in part no longer offers its other records until the operator has zeroed that part.

## What is left

A format that is not in the list is overlooked if it has no header in the first 64 KiB, spares a superblock or its guard at both ends, and has overwritten no whole stretch of marked segments. It looks like scattered rot.
A drive whose first and last MiB are zeros counts as blank, which is how the operator hands one over.

## Attack

Twenty tools were run on a loop device of 320 MiB whose first 128 MiB were flash, and a daemon was then started on it. It wrote over what eight of them had made: a ZFS pool, a dm-verity volume, LVM with its label in the third sector,
swap for 16 KiB pages, a Sun partition table, BFS, a tar archive and a cramfs image. ZFS matters most. It leaves the first 8 KiB alone, and so the first superblock, and its last labels need not reach the last guard.

A longer list would have mended those eight and no others. But Tandem writes only zeros and superblocks in the first 64 KiB, and nearly every format has a header there. So a start now also refuses a sector there
that has at least 64 zeros and at least 16 bytes which are neither zeros nor ours. Noise has too few zeros for that, and flipped bits change too few bytes. Rot that turned between 16 and 448 bytes of one such sector into noise
would be taken for a header, and the host would run without flash until the sector was zeroed. Only the cramfs image is still overwritten: it had 30 KB of dense data, and so looks like rot.

The runbook said that `wipefs` gets the records back. It leaves the rest of a header, and of an LVM label even the part that is looked for. The runbook now says what to zero.

The tests are `a_label_like_that_of_zfs_is_left_alone`, three more tools in `what_real_tools_make_of_old_flash_is_left_alone`, and `a_few_rotten_bytes_before_the_first_segment_cost_nothing`.

Sound flash was never refused. It held the only copy of 8 MiB of guest data made of signatures and marks, and kept its id and that data in each of these cases: a file that grew, a sparse copy, a file with holes dug in it,
a device that grew by zeros or by noise, sectors of 4 KiB, 0.3.0 and 0.4 in turn, and 25 kills of either release in the first third of a second of its start. An upgrade was also committed while one host's flash hung, and while
it failed every operation. Its guest waited 1.4 s at most, and the flash was raised once it worked again.

## Small formats with dense data

The cramfs image is now left alone too: more than 20 KiB of unexplained sectors in a row, from the first byte on, count as another format. `flash_that_data_was_copied_over…` has that case.

A limit of one page, anywhere before the first segment, was tried first. Two fault tests then failed: they require that 17 KiB of noise at the start, and noise that builds up in the unused pages, cost nothing.
Dense data of 20 KiB or less, with no known signature, is byte for byte such noise. It is still overwritten.

A second reader pointed out that cramfs has a magic. It is now among the signatures, which `a_signature_is_enough…` tests. The script asserts that a small cramfs image is left alone.

## Compressed files, and why the rest stays

gzip, xz, Zstandard, bzip2, zip, SquashFS and OpenSSL's encrypted files now have signatures too. `what_real_tools_make…` has a gzip file, which was overwritten before.

What remains is 20 KiB or less with no known signature, such as a raw key or plain dm-crypt, and the script now shows that. No rule on the drive's bytes can spare it: the same bytes arise from rot, which must cost nothing.
Going on with the drive but leaving those bytes alone was considered. They cover the first superblock, which would then never be mended, so the next rot at the other end would cost the drive.

Leaving such a drive out until `host drive add` was then tried, by refusing any dense data in its first sector. `noise_in_any_one_page_costs_nothing` and `flash_stops_counting_exactly_when…` failed, and rightly.
One garbled sector would cost a host its whole drive, where today either superblock is enough. If the other copy were lost as well, the disk would wait for an operator with all of its records intact.
A host with one drive would run without flash, and such a run cannot take `host drive add`. That is a common fault made worse, to spare data on a drive that the config still gives to Tandem, so the change was undone.

## Why it is a limit

One more remedy was weighed, and not built: the daemon never rewrites a garbled superblock by itself, and the drive runs on its other one, with an alert, until a command mends it.

It does not close the case. The superblock is only 4 KiB of what the daemon writes. The same 16 KiB were put 1 MiB into a stopped host's flash, and the first 8 MiB of guest writes overwrote them with ordinary records.
A free segment holds old guest data, which can be any bytes, so not even a read before each write could tell another user's data there.

It also makes one host's failure need an operator. A start's mending is what keeps two garbled sectors, years apart, from adding up. Without it the second costs the drive its id, and a block device, which has no label, is then refused as somebody else's, so its daemon does not start.
`noise_in_any_one_page_costs_nothing` requires that this history costs nothing. The guards could stand in for both copies, but 0.5.0 would not open such a drive, and the records would still overwrite the other user's data.

Saving the garbled sector to the state directory before mending it would need no operator. But it saves only the same 4 KiB, and what it copies may be somebody's key.

So a drive that the config gives to Tandem is Tandem's. Take it out of the config, or run `host drive remove`, before giving it to anybody else.
