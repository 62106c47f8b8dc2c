# A dead owner's write changed a checkpoint that was on Ceph

## How it showed

Seed 420245737. An owner died with a write-through in flight. The next one fenced the image and made a checkpoint, which was on the array at once. 1.6 s after the fence the old write landed, and changed
that checkpoint. The same could follow `disk drain` and `disk detach`.

Found by the simulator.

## Cause

A placement group checks each request against the blocklist in its own OSD map. It must catch up only when a request comes from a client with a later map. So a group that the new owner had not
used could still take the old owner's write. Ceph's sources agree with the simulator here (`PrimaryLogPG::do_request` and `do_op`). The lag was not provoked on a real Ceph.

This was known, and was thought harmless, because a reader with the new map shuts the write out. But a backup program that connected before the ban may have the old map too, and can
then see a sector change in an image that Tandem has called still.

## Fix

A taker that has blocklisted a client brings its map to every placement group of the image's pool and data pool, and only then moves the fence (`SpreadBan`, and `rbd/groups.rs`). So the fence stops naming a client only when no group
will take that client's writes. If the taker dies first, the next one finds the same name, and does it all again.

The request is a listing of a tiny slice of the pool, one or two for each group. `profile rbd` allows that, even in one namespace.

| other option | why not |
| --- | --- |
| Read a byte of each object of the image | That is 262,144 requests for each TiB. |
| Do it after the takeover, before a drain or a checkpoint is reported | It would keep the takeover's speed. But the debt would have to pass from owner to owner, and to every command that calls a volume still. |

## Test

`a_late_write_changes_a_checkpoint_on_ceph` in `lab/sim/tests/rules`. On a real Ceph, `a_fence_brings_its_ban_to_every_placement_group_that_can_hold_the_image` in `crates/array/tests/rbd.rs` asks the OSDs
what they have served, and with which map. Its user has only `profile rbd` in a namespace, and its data pool has 21 groups.

The new rule alone also stops the stale owner in the story for `ConfirmFence`. That story therefore has the simulator spread no bans, and is otherwise as it was.

## Cost

A fence after a crash asks the monitors once more for each pool, connects to every OSD that leads a group, and makes up to two small requests for each group, 16 at a time. That has not been timed on a large cluster.
**It waits while any group of those pools is stalled or down**, even one that has nothing of the image. A migration, a detach and an orderly restart blocklist nobody, and cost what they did.

## Attack

Four owners in a row were killed on a real Ceph with two OSDs and eight groups. Each takeover took under 2 s, and had the last write. Groups that split or merge meanwhile were only read for, and nothing was found.
