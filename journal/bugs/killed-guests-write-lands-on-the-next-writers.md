# A killed guest's write replaced the next writer's

A tester of second writers killed a QEMU that had a large write in flight, and wrote one block with a tool while the kernel was still freeing its memory. The block ended with the dead guest's data.
The same happened to a vhost-user client that had exited while its relay was stopped.

## Cause

The tool's write had passed the budget's check for departed clients' writes before it was judged, and only that judging cut the dying QEMU off. A relayed connection was served until its relay hung up.

## Fix

The write waits at [the gate](../one-gate.md) until those writes are over. An evicted connection that has rings is closed at once.
On a shared disk each writer looks for closed sockets of the others before its requests pass.

## Between the kill and the exit, on a shared disk

A tester of this fix showed that a writer which already shares the disk can still be overtaken by a killed QEMU that has yet to exit. That was left so.
Both have the right to write, the dead guest's write is unanswered, and requests that are in flight together have no order. A real drive does the same until the process has gone, which is why fencing waits for the exit.
To see the kill, the data thread would have to read two files in `/proc` for each other QEMU in every turn, at its neighbours' expense.

## Test

`the_next_writers_first_write_waits_for_what_a_killed_guest_has_under_way` and `a_shared_disks_other_writer_waits…`, in `crates/frontend/tests/frontend/gate.rs`.
