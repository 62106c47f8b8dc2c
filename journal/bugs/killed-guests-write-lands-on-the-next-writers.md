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

### A second reading

A second reader, who had written none of this, reproduced it and agrees that it is no bug. A QEMU with 3 GiB had a write of 32 MiB under way on a shared disk in debt. Another client then wrote the last block of that range. Each row is one run.

| the QEMU | the other write was answered after | the block in the end |
| --- | --- | --- |
| was alive | 19 ms | the QEMU's |
| was killed, and had yet to exit | 3 ms | the QEMU's |
| had exited, which took 1.2 s | 5.3 s from the kill | the other client's |

- **The kill changes nothing.** The first row has no fault, and the same outcome. A write may take effect at any time until it is answered, so a history in which it comes second is a legal one, and promise 2 holds.
- **No promise names the kill.** "One process at a time writes" excepts a shared disk. The audit's FRE17 begins when the connection closes, and 0.6.0's manual has a guest keep its right "until it closes the disk or exits".
- **A cluster file system does not write then.** The dead node still holds its lock on that block, and the others take it only once fencing has been confirmed. By libvirt's source, `virsh destroy` returns only when the process has gone, which is the third row. That was not run.
- **Seeing the kill would buy little.** A survivor that trusts `kill -9` alone is just as wrong on a bare LUN, where the kernel finishes a dying process's direct writes.

[The manual](../../docs/front-ends.md#one-writing-process) already says that such a writer can rely on the order once the client has exited.

## Test

`the_next_writers_first_write_waits_for_what_a_killed_guest_has_under_way` and `a_shared_disks_other_writer_waits…`, in `crates/frontend/tests/frontend/gate.rs`.
