# A takeover cut an RBD roll-back short

## How it showed

A tester of the arrays attached a disk during `rbd snap rollback`. The roll-back failed, and the guest read a mix of the snapshot's data and its own, although the image had a stamp.

## Cause

The login asked for the exclusive lock, and `rbd` gave it up and cancelled the rest. The stamp is in the last object, which had not gone back yet.

## Fix

A login waits while a live client has the lock, and names it. The stamp then shows the whole roll-back.

A roll-back that dies leaves the same mix, and its lock. So on an image with a stamp, a login breaks only the lock of a client that a fence has banned.
Otherwise the disk waits until the operator repeats the roll-back, or removes the lock.

The first fix broke that lock, and recorded a count that the image had never had, so that the disk stopped as rolled back. A tester of the fix then interrupted an `rbd flatten`.
The only way on was `--accept-restore`, which dropped acknowledged writes.

## Test

`a_login_waits_for_a_roll_back_and_then_notices_it` and `an_image_with_a_stamp_waits_until_a_lock_that_was_left_behind_is_removed` in `crates/array/tests/rbd_rollbacks.rs`.

## Cost

Ceph does not say what a holder is doing. So a disk also waits for an `rbd flatten` that has got the lock, and one with a stamp needs `rbd lock rm` after any program has died with it.

## A roll-back that began between the look and the request

That one was still cancelled, as reading the fix showed. librbd has no call that only tries the lock. But its changes of an image try it, and otherwise ask the holder to do the work.
So a login now sets a key of the image's metadata and removes it. It asks for the lock only if it has got it in that way, or if nobody has it.
A resize to the same size would write nothing, but the holder would carry it out too, on an image that it may just have shrunk.

Test: `a_program_that_gets_the_lock_just_after_a_login_has_looked_keeps_it` in `crates/array/src/rbd/image_lock.rs`.

Cost: each login changes the image's header twice, a migration's switch-over too. That was not timed. A host that dies in between leaves the key `tandem.locking` until the next login.

## A dead reader held up every login

A tester of that fix killed a program that only had the image open. For 30 s, a fail-over took 10.7 s in place of 0.7 s. librbd tells every watcher of each change of metadata, and waits 5 s for a silent one.

The two changes are now made on another thread. If they take over half a second, the login goes on once it has the lock and can read its own random value in the key.
Having the lock is not enough, since librbd may still be replaying the image's journal. Removing the key later would only have halved the wait.

Test: `the_lock_is_taken_without_waiting_for_a_watcher_that_has_died` in `crates/array/src/rbd/image_lock.rs`.

Cost: beside a dead watcher, a login takes half a second longer, and the image cannot be closed in the 10 s after it.

## A try that writes nothing

A journaled image that was opened on a full pool did not try the lock first, since a change of metadata would append to its journal. So its login could still cancel a roll-back.
A login now asks for a size of one byte less, and forbids shrinking. librbd takes a free lock or asks the holder, and either refuses before it journals or announces anything.
That replaces both fixes above, with their key and their thread, and their costs are gone.

Tests: `it_keeps_it_from_a_journaled_images_login_that_began_on_a_full_pool_too`, and `the_lock_is_taken_without_changing_the_image` in place of the test with a dead watcher.

## A snapshot hid half a roll-back

A tester of the tools killed a roll-back half-way, and then made a snapshot, which broke and freed the dead program's lock. The disk opened with old data at its start.
An image with a stamp now has [samples](rbd-rollback-goes-unnoticed.md#samples) too. A roll-back goes upwards, so half of them are kept for writes that lie below all later ones.

Test: `a_roll_back_that_has_not_reached_the_stamp_is_noticed_without_its_lock`.

## Half a roll-back that changes no sample

That went unnoticed once its lock had been freed. The stamp now lies [past every snapshot](rbd-rollback-goes-unnoticed.md#a-stamp-past-every-snapshot), where a roll-back's first step cuts it off.
