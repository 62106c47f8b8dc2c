# A paused guest that was migrated whole could never be resumed

## How it showed

On QEMU 10, a guest was paused and its host's relay was killed. Later the guest was migrated, still paused, and the source was quit. The destination's relay took its memory for incomplete, and held it for good.

Found by the review of eb67427.

## Cause

The relay marks each running ring as a migration begins, and clears the mark when QEMU stops the ring and so collects the dirty log. When QEMU 10 reconnects it starts the rings, although the guest is paused.
At the switch-over the guest is stopped already, so QEMU does not stop them, and the mark arrives.

## Fix

A wrong guess here runs a guest on wrong memory, so the destination needs a proof that nothing was lost. The back end writes a guest's buffers only for a request. So it is enough to prove that the ring had none.

When the relay marks a ring that has no unfinished request, it also sets the top bit of the available ring's last entry, which no head has. If the guest makes any request afterwards, the last entry is one that the guest has written, without
that bit. QEMU tracks the guest's own writes whatever happens to the relay. So the destination lets a marked ring pass only if it is idle and its last entry has the tag.

A ring that is marked already gets no tag, since it may have lost pages. The guest may be running, so the bit is set atomically, and is taken back if the ring has moved meanwhile. The daemon ignores it in a head.

| not chosen | why |
| --- | --- |
| Set the mark only at the first request | The mark would travel in the same log that gets lost |
| Keep the ring's index in the mark | It repeats after 65,536 requests |
| Tell the operator to kill the destination's relay | That also runs a guest whose memory is wrong, and can hang paused neighbours on QEMU 7.2 |

## Test

In `crates/frontend/tests/frontend/vhost_relay.rs`, `a_marked_guest_runs_if_it_has_made_no_request_since_its_migration_began` fails without the fix.
`a_marked_guest_is_held_if_it_has_made_any_request_since_its_migration_began` and `a_ring_with_an_unfinished_request_is_not_tagged_as_idle` show that it lets no more through.

## Cost

The relay writes one more field that the virtio specification gives to the driver, in an entry that has been used. A head of 32,768 or more is no longer a fault by that bit alone.
A guest is still held, perhaps needlessly, if it used the disk during the migration, lost its relay, and was paused before QEMU reconnected. That is [the case of a relay that is killed in a migration](killed-relay-fails-migration.md).

## Attack

A guest with two disks, and a VMM that starts its rings one by one, [both broke it](idle-disk-leaves-a-held-guest.md), and are mended.
An older hole, in the mark itself, [is mended too](resumed-guest-loses-its-mark.md). So is the tag on [rings that a reset has replaced](reset-device-loses-its-mark.md).
