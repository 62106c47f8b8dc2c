# A journaled image was rolled back under its live owner

## How it showed

It was found by reading [an earlier fix](full-pool-zeroes-a-clones-data.md), which caused it, and then reproduced at 84210b9e. The pool of an attached, journaled clone was filled, and its OSD was restarted.
`rbd snap rollback` waited for room, and the owner's link stalled for 7 s as that came. The roll-back succeeded, and the running guest read older data.

## Cause

A full pool holds back every write of such an image, and so the renewal of its watch. The OSD drops the watch after 30 s. Any librbd breaks a lock whose cookie names no watch.

## Options

| option | verdict |
| --- | --- |
| Log in again, as a clone does | A journaled clone cannot log in on a full pool, and would be left with no lock and no reads. |
| Only keep a second watch | By reading, librbd counts only the watch that the cookie names. |
| Give the lock a cookie that is not librbd's, so that nobody breaks it | Snapshots would fail, and a dead owner's lock would need an operator. |
| Keep a second watch, and have the cookie name it | Chosen. To every other program and release it is an ordinary lock. |

## Fix

`rbd/spare_watch.rs` has it. Within about 15 s of its pool's filling, the owner opens the image once more, with `FULL_TRY`, and sends that handle nothing. One operation changes the lock's cookie, so the lock is never free.
After 5 s of room, in which the programs that waited for it are refused, the cookie is changed back. If the first watch has lapsed, the owner logs in again instead.

The first version changed the cookie back at the first sign of room. Its test restarted all OSDs at once, and found no watch at all in one of eleven runs on an overloaded machine.
The cause was not shown. The guess is that the monitors call no pool full while all of its OSDs are down.

## Test

`a_journaled_images_lock_stays_alive_if_its_osd_restarts_on_a_full_pool` in `crates/array/tests/rbd_full.rs`. A migrating image takes the same path, and was not tried.

## Cost

While its pool is full, such an image reads its lock and its watches each second. After a restart of its OSD, its requests wait for up to about 10 s more once there is room.

## An OSD that restarted first

If the OSD restarted a second after the pool had filled, no spare watch came. librbd's log showed the second opening stand still after it had read the pool's metadata, for as long as the pool held back the first watch's renewal.
The spare is now opened at the login, and only the cookie changes on a full pool. That costs such an image a third opening at each login.

Test: `a_journaled_image_has_its_spare_watch_before_its_pool_fills`.

## What is left

As at any login, the lock is free for a moment. Only [a stamp or a sample](rbd-rollback-goes-unnoticed.md) shows a roll-back that begins then.
