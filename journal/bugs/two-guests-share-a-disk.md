# Two guests on one host were both served

## How it showed

Two QEMUs were started on one host with the same disk, as happens when a definition is copied. Both booted, both wrote, and `status` said nothing.
On an image file QEMU's own lock stops the second, so operators expect that protection. A script with two real guests showed it on 0.3.0.

## Cause

An attachment kept out other hosts and earlier guests. It served every process that came to its addresses, because tools need that.

## Fix

The daemon recognises a QEMU by the program's name in `/proc/PID/cmdline`, and refuses it while another QEMU has the attachment. `disk set --shared` lifts that.
`frontends/gate.rs` decides, and `frontends/attendance.rs` knows who has the attachment.

The hard part is when a QEMU stops having it.

| option | why not |
| --- | --- |
| When it has no connection | After a restart an idle NBD guest has none, and a vhost-user guest has none for a second after its relay dies. A second QEMU would get in, and the rightful one would then be refused. |
| When its process exits | A disk that was unplugged could not be given to another guest. |
| When it closes its connection itself, or exits | Chosen. |

That needed four things.

- The `.offer` file lists vhost-user clients too. Whether one is a QEMU is read from `/proc` again, so the NBD clients that 0.3.0 listed keep their places through an upgrade.
- The daemon sees the same end of its socket whether the VMM has left or the relay has died. It tells them apart on its copy of the VMM's own socket.
- After a restart the process that connects is the old relay. The new relay now passes a copy of the VMM's socket on to its daemon. The messages between the two relays are unchanged.
- A killed QEMU closes its sockets only after it has unmapped its memory. A process with a pending `SIGKILL`, or one that is exiting, holds no place, and its connections are closed as its successor comes in.
  A QEMU that got `SIGTERM` looks alive, so a newcomer waits for a second before it is refused.

A QEMU that has its place is never refused, so guests that shared a disk under 0.3.0 go on until one of them is started again.

## Test

`lab/e2e/tests/guests/sharing.rs`, with real QEMUs over both front ends and both addresses. `a_process_is_dying_from_the_moment_that_it_is_killed` is in `crates/frontend/src/process.rs`.

## Cost

Each connection reads one more file in `/proc`, and a device that starts or stops rewrites its `.offer` file. Requests pay nothing.
A refusal takes a second over NBD. Over vhost-user it takes four, because QEMU tries four times, and a QEMU that is hot-plugging the disk does nothing else meanwhile.

## What is left

The daemon must be able to see the process that connects. A QEMU behind a proxy or `qemu-storage-daemon`, one that is handed a connected socket, one outside the daemon's PID namespace, and one under another name all count as tools.
A QEMU that unplugs the disk before it has reconnected after a restart keeps its place until it exits, or the disk is attached anew.

Reading a command line takes the client's memory-map lock, on the shard's thread. A client that holds that lock for long, or maps a FUSE file over its arguments, delays the shard's other disks. That was not provoked.
