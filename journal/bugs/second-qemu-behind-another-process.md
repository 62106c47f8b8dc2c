# A second QEMU was served if another process connected for it

## How it showed

A tester of the front ends gave two real guests one disk that was not shared. Each QEMU was handed a connected vhost-user socket, or reached NBD through `socat`.
Both mounted the file system and synced a file, and one file was gone afterwards.

## Cause

The daemon told a guest from a tool only by the command line of the process that had called `connect`, and it served every tool.

## What was considered

| option | why not |
| --- | --- |
| Count every vhost-user client as a guest | The process is still the manager. One that connects for two QEMUs passes for one guest, and one that exits passes for a guest that has died. |
| Read the sender of each message, with `SO_PASSCRED` | It does nothing against a proxy. The option must be on the listener, which systemd passes to the previous release after a downgrade. |
| Let one process write at a time | It breaks `fio` with several jobs, and every tool that writes beside a guest. Two guests behind a proxy of one process still pass. It was [added later](#one-writing-process). |
| Recognise QEMU by how it sets the connection up | Chosen. |

## Fix

QEMU's NBD client always asks for a metadata context, and its vhost-user device always sends `SET_VRING_ERR`. Both come before any request, and pass through a proxy.
A connection that does so is a guest of its own, unless its process is a recognised QEMU or one of six known tools (now in [the gate](../one-gate.md)).
Beside another guest it is closed over vhost-user. Over NBD it gets a read-only export, so that a backup through a tunnel still works.
A VMM that the relay hands over after a restart keeps its place, unless its program is a known tool.

## Test

`a_qemu_that_another_process_connects_for_is_one_guest_like_any_other`, over both front ends, in `lab/e2e/tests/guests/hidden.rs`. One process connects for all of its QEMUs.

## Cost

`qemu-nbd` unless it is read-only, `qemu-storage-daemon`, a QEMU tool that is behind a proxy or out of the daemon's sight, and a program of the user's that asks for block status now count as guests.
They can only read beside a guest, and no guest starts while one of them has the disk. `--shared` lifts both.

## What is left

Unless it has written and its process lives on, nothing shows such a guest while it has no connection, which is after a restart of the daemon over NBD, and after the relay's death over vhost-user. Another guest can get in then, and the first waits until that has gone.
Cloud Hypervisor, crosvm and Firecracker are now known by their programs' names (`another_vmm_counts_as_a_qemu`), though none has been run against Tandem.

Any other VMM that uses NBD, and a proxy that speaks NBD itself and asks for no block status, still count as tools. Such a proxy is an unknown program that opens the disk and writes, and so is any tool of the user's own.
The two can send the same bytes from the same interpreter. A rule that refuses the one refuses the other, so now [neither writes beside a guest](#one-writing-process).

## A backup took a guest's place

A tester of this fix ran `qemu-nbd --read-only` on a disk. No guest could start beside it, and after a restart of the daemon a running guest behind a proxy got write errors.
That command line now counts as a tool's. The test is `qemu_nbd_takes_a_guests_place_only_if_it_can_write`, in the same file.

A reader behind a proxy, and a read-only `qemu-storage-daemon`, still take the place if they come first. NBD does not show that a client means only to read.
Giving the place at the first write was rejected: a second guest could then take the disk from a running one that has only read since it connected.

## Any other VMM over vhost-user

A VMM of no known name, which offers no eventfd for errors, was served beside the disk's guest. Any unknown program that sets a vhost-user ring up now counts as a guest, with all of its connections.
This adds to the recognition of QEMU's set-up, and so has neither fault of the first option above. The test is `a_vmm_of_no_known_name_is_one_guest_like_any_other`, in the same file.
The cost is that a vhost-user tool of the user's own is no longer served beside a guest. It can use NBD, or the disk can be shared.

## One writing process

A guest behind a proxy that speaks NBD itself still passed for a tool, and wrote beside the disk's guest. No way of recognising it can be complete, so the rule no longer rests on that.
Unless the disk is shared, one process has the right to write (now in [the gate](../one-gate.md)). A guest takes it when it connects, and anything else with its first write. The `.offer` file lists who has used it.
Recognition stays, since it tells apart two guests behind one process, and refuses a second guest before that has booted.

| option | why not |
| --- | --- |
| One writing connection | `nbdcopy` writes through several. |
| A tool takes the right when it connects | NBD does not show that a client means only to read, so every backup would keep the guest out. |
| The right lasts until the process exits | A program that had closed the disk would keep the next one out. |
| Each front end asks before it takes a write | Both would need a state in which they wait for the verdict. A connection's first writes are instead taken out of the turn's requests before the host sees them. |

A connection that has written costs one test of a flag in each turn. One that has not also looks through the turn's requests for a write. Neither was timed.

The first draft judged every connection by its process. But after a restart the old relay starts a guest's rings before it says whose they are, so the guest's repeated writes would have failed as a tool's.
Letting the relay's writes pass would have let a vhost-user tool write beside the guest for that moment. They now wait for the hand-over, and a stranger's also until its program is known.
`a_write_that_is_in_a_ring_at_a_restart_is_judged_by_its_own_process` has a real relay.

A holder that has just closed its socket must not fail the next tool's write. So a refusal first asks the kernel whether the holder has hung up, and does not wait for the event.

The tests are in `crates/frontend/tests/frontend/writers.rs`, and `a_guest_behind_a_proxy_that_speaks_nbd_itself_never_writes_beside_another` uses real guests.
The cost is that no tool writes beside a guest, and that `fio` needs `--thread` for several jobs. Two writers in one process, of which the daemon recognises at most one as a guest, still pass.
