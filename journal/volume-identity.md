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
