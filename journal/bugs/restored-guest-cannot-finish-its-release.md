# A release could not be finished once its paused guest had been saved

The developer of `guest release` found this [in a trial](../adopting-guests.md).

## How it showed

`guest release` and its stand-in were both killed in the pause. The guest got a managed save, as it does when its host shuts down, and was started again. A repeated `release` removed the Tandem disk, and QEMU then refused to copy the overlay. The guest stayed paused for good.

## Cause

QEMU keeps a restored guest's disks inactive until that guest first runs, and starts no block job on them. The guest was restored paused.

## Fix

If libvirt shows such a guest and Tandem still has its disk attached, `release` lets it run for a moment before it removes the disk. What the guest writes then goes to the overlay, which is copied to the volume as before. A guest that its operator had paused runs for that moment too.

A guest that was saved after the disk's removal is refused by the hook, since there is no such disk. That case was not run.

## Test

`a_release_is_finished_after_its_paused_guest_has_been_saved_and_restored` in `lab/e2e/tests/guests/adoption.rs`.
