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
| Let one process write at a time | It breaks `fio` with several jobs, and every tool that writes beside a guest. Two guests behind a proxy of one process still pass. |
| Recognise QEMU by how it sets the connection up | Chosen. |

## Fix

QEMU's NBD client always asks for a metadata context, and its vhost-user device always sends `SET_VRING_ERR`. Both come before any request, and pass through a proxy.
A connection that does so is a guest of its own, unless its process is a recognised QEMU or one of six known tools (`frontends/hidden_guests.rs`).
Beside another guest it is closed over vhost-user. Over NBD it gets a read-only export, so that a backup through a tunnel still works.
A VMM that the relay hands over after a restart keeps its place, unless its program is a known tool.

## Test

`a_qemu_that_another_process_connects_for_is_one_guest_like_any_other`, over both front ends, in `lab/e2e/tests/guests/hidden.rs`. One process connects for all of its QEMUs.

## Cost

`qemu-nbd` unless it is read-only, `qemu-storage-daemon`, a QEMU tool that is behind a proxy or out of the daemon's sight, and a program of the user's that asks for block status now count as guests.
They can only read beside a guest, and no guest starts while one of them has the disk. `--shared` lifts both.

## What is left

Nothing shows such a guest while it has no connection, which is after a restart of the daemon over NBD, and after the relay's death over vhost-user. Another guest can get in then, and the first waits until that has gone.
Cloud Hypervisor, crosvm and Firecracker are now known by their programs' names (`another_vmm_counts_as_a_qemu`), though none has been run against Tandem.

Any other VMM that uses NBD, and a proxy that speaks NBD itself and asks for no block status, still count as tools. Such a proxy is an unknown program that opens the disk and writes, and so is any tool of the user's own.
The two can send the same bytes from the same interpreter. A rule that refuses the one refuses the other, and the manual promises that tools are served beside a guest.

## A backup took a guest's place

A tester of this fix ran `qemu-nbd --read-only` on a disk. No guest could start beside it, and after a restart of the daemon a running guest behind a proxy got write errors.
That command line now counts as a tool's. The test is `qemu_nbd_takes_a_guests_place_only_if_it_can_write`, in the same file.

A reader behind a proxy, and a read-only `qemu-storage-daemon`, still take the place if they come first. NBD does not show that a client means only to read.
Giving the place at the first write was rejected: a second guest could then take the disk from a running one that has only read since it connected.

## Any other VMM over vhost-user

A VMM of no known name, which offers no eventfd for errors, was served beside the disk's guest. Any unknown program that sets a vhost-user ring up now counts as a guest, with all of its connections.
This adds to the recognition of QEMU's set-up, and so has neither fault of the first option above. The test is `a_vmm_of_no_known_name_is_one_guest_like_any_other`, in the same file.
The cost is that a vhost-user tool of the user's own is no longer served beside a guest. It can use NBD, or the disk can be shared.
