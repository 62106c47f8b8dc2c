# Knowing a volume by what it is

## The problem

0.2.0 knew a volume by its address. One tgt LUN, added as `127.x.y.1` and again as `127.x.y.01`, became two disks, and each read the
other's writes. A LUN that an administrator maps in another's place would have been destaged to. And a `--size` that was too small
put the journal over the guest's file system.

## A LUN

| option | why not, or why |
| --- | --- |
| Normalise the address | A second portal, a second target name or a second LUN number still leads to the same LUN. |
| Write a label on the LUN | A volume with no spare room has no place for one, and an array's clone copies it. |
| **The WWID from VPD page 83h** | It is what multipath software trusts, and reading it writes nothing. |

The best designator is stored: NAA first, and the longer of two. A login accepts the LUN if *any* of its designators is the stored one,
so firmware may add more. The check comes before the session registers its key, since even that would disturb the other LUN's owner.
The price is that two tgt servers with default settings claim one WWID, and the second LUN is refused with advice on `scsi_id`.

The first guess was that a target announces a swap with a unit attention. On tgt, all 16 writes that were sent over a live session after
a swap succeeded, on the wrong LUN. SCSI has no write that is conditional on a LUN's identity, so the window can only be bounded. A write
now goes out only if the reservation was seen within the last second. And a durable write is followed by a look at the reservation, as reads
and flushes already were, which costs write-throughs and journal frames a second round trip.

## The test array

An inode's number would also see through hard links, but changes when the folder is copied or a file system that injects faults is
mounted over the file. So the identity is a random number, in a file beside the real path. A file with several hard links is refused
when it first needs an identity.

## What lies past `--size`

Zeros are free to take, and so is an old journal, or nobody could add a removed disk again. The fence's copy alone does not prove one:
a LUN with exactly 64 MiB to spare has it where a disk that is 1 MiB smaller would, and a plain image may have grown over the
journal since. So each sector is judged. A frame's header counts only at the offset that its stated position wraps to, and it excuses
512 KiB: the largest frame, and the rest of an older one behind it. Data that was later written within that reach of a surviving
header goes unnoticed.

## What `disk add` checks on a LUN

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

The first 40 GiB become the disk, data and all. The 64 MiB after them, and one more sector, **are overwritten**: they hold
the array journal and a copy of the fence. `disk add` reads them first, and goes on only if they hold zeros or the journal of
an earlier disk of the same size, as its checksums show, or with `--force`. If a disk has used its journal, `disk remove` zeroes the pieces of frames that no checksum could show. With exactly 64 MiB to spare, the journal shrinks to make room for that sector.
With less, `disk add` says by how much to grow the LUN, and changes nothing. `--size` is required, because the end of a LUN in use
is its guest's: a backup partition table is there, for one.

`disk add` also refuses a size that is too small for what the LUN holds. It reads the size from a GPT or MBR partition table, an LVM label, a swap area,
and an ext2, ext3, ext4, XFS, Btrfs, NTFS, exFAT or FAT file system. It also looks for data past the journal, in the LUN's last 128 MiB. If the LUN begins with
anything else, such as an encrypted volume, it reads all that lies past the journal, so give it a longer `--timeout` if the LUN is much larger than the disk.
Such contents do not state their size. If they have only zeros past `--size`, nothing shows that the size is wrong.

Any multiple of 512 bytes will do. A size is *round* if it is a whole number, up to 2,048, of MiB, GB, GiB or TiB. The journal of any other
is shorter, by less than 1 MiB on a disk under 2 GiB and by up to 33 MiB on a larger one. That puts the copy of the fence in one of the few places that
`disk add` searches for a forgotten disk: about 4,000, and 32 more for each GiB of the LUN. A resize that reaches no further such place leaves the
journal's end where it is. Version 0.2.0 could end a journal in any sector, so `disk add` also reads all within 128 MiB of the new journal's end, and of where a journal would end at the size that the LUN's contents state, and the LUN's last 128 MiB.
No new disk keeps such a layout, and an upgrade cannot be committed while an existing disk has it.

Once the disk is in etcd, `disk add` writes the journal's first superblock, and records its stamp. A host that gets an old entry from a restored etcd then notices if the journal has moved since.
So copy any image onto the LUN before you add it. A LUN that is overwritten afterwards counts as one that has gone back in time.

`USER%PASSWORD@` in the URI works too, but shows in `ps`. Either way the password is kept in the disk's entry in etcd,
where every host and admin of the cluster can read it. Logs, `status` and `disk show` leave it out. iSCSI itself is not encrypted.

`disk add` first makes every check that the LUN's present user cannot notice. Those read the LUN, flush it, and try PREEMPT AND ABORT between two keys that hold no reservation.
`--dry-run` stops there, so you can run it while a guest still uses the LUN. To add it without stopping that guest, use `tandem guest adopt`.

Only if nothing else refuses the LUN does the command try the fence. It logs in twice, has one session fence the other, and checks that the loser
cannot write. **Any other initiator's writes fail during that trial.** It can still refuse a target that does not enforce its reservations, lacks LOGICAL UNIT RESET, or shows different reservations at its portals.
With `--recover` on a LUN that is still reserved, it is also the trial that finds a lack of PREEMPT AND ABORT.

A disk knows its LUN by its WWID, and not by its address. No two disks of a cluster can have the same one. Every login checks it
before anything is written, and so does a session when the target reports a change to its LUNs. If another LUN has been mapped
at the address, the disk waits and `status` says so, until the right one is back.

**Do not swap the LUN of an attached disk.** Some targets, tgt among them, do not tell a session that is logged in. A host therefore looks at its reservation before each write,
and writes that wait together share a look. Those that are on their way during the whole swap can still land on the new LUN, unless that LUN is reserved.
The disk loses nothing, since no write counts until the host has seen its own reservation afterwards.
