# A VMM that read no replies took vhost-user away from its host

## How it showed

A VMM asked for in-flight regions, on one connection after another, and read none of the replies. No guest on the host could then start, and a running one lost its disk when it was paused and resumed.

Found by the review of eb67427.

## Cause

Each reply carries a descriptor. The kernel counts unread descriptors against the user who sent them, even after the sender has hung up. Beyond the limit on open files, that user can send no more, and both the daemon
and the relay send some for every guest. The daemon also took that error for the relay's death, and started another.

## Fix

After a reply with a descriptor, the connection's thread does nothing else until the VMM has read it or closed its socket. An attachment has at most 16 threads, so it has at most 16 unread descriptors.
After 10 s the log says so.

The relay's messages to the daemon count too, and a daemon reads none while it waits for a ring to stop. Each connection could queue about 280, with up to 32 descriptors each. That socket now has the
kernel's least buffer, which holds about six.

The daemon starts a new relay only when the old one has hung up. The relay logs a connection that it refuses, and thins out its lines about an attachment after the first 16, as the daemon does.

## Test

`a_disks_vmms_can_leave_only_sixteen_of_the_relays_descriptors_unread` and `the_relay_queues_only_a_few_descriptors_for_a_daemon_that_is_not_reading`, in `crates/frontend/tests/frontend/hostile_vmm.rs`.
Without the fix they found 79 descriptors and 285 messages.

## Cost

A device's first start waits for one more pause, which begins at 0.1 ms. A VMM that runs as the daemon's own user can still use that user's count up by itself.

## What is left

That case has no test. With `guest_memory_in_files`, a VMM can also hold other guests up by sharing a file that hangs: [`hostile_vmm_stops_its_neighbour`](../../lab/known-issues/hostile_vmm_stops_its_neighbour.py).
