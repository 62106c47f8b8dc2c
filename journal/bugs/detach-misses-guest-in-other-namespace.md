# `detach` took the disk of an idle guest in another PID namespace

## How it showed

A daemon ran in a PID namespace of its own, and restarted under an idle NBD guest. `disk detach` without `--force` succeeded, and the guest could not go on.

The documents admitted it at eb67427 ([X22](../exceptions.md)); who first found it was not recorded.

## Cause

An NBD client reconnects only at its next request, so a daemon counts the processes that were connected before its restart. It had no pid for one outside its namespace, and recorded nothing.
A daemon that restarted in another namespace also took the recorded pids for those of processes that had exited.

## Fix

A client that the daemon cannot see is recorded too, by the inode of its pidfd, which is the same in every namespace. It counts until that process connects again, or the attachment ends.
The record names the namespace of its pids, and a daemon in another one treats those clients as unseen.

## Test

`detach_refuses_under_an_idle_client_that_its_restarted_daemon_cannot_see` in `lab/e2e/tests/addresses.rs`.

## Cost

If an unseen client exits without having reconnected, `detach` needs `--force` for the rest of that attachment. The daemon's log says so as it starts. A `.offer` file has two new fields, and older files are read as before.

## Before Linux 6.9

There a pidfd has no inode of its own, and the kernel tells nothing else of such a process. At first, the first unseen client to connect stood for all that were absent, so a tool that came and went let `detach` take an idle guest's disk.
A guest that came back and then stopped looks just the same. So no client without an inode now counts as having returned: `one_unseen_client_does_not_pass_for_another` in `crates/frontend/src/process.rs`.

On such a kernel, once a daemon has restarted under an NBD client that it cannot see, that attachment's `detach` needs `--force`. This was not run on an older kernel.

## Attack

It was read for an unseen client that would go on counting after its host had rebooted. The record is cleared then. Nothing was run.

The rule for older kernels was tried on a build that found no inodes. `detach` refused at every step, and counted a guest that had come back twice: as its connection and as its absence.
The test expected one, so it would have failed on such a kernel. It now expects two there, and passed on that build.
