# A full pool zeroed a clone's data, and broke librbd's journal

## How it showed

A tester of the arrays filled a Ceph pool and gave it room again. Up to 4 MiB that a clone had from its parent then read as zeros for good, in 2 of 15 tries with six disks.
On images with `journaling`, librbd's journal was left with a gap, and no host could log in again.

## Cause

Every request had `FULL_TRY`, so a full pool failed those that needed space, where it would have held all of them back in order. A first write to an object of a clone with a snapshot is two requests:
a copy of the parent's object, and the write. If the first failed and the second found room, the object had only the write. Appends to the journal went the same way.

## Options

| option | verdict |
| --- | --- |
| Drop `FULL_TRY` from all images | Opening an image is a write, so no disk could fail over on a full pool, and no trim could empty it. |
| Ask whether the pool is full before each write | The pool can fill just after the answer. |
| Force each copy first, with a compare-and-write that changes nothing | By reading, `rbd flatten` and `rbd migration execute` run in the owner's client and make the same requests. It does nothing for the journal. |
| Drop `FULL_TRY` only from the images that need order | Chosen. |

## Fix

`rbd/full.rs` has it. A clone, a migrating image or a journaled one is opened without `FULL_TRY`. When a write has waited for a second and the monitors call the pool full, the host is told "out of space",
and nothing more is sent until that write has landed. Leaving the write to its deadline would have banned a shared client, and a journaled image could not have logged in again.

If the pool is full at the login, the image is opened with `FULL_TRY`, and gets no writes. The host logs in again when there is room. A clone or a migrating image is opened read-only then, as [below](#a-flatten-on-a-full-pool).
An image that had to go without its lock on a full pool now also logs in again. Nothing used to take that lock.

This replaces the [earlier remedy](journaled-rbd-image-stays-full.md) for journaled images, whose appends no longer fail.

## Attack

A tester of the fix found two new waits on a full pool. `rbd snap rm` hung for an attached clone, because the lock's holder does that work. A clone now logs in again once its pool is full, for which each client asks the monitors every 10 s.
And the ban of a clone's client stopped a journaled clone that shared it. Journaled and migrating images now have clients apart from the rest.

## Test

The tests in `crates/array/tests/rbd_full.rs`.

## Cost

Such an image is opened twice at a login, with one question to the monitors. On a full pool its overwrites wait too, and a clone's client is banned once, as is any other's that moves.
A journaled clone cannot log in on a full pool, because the replay of its journal would write.

## A flatten on a full pool

A flatten or a migration that another program asks of an owner which logged in on a full pool still ran with `FULL_TRY`. An OSD had to refuse the copy of an object, and hear of the room before the empty write that follows it.
The image had to have a snapshot. A script showed that for a flatten, with a proxy that held the second request. The flatten failed for want of space, and the object read as zeros.

The script's clone had a data pool of its own. With a single full pool, `rbd flatten` waited until there was room, so the pool would have to fill again just after it had begun.

Such an owner now opens the image read-only. It cannot take the lock, so librbd hands it no work, and the other program makes the copies with a client that a full pool holds back in order.
That also removed the path by which a clone's trims got a client of their own. The cost is that those trims wait for room, and that no lock refuses a roll-back until the owner has logged in again.
`a_login_on_a_full_pool_is_given_no_flatten` and `a_login_on_a_full_pool_is_given_no_migration` hold it. The other remedies were only reasoned through:

| remedy | why not |
| --- | --- |
| Have the owner decline that work | librbd does whatever is asked of the lock's holder, and has no call to decline. |
| Go read-only only if the clone has a snapshot | One can be made after the login, through the lock's holder. |
| Have a clone with snapshots wait for room | Its `rbd snap rm` would hang again, which is how such a pool gets room, and its guest could not read after any ban of its shared client. A snapshot can also be made after the login. |
| Turn `FULL_TRY` off once the image is open | librbd copies the pool's handle at the opening, with its flags. |
| Hold the lock through a second handle, without `FULL_TRY` | No such handle can be opened once the header's pool is full, and one from before goes with its banned client. It would hold back `rbd snap rm`. Each trim would need the lock in the other handle, which would then take any flatten that came. |

Renewing a watch is a write too. The same tester restarted an OSD on a full pool, which left a clone without its watch. A roll-back that was waiting for room then won, while the owner's link stalled.
The clone's new login ended that while it took the lock. It no longer does, so such a roll-back is left to the stamp and the samples. Journaled and migrating images needed [another fix](full-pool-lets-a-journaled-image-roll-back.md).
