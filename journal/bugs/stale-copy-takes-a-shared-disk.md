# A stale copy took a shared disk

A reader of 0.6.0's promises found this among the limits, which said only that migrations by hand were not checked. Those under libvirt were not checked either.

## How it showed

A guest with a shared disk ran at both ends of a migration, as it does after a cut at the switch-over. The source's copy wrote on. The other copy's first write then took the disk, and the source's guest got errors.

## Cause

A shared disk's front end named no guest to the protocol, since there may be several. So whoever wrote at the destination counted as a tool, and needed no word of the source.
That reason had gone when [a migrating disk stopped taking a second guest](migration-strands-a-second-guest.md).

## Fix

While a shared disk is migrating, its front end names its guest, and the rules for [any other guest](cut-at-switch-over-lets-a-stale-guest-win.md) apply. The exemptions in `drop_arrival` and in a group's fail-over are gone.

- The disk still gets no ticket. At the destination it goes by the ticket of the guest's other disks, so that it follows them. With a number of its own, a source that libvirt had resumed would have kept it and lost the others.
- A source asks libvirt only about the guest that the migration began with. Another guest that runs on there is no reason to end the migration.

Giving the disk a ticket for the time of the migration was rejected, because any tool's write would void that.

## Test

`a_shared_disk_follows_its_guest_and_no_stale_copy` uses real guests over both front ends. `a_copy_gets_a_shared_disk_neither_from_its_sources_death…` and `a_shared_disk_follows_its_guest_during_post_copy` use libvirt.
The last three tests in `lab/sim/tests/rules/switch_overs.rs` have the protocol's part.

## Cost

A shared disk now waits where any other does. Without libvirt, an NBD guest's writes at the destination wait for `disk migrate --finish`, which the manual's steps already end with.
If the source runs 0.6.0, any guest's writes wait for the hook or for `--finish`. A fail-over to the destination ends the guest there unless the disk has followed it, even if its other disks have.

## What is left

[Saved memory is not checked](stale-memory-is-restored-without-libvirt.md#what-is-left-and-why) on a shared disk.
