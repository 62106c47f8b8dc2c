# Two guests on one host were both served

## How it showed

Two QEMUs were started on one host with the same disk, as happens when a definition is copied. Both booted, both wrote, and `status` said nothing.
On an image file QEMU's own lock stops the second, so operators expect that protection. A script with two real guests showed it on 0.3.0.

## Cause

An attachment kept out other hosts and earlier guests. It served every process that came to its addresses, because tools need that.

## Fix

The daemon recognises a QEMU by its name or its options in `/proc/PID/cmdline`, and refuses it while another QEMU has the attachment. `disk set --shared` lifts that.
`frontends/gate.rs` decides, and `frontends/attendance.rs` knows who has the attachment.

The hard part is when a QEMU stops having it.

| option | why not |
| --- | --- |
| When it has no connection | After a restart an idle NBD guest has none, and a vhost-user guest has none for a second after its relay dies. A second QEMU would get in, and the rightful one would then be refused. |
| When its process exits | A disk that was unplugged could not be given to another guest. |
| When it closes its connection itself, or exits | Chosen. |

That needed four things.

- The `.offer` file lists vhost-user clients too. It also says which clients are QEMUs. For a file of 0.3.0's that is read from `/proc` as the daemon starts, so its NBD clients keep their places through an upgrade.
- The daemon sees the same end of its socket whether the VMM has left or the relay has died. It tells them apart on its copy of the VMM's own socket.
- After a restart the process that connects is the old relay. The new relay now passes a copy of the VMM's socket on to its daemon. The messages between the two relays are unchanged.
- A killed QEMU closes its sockets only after it has unmapped its memory. A process with a pending `SIGKILL`, or one that is exiting, holds no place, and its connections are closed as its successor comes in.
  A QEMU that got `SIGTERM` looks alive, so a newcomer waits for a second before it is refused.

A QEMU that has its place is never refused, so guests that shared a disk under 0.3.0 go on until one of them is started again.

## Test

`lab/e2e/tests/guests/sharing.rs`, with real QEMUs over both front ends and both addresses. `a_process_is_dying_from_the_moment_that_it_is_killed` is in `crates/frontend/src/process.rs`.

## Cost

A connection starts a thread to read one more file in `/proc`, and a device that starts or stops rewrites its `.offer` file. Requests pay nothing.
A refusal takes a second over NBD. Over vhost-user it takes four, because QEMU tries four times, and a QEMU that is hot-plugging the disk does nothing else meanwhile.

## What is left

The daemon must be able to see the process that connects. A QEMU behind a proxy or `qemu-storage-daemon`, one that is handed a connected socket, and one that uses NBD from outside the daemon's PID namespace all count as tools.
A QEMU that unplugs the disk before it has reconnected after a restart keeps its place until it exits, or the disk is attached anew.
A migration to a second QEMU on the same host needs `--shared` while it lasts. The daemon cannot tell its destination from a QEMU that restores saved memory beside the running guest.

## Attack

A second person tried the fix with real guests on QEMU 7.2 and 10.0. These did not hold.

| what was done | what happened | mend | test |
| --- | --- | --- | --- |
| A client's command line was made slow to read. A pipe over the file stood in for a QEMU that holds its memory-map lock. | Another client's write waited, because the shard's thread did the reading. | The connection waits in the lobby while a thread reads (`frontends/recogniser.rs`). | `a_client_whose_command_line_is_slow_to_read_holds_up_no_other` |
| A second QEMU ran as `qemu-kvm.orig` or `kvm.real`, as it does under an emulator's wrapper script. | Both were served. | QEMU's own options identify it too. | `a_qemu_under_another_name_is_known_by_its_options` |
| The daemon ran unprivileged under `hidepid=2`. | Two guests were served, over either front end. | An unseen vhost-user client counts as a guest. | `a_daemon_that_cannot_see_its_clients_still_serves_one_vhost_user_guest` |
| A QEMU held the disk, and had yet to reconnect. | The refusal advised stopping it, which is wrong for one that has unplugged the disk. | The refusal says so, and gives `detach --force`. | `a_qemu_that_has_yet_to_reconnect_keeps_its_place` |

Recognising every client in the background after a restart was considered, and would have been wrong. A guest that writes before it is known to be the ticket's QEMU voids its ticket.
So the `.offer` file keeps what is known, and only a VMM that 0.3.0's relay hands over is recognised late.
Counting every vhost-user client as a guest was rejected, since `qemu-img` and `fio` can use vhost-user through libblkio. An unseen NBD client stays a tool, or no backup could run beside a guest there.

These held.

- A guest kept its place while it rebooted, and through migrations to another host and back with its old QEMUs left running. The destination's daemon was restarted before each, and killed with its relay after each.
- A guest was saved to a file, its daemon was restarted, and it was restored straight after `SIGTERM` to the old QEMU. It also migrated on its own host under `--shared`.
- A host went between 0.3.0 and 0.4 six times under running and idle guests. They saw no error, and 0.4 refused a second QEMU each time.
- A vhost-user disk was hot-plugged and unplugged, also across a restart, and each time was then free for another guest. `qemu-img` and `qemu-storage-daemon` were served beside a guest.
  An NBD disk that was unplugged before it had reconnected stayed reserved, and the refusal's advice freed it.
- A daemon with no capabilities, under a user other than QEMU's, recognised it, also after restarts. The unit sets no `ProtectProc`.
