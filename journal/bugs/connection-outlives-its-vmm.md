# A dead VMM's connection kept its guest's memory for good

## How it showed

A VMM sent its own end of its socket to where nobody reads it, and exited. The daemon and the relay kept its memory mapped, and `disk detach` refused. After `--force` the relay still had the memory.
So a tenant could keep all of a guest's RAM from the host after that guest had been killed.

Who found it was not recorded.

## Cause

A connection ended only when its socket closed, and a socket stays open while it waits in another's queue. The back end's channel is never read. Nor is the VMM's socket while a reply's descriptor is unread, or while the guest is held.
A VMM could also hand its connection over to a socket pair, and then give the other end as its channel.

## Fix

A connection ends when the process that made it exits. Root and the daemon's own user are exempt, so that a manager can still connect for a VMM. Only they may hand a connection over.

That alone left one way: a TCP socket that lingers, sent to the relay, kept the connection's thread in `close`. So that thread is signalled every 12 s, which ends such a wait.

Emptying the channel would not have been enough, since any unread socket will do, such as an NBD connection whose client takes no replies.

## Test

`a_tenants_connection_ends_with_its_process_although_its_socket_stays_open` and `a_tenant_cannot_hand_its_connection_over_to_another_process`, in `crates/frontend/tests/frontend/hostile_vmm.rs`, and
`a_descriptor_that_the_relay_has_read_does_not_keep_its_connection_for_ever` in `descriptors.rs` beside it.
Each of the ways above was also tried on a daemon with a user of its own, from another user.

## Cost

One more descriptor and a timer for each connection. A process of any other user cannot connect for a VMM and then exit.

A connection that leaves a descriptor unread gives up its memory, but keeps one of its own attachment's 16 places in the relay, because that is what bounds such descriptors.
Before Linux 6.5 the exit of a process outside the daemon's PID namespace cannot be seen, and its connection ends only with its socket.

## Attack

It was read for waits that the periodic signal could cut short, as in a hand-over, and for honest VMMs whose connecting process exits. Nothing was found. The cases of unread replies and of a lingering socket were run again, and passed.
