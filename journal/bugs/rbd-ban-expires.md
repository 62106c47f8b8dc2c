# A ban that another program had made expired under a new owner

## How it showed

By reading. `rbd snap create` breaks a silent owner's exclusive lock, and blocklists it for an hour. A new owner then relied on that entry. If the old one woke after the hour, the writes that
its librbd already had could land on newer data.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

## Cause

Ceph keeps the expiry of an entry that exists, so the new owner's ban of ten years changed nothing, and nobody looked.

## Fix

A taker reads the blocklist after it has added to it, and takes the fence only once the entry lasts for years (`bans::ban`). It replaces a short entry by removing it and adding it again. A write that lands
in between does no harm, since no new owner has used the image yet.

That is not so if the taker is paused before the removal, and another goes ahead. The monitors take a command from any client, blocklisted or not. So a taker first marks the fence's object, then looks at the entry again,
and removes the mark only when it has seen the long entry. Every taker looks at the entry first and for marks second, and waits while there is one. Either it sees the mark, or the mark's maker sees the long entry.

[Earlier attempts](../ceph.md#entries-that-pile-up) were a setting on the image, and a look at the fence after a pause. Waiting for the short entry to expire would have been safe too, but would have kept
a dead host's disks closed for up to an hour after any snapshot.

## Test

`no_fence_relies_on_a_short_ban_that_another_program_has_made` in `crates/array/tests/rbd.rs`.

## Cost

Each ban also reads the blocklist and the fence's attributes. Replacing an entry takes about two seconds. A user without `blocklistop=rm` waits for the hour to end, unless the operator removes the entry.
If a taker dies or loses the monitors in those two seconds, the disk waits until the operator removes its mark. `status` has the command in both cases.

## Attack

On a real Ceph, an owner was paused in the middle of a drain, and banned for an hour. The taker was then held, or killed, just before and just after its removal of that entry, and the old owner woke meanwhile. In all four cases
the disk had every write, no old write landed on a newer one, and the entry ended with ten years. A held removal kept another taker waiting, as it should. After either kill the disk waited until the mark was removed by hand.

No sound way was found to make that heal by itself.

- Another machine cannot tell a dead taker from a paused one, and librados sends an unanswered command again when it wakes. So not even a removal that has been seen to land is known to be the last.
- The mark cannot go as soon as the removal has been answered. A taker that saw the long entry just before that removal would then find no mark, and go ahead while there is no entry.
- The taker's own machine can see that it has ended, but would have to wait out what it had sent, which is an hour for the other entries. That is no help to a host that stays down. [It has been built since](dead-taker-leaves-its-mark.md).
