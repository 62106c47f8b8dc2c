# One VMM stopped the relay from taking any guest's connection

## How it showed

A VMM filled its 16 places in the relay, and opened more connections in bursts. One in each burst had a lingering TCP socket attached to an unread byte. The relay's main thread stopped, and no guest could start or arrive.

Found by the review of eb67427.

## Cause

The main thread closes a connection that it has no place for. That is safe while the daemon has a copy. But the daemon may already have closed its copy to make room for a newer connection.
The relay's close was then the last, and waited for the lingering socket.

A second way was found by reading. All connections reach the relay through one socket. A flood of them on one disk filled it, and the daemon then hung up on other disks' guests.

## Fix

To make room, the daemon now shuts the VMM's socket down and tells the relay to end the connection. It keeps its copy until the relay has hung up, and then gives it to the address's own closing thread.

While the relay's socket is a quarter full, the daemon accepts no vhost-user connection. They wait in their own addresses' backlogs, which take turns.

## Test

`descriptors_on_connections_that_give_way_before_the_relay_sees_them_hold_nobody_up` and `a_flood_of_connections_to_one_disk_gets_none_to_another_refused`, in `crates/frontend/tests/frontend/descriptors.rs`.
Both hold the relay back until the daemon has had its turn, so neither depends on a race.

## Cost

A shard does not sleep while a connection waits for the relay. A connection that has given way counts as a client, for `disk detach`, until the relay has let it go.
