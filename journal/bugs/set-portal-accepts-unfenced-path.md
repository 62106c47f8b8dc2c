# `disk set --portal` accepted a path under another reservation

## How it showed

Two controllers exported one LUN without sharing reservations. The second was accepted as a portal before the first attach, and while the first was down.
After a fail-over, the old owner destaged old data over new through it.

Found by the review of eb67427.

## Cause

The check only compared the holders that it read. It skipped a first portal that was down, as `disk add` did too, and took "no holder" on both for agreement.

## Fix

A new portal is accepted only if the reservation is held there by a key of this disk: one whose epoch is above zero and no higher than the entry's. That needs no other
portal, so a dead one can still be gone round. Those that answer must agree, as before. `disk add` now waits for every portal.

## Test

`a_portal_is_refused_unless_it_shows_the_disks_own_reservation`, in `lab/e2e/tests/arrays/paths.rs`.

## Cost

A disk that has never been attached takes further portals only from `disk add`. If a target forgets its reservations and also loses every known portal, no new one can be
added until one of those is back.

## Attack

**A controller that had kept an earlier disk's reservation was still accepted.** Two tgt servers had one file. A disk was used through the second, removed with `--keep-fence`, and added again through the first. With the first down,
`disk set --portal` took the old key on the second for the new disk's, since its epoch was lower. Now the holder must also be no lower than the copy of the fence, which both controllers read from the one medium, and the disk must have opened once
(`a_new_portal_is_refused_if_its_reservation_is_older_than_the_mark` in `crates/array/tests/iscsi_errors.rs`). So the command waits while the drive is stalled.
