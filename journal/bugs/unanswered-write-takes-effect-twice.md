# A guest saw an unanswered write take effect twice

## How it showed

A vhost-user guest had a write of 4 MiB of A in flight. It read A in the first block, wrote B there, and read B. Its daemon was killed and started again, and the block was then A.

The documents admitted it at eb67427 ([X17](../exceptions.md)); who first found it was not recorded.

## Cause

A large write commits record by record, and each record can be read at once. The request stays unfinished in its ring until the last one, and the next daemon does all of it again.
A small write is answered as it commits, but a takeover may adopt one that was never answered. A read could then see that, and a write follow it, before the ring's request was done again.
So the order of the answers to writes was never at fault.

## Fix

**A vhost-user read completes only after every write whose data it may have.** When its data comes, the front end counts the device's unfinished writes that overlap it, and holds the read until those have completed.
Later writes do not count, so it cannot starve. And no read starts while a ring still has untaken requests from before its start, even a ring that is set up and not yet enabled.

A write then counts as having taken effect at its last try. A read that saw an earlier try began before the last, and ends after it, so it could as well have seen that one.
When a ring stops, a held read goes back to it like any request that was never begun.

## Test

`a_read_completes_only_after_the_writes_whose_data_it_may_have` and the two tests after it, in `crates/frontend/tests/frontend/vhost_user.rs`.
On real processes, the steps above gave A, B and A before the fix. With it, neither of the first two reads completed before the large write had.

## Cost

A read that overlaps a write in flight waits for it. That was not measured. Each write is entered in two sorted lists, which each read's answer searches.

## A second client

That rule covered only what one device sees. A second client of the disk read A, wrote B, read B, and found A after a restart, on 0.3.0.
This was first thought to need records that name their requests. A ring has no room for such a name, and none is needed: it is enough that nobody reads the first try.

- **While the daemon lives,** the answer to any client's read is held until the overlapping vhost-user writes that the host has been given have completed (`frontends/held_reads.rs`).
  Writes that still wait in another device do not count. If they did, two devices that were both being stopped could each wait for a write that the other would never begin.
- **After a restart, or a relay's death,** the daemon does not know which writes are in the rings. So the `.offer` file lists the clients whose devices were running. Other processes' reads are not begun
  until each of those has finished the writes that it came back with, or has exited. `status` names the process.

Only reads wait. A write of B that is answered before A is done again harms nobody, since A is then simply the later of two writes that were in flight together.
Waiting for every vhost-user client was rejected, because a guest that had been paused before the restart would have held up its backups until it ran again.
A process's own reads on another connection do not wait for its return, since it may be waiting for one of them before it reconnects.

The first version took the relay's hand-over for a second arrival, and ended the wait early if the relay and the VMM had the same process. A test's relay does, and so the test found it.

`crates/frontend/tests/frontend/company.rs` has the tests, and `after_a_restart_a_tool_reads_once_the_vhost_user_guest_has_resumed_or_exited` uses a real guest.
With one client, a read's answer tests a counter, and a write's answer tests that no read is held. That was not timed.

## A checkpoint

Only the front ends held reads back, so one checkpoint showed the start of a write, the next a tool's overwrite, and the disk then the write again.
A checkpoint is now made only once no client has writes to repeat, and its command answers only once each write of which it has a part has been answered.
`a_checkpoint_waits_for_a_guest_that_has_writes_to_repeat` and `a_checkpoint_is_given_out_only_once…` in `lab/sim/tests/checkpoints.rs` each failed without that.
The cost is that a backup waits whenever a tool's read would, and for the rest of a large write or trim.

A tester of that fix found that a renewal waited too, so a paused guest broke a running backup. A renewal now goes on (`a_checkpoint_is_renewed_without_waiting…`).
A command that a restart has cut short, once its checkpoint was stored, is repeated as a renewal. That checkpoint can still have a first try.

## One writing process

Each case in the next section needs a second writer, since only a write between the two tries shows that there were two. Without one, the write has simply taken effect at its first try.
So an attachment now has [one writing process](second-qemu-behind-another-process.md#one-writing-process), which keeps that right across a restart.
`nobody_overwrites_the_first_try_of_a_write_that_is_sent_again_after_a_restart` in `crates/frontend/tests/frontend/writers.rs` is the test.

## What is left

These cases remain where two writers share a process, where the disk is `--shared`, and where the first writer's process does not outlast the restart in the daemon's sight.
That last is so for a client outside the daemon's PID namespace, and for one behind a proxy that forks.
Either could keep its right only if something ended that right, or a writer that exits during a restart would lock its disk until an operator came.
`open_by_handle_at` finds a process by its pidfd's inode, but on Linux 7.3 it gave `ESTALE` for a live process outside the caller's namespace, just as for a dead one.
A proxy's parent process outlives all of its clients, and is the same for each. Both cases were [closed later](restart-forgets-a-writer-behind-a-fork.md), in other ways.

An NBD client that sends an unanswered write again after a reconnection cannot be told from one that makes a new write of the same bytes, which must take effect.
Others cannot wait for it either, because QEMU's NBD client stays away until its guest's next request.

The same holds for a guest that migrates away from a dead daemon, since the destination has no record of it, and for a VMM outside the daemon's PID namespace, whose exit the daemon could not see.
A checkpoint that a caretaker makes while the daemon is down may have the first try of a write, for the same reason.

A read that a migration's destination forwards [now waits too](forwarded-read-shows-a-first-try.md).

A guest that is paused, or resets or unplugs its device, while its daemon is down is still awaited. Others' reads then wait until the device runs again, its QEMU exits, or the disk is attached anew.

The rule also gives way in two corners, so that no read waits for ever. One is a VMM that enables a ring before it has set up the next, which neither QEMU nor the relay does. The other is a device with over 16,512 descriptors waiting at a restart.

## Attack

At first each read's answer looked through all of its device's unfinished writes. A guest with 16 queues kept 7,670 writes waiting behind its write limit, and read one cached sector as fast as it could.
That took 35 µs of the daemon's time for each read, against 6 µs before the fix, and its shard's other disks share that time. The writes' starts and ends are now in sorted lists, and the same run takes 5 µs.
`ranges_count_exactly_those_that_overlap` checks the count, and no test checks the time. A write's answer still looks through the held reads, of which there are at most 3,584.

Real guests with two CPUs and eight queues ran on both QEMUs, with reads and writes of 4 KiB to 4 MiB over the same blocks, under a write limit. Their daemon was killed six times, and they were paused, reset and migrated.
A boot sector also read through SeaBIOS, which uses one queue, while its daemon was killed three times. No read was left waiting, and no request failed.

Held reads cannot keep a write from its permit, since each class has a reserve of its own. Reads do wait for as long as a ring that has requests is set up and not enabled. Neither QEMU left one so.

## Attack

A vhost-user tool read the disk beside a real guest, and the relay was killed. The tool never reconnected, and the guest's reads waited for as long as the tool's process lived, even after it had closed the disk.
So one failure stopped a guest until an operator came.

Now a guest does not wait for a tool that is absent. It can then read the first try of such a tool's write, but a tool that writes beside a running guest already corrupts it.
A time limit on the wait was the other option. To be safe it would have to refuse the tool afterwards, also across restarts, and a relay's hand-over cannot be refused in advance.
The test is `a_guest_does_not_wait_for_a_tool_that_may_never_reconnect`.

Two real vhost-user guests on a shared disk, one checking its data and one reading the same blocks, went through twelve kills of the daemon, the relay or both, some with one guest paused. Neither hung or saw an error.
