# A cut at the switch-over let a stale guest win

A tester of the clients found this.

## How it showed

The destination's cable was pulled as libvirt made its last call of a migration. The source resumed its guest, whose writes were acknowledged. When the cable was back, the copy at the destination took the disk and overwrote them.

## Cause

A destination's guest was admitted once, and could then take the disk however late it came.

## Options

| option | verdict |
| --- | --- |
| End the intent when the source's device starts again. | A pause and a relay's hand-over look the same, and over NBD the daemon sees nothing. |
| Have the source's hook end it. | libvirt calls no hook at the source when a migration fails. |
| End it when the destination has been silent. | libvirt may still complete the migration, if only the daemon was away. The guest would then lose its disk. |
| Compare the times of the arrival and of the source's last write. | It needs a new message, and an NBD guest is not seen to arrive until it writes. |
| After a silence, wait to see which end libvirt keeps. | Chosen. |

## Fix

A source whose destination has been silent for 5 s no longer hands over. It also swaps the entry once, so that a swap which the destination had sent cannot land late. A destination takes the disk from a live source only within 5 s of its guest's arrival.
The disk moves when the hook or the operator finishes the migration, when the source's host is dead, or when the source's QEMU has been gone for 20 s with its ticket still valid (`DoubtLateArrival`).

## Test

`a_guest_from_a_failed_switch_over_takes_the_disk` in `lab/sim/tests/rules` fails without the rule.

## What a tester of the fix found

The source's hook finished the migration however its guest had ended. Saving or stopping that guest thus gave the disk to the stale copy after all. The hook now only ends the ticket, so such a saved guest needs `migrate --abort` and `attach --resume`.
Our first mend aborted after a save, which a source's key may not do. The new test passed with that, and only the tester's script showed it.
The test is `a_guest_that_is_saved_or_stopped_at_its_source_finishes_no_migration` in `lab/e2e/tests/guests/tickets.rs`.

An NBD guest whose first write came long into the silence still counted as just arrived, and took the disk. The destination now also counts from when it last heard the source.

A ticket that was void from the start passed for a guest that had been stopped, so a rightful guest could wait for ever. The source now remembers whether there was one.

## Cost

If the destination's daemon is away for over 5 s during a migration, the guest's first write waits until libvirt has ended the source's QEMU. The disk then moves by a takeover, and starts with a cold cache. A destination that runs 0.4.0 does not take it over, so its guest waits 20 s more.

## The second fix: the source must know that its guest has left

The stale guest still won if only libvirt's own connection broke, or if either daemon restarted. And a source in doubt made a destination of 0.4.0 wait for 20 s, since only the destination heard of the finish.

Silence was the wrong sign, and the daemons no longer watch for it. A source now keeps the disk unless it knows that its guest has left:

- Over vhost-user, QEMU has stopped the device while it was logging memory, and has not started it since. So no write here is later than the memory that was sent.
- Otherwise its own hook says so, when libvirt has ended the QEMU. That needs no new message, and so works with a destination of 0.4.0.

A restarted source knows neither, and so keeps the disk. A destination no longer takes the disk from a source that still has its lease. Nor does it from a dead one that had kept the disk for 5 s.
A message from the destination at the finish was the first plan. It would have protected nobody until the upgrade was committed.

The tests are `a_guest_that_libvirt_has_resumed_at_its_source_keeps_the_disk_through_a_restart` and `a_source_hands_over_once_its_hook_has_said_that_the_guest_has_left` in the simulator,
and `a_guest_has_left_only_while_a_migration_has_its_device_stopped` in the front ends.

The cost falls on NBD guests under the hook. Their first write at the destination waits until the source's QEMU has exited and the hook has run. If libvirt never ends that QEMU, it waits for `migrate --finish`.
If the source's daemon is down, any guest's first write waits for the hook, and a second more.

An emulated NBD guest of 256 MiB was migrated five times with each build, side by side, on debug builds and an overloaded machine. Its longest gap between two writes was 0.47 to 0.83 s before (median 0.67 s),
and 0.76 to 1.36 s after (median 1.15 s). A larger guest's QEMU takes longer to exit, which was not measured.

## The third fix: a later write ends the migration

A tester of the second fix let the resumed guest write, and then unplug its disk. Or it was stopped after `--from`, without etcd, or without its daemon. After 20 s the source handed over, and the stale copy overwrote
the newer data (129 acknowledged, 45 on disk). The source had taken a closed connection with a valid ticket for a departure.

QEMU waits for its writes before a switch-over. So a write that reaches the source after it has refused an arrival proves that copy stale (`ShutOutStaleCopy`). At the copy's next request the source ends the intent, which no restart undoes.

- The write counts when it reaches the host, so one that was in flight or held by a limit proves nothing. It does not wait for etcd.
- The proof names the copy's ticket, since a rightful copy may follow under the same intent.
- Unless the QEMU is the only client, the write may be a tool's. It then only keeps the disk until the hook or the operator speaks.
- The end of the source's ticket now uses up `--from`, so that a guest which is stopped there without writing counts as stopped.

The tests are `a_stale_copy_takes_the_disk_on_an_answer_that_is_out_of_date`, `a_tools_write_at_the_source_does_not_end_a_migration` and `a_guest_that_was_vouched_for_and_is_stopped_at_its_source_keeps_the_disk` in the simulator.
The cost is that `migrate --finish` can no longer choose the stale copy, which gets errors.

## A guest's disks were split

The same tester gave the guest one disk of each kind. The vhost-user disk moved and the NBD disk stayed, so neither copy had both, and `--finish` overwrote the source's writes. Each disk had been judged alone.

A source now hands over before its hook only if every disk of that QEMU has seen the guest leave, and a write to one disk shuts the copy out of all.
The tester suggested the opposite, that one disk's knowledge should move them all. But an NBD disk is asked for only at the copy's first write, and the source may have acknowledged others by then.
The test is `a_disk_follows_its_guest_at_once_only_if_all_of_its_disks_have_seen_it_leave`. The cost is that a guest with an NBD disk, or a device that it has never started, waits for the hook on all of its disks.

## The fourth fix: the source asks libvirt

The tester found two waits that 0.4.0 did not have. An NBD guest's writes waited for the whole post-copy phase (53 s at 2 MiB/s). And if virsh died as the guest started at its destination, they waited for `migrate --finish`.
In both, libvirt keeps the source's QEMU and calls no hook, so the daemon saw what it sees of a resumed guest that is idle.

A source that refuses an arrival now asks libvirt, on its read-only socket. It hands over if the guest is still paused for the migration, and no disk of that guest has had a write since the arrival.
If the guest runs, the source ends the migration. That also shuts out a copy whose source had written only before it arrived, and no reboot of the source undoes it.
An answer is ignored while libvirt waits for QEMU's monitor, since it may have just sent `cont`.

| also weighed | why not |
| --- | --- |
| Hand over when the source's QEMU goes without having written since the arrival. | A resumed guest may have written before a late arrival. |
| Have the source's hook leave a process that watches libvirt. | It would live as long as its guest, and no guest that 0.4.0 had started would have one. |
| Have the destination's hook leave one for the migration. | The destination can see post-copy, but not that the source has stayed paused. |
| Take QEMU's last flush for the switch-over. | A guest's own flush looks the same, and a resumption sends nothing. |

NBD disks now move one by one while the source could still be resumed, which would have split a guest's disks again. So once one has been handed over, the others hold their writes and follow when asked (`DisksLeaveTogether`).
They go on if the destination never takes that disk, or when their migration is aborted.

The tests are in `lab/sim/tests/rules/switch_overs.rs`, and `a_disk_follows_its_guest_during_post_copy` has a real libvirtd.
The cost is one run of `virsh` for each NBD disk that is written before the source's hook has run. If libvirt resumes a source after its disk has moved, that copy gets errors, as it did in 0.4.0.

## A source that was cut off from etcd

It handed over at once, since it could not know that the migration was libvirt's. The simulator showed that. In format 3 the destination's request names the run, so such a source judges it like any other.
Sending the destination's revision would have made a rightful guest wait until the source had etcd again. The test is `a_source_without_etcd_hands_over_only_if_its_guest_has_left`.
Each disk is told only when the copy asks for it, so a write to another disk before then goes unnoticed.

## The fifth fix: the source watches its guest

The source learned of the switch-over only when the copy first asked for a disk. An idle NBD copy could wait until the source had died, and then overwrite its writes (6 acknowledged, 2 on disk).
A second reader of this file suggested asking libvirt from the arrival's announcement on, and a script then showed the loss.

While the entry awaits a run at the destination, the source now asks each second whether its guest has *stayed*: libvirt has no job for it, and it runs. The source then ends the migration (`WatchMigratingGuest`).

- The destination's hook announces the run inside the source's job, so "no job" means that this migration is over. The job is asked for before the state, since a good migration's job ends too.
- It is a question of its own. An answer of "running" or "paused" from before the copy asked must not pass for one from after.
- A guest that has never been paused has no copy, and is asked nothing that takes QEMU's monitor.

The tests are `a_stale_copy_that_never_asked_takes_the_disk_of_a_dead_source` in the simulator, and `a_source_whose_guest_runs_on_ends_the_migration_although_the_copy_never_asks` with a real libvirtd.
`a_guest_that_was_once_paused_keeps_its_migration_for_as_long_as_libvirt_does` holds the other side.

The cost is a run of `virsh` each second for each migrating disk, or two if the guest has ever been paused. A cancelled migration of such a guest also ends the disk's, so a printed address must be prepared again.

## The sixth fix: only the source's word counts

Five fixes had each made the source quicker to object, and the copy still won whenever the source could not object in time. The disk moved when the source had lost its lease, 20 s after its QEMU had gone, or when the hook found no reason in libvirt's log.
The destination sees the same in those cases as after a good switch-over, so no better timer exists. We had kept them so that a rightful guest would need no operator. But a guest whose host dies is restarted anyway, and its data needs nobody.

So the disk now moves only if all of the guest's devices have stopped, if libvirt or its hook says that the guest was sent away, or at `migrate --finish`. Both timers are gone, and so is the destination's memory of having been refused. Three things had leaned on them:

- **The hook read etcd before it told anybody,** and gave up after 15 s. It now renames a file first. A file with the guest's ticket would not do, since a guest of Nova's has none. One with the disk's address could count for a later migration. So the daemon writes the file, with the intent in it.
- **A QEMU may exit before its copy asks.** The source now remembers that all of its devices had stopped, until somebody writes.
- **A guest of Nova's that left a dead daemon** got its disk from that death. The hook now finishes its migration.

The hook at the destination also used to finish a migration when the copy was saved there. It now leaves that to the source.

`OnlyOnSourcesWord` names the rule. Its stories are in `lab/sim/tests/rules/switch_overs.rs`, and `lab/e2e/tests/guests/switch_overs.rs` has it with libvirt.

## What is left, and why

If the source dies between the switch-over and its word, the guest waits for `migrate --finish`, or is restarted like that host's other guests.

A rightful guest's first write waits for `migrate --finish` if the operator has destroyed a source's paused copy before then. libvirt no longer knows whether that copy had run.
[`destroyed_source_holds_the_first_write`](../../lab/known-issues/destroyed_source_holds_the_first_write.py) shows that.

## Attack on the source's word

A tester migrated a guest by hand to a paused copy, continued the source, let it write, and then saved it to a file. A save stops the devices just as a migration does, so that passed for the source's word, and the stale copy overwrote newer writes.
Now only a guest's first stop under an intent counts (`FirstStopOnly`). Counting stops until the first write would not do: a disk that had not been written would leave, and take the others along.

### A restart between the two stops

The source kept the first stop in memory, so a restart of its daemon forgot it.

| option | verdict |
| --- | --- |
| Store the stop in a file or in the entry. | It was our first plan. But the relay completes a switch-over while no daemon runs, and then nobody would store it. A source that is cut off does not even know the intent. |
| Count no stop after a restart. | A restart in an ordinary migration would need `--finish`. |
| Compare the rings' positions at the two ends. | It needs a new message, and a disk that had not been used would match. |
| Have the relay remember, since it sees every stop. | Chosen at first, and [replaced](#a-copy-of-a-stopped-device). |

The relay told its successor that no migration had ever stopped the device. A source that was not serving the disk when the intent was made went by that account alone.
The tests are `a_save_after_a_restart_passes_for_the_sources_word` in the simulator, and `a_save_after_a_restart_does_not_give_the_disk_to_a_copy_that_stayed_paused` with QEMU.

### A copy of a stopped device

QEMU tells a stopped device nothing of a migration. So if the guest was paused or had no driver while it was copied, ran on at its source and was then saved, that save was its first stop, and the copy took the disk.

| option | verdict |
| --- | --- |
| Count a resumption as a stop. | The daemon would have to clear the relay's account at each new intent, and has no way to tell the relay. |
| Compare the rings' positions at the two ends. | It needs a new message, and positions wrap and start again at a reset. |
| Count a break only once a write has followed it. | A disk that had not been written would leave, and take the others along. |
| Mark the rings that a migration stops, and count a stop only for a copy with that mark. | It would spare a guest that was booting at `--to`, but needs a new message, and so a second rule until the upgrade is committed. |
| Compare the time of the device's last start with that of the intent. | Chosen. |

A stop now counts only if the device has run without a break since before the intent (`FirstStopOnly`). That one test replaces the memory of the first stop, of having seen the intent made, and of every earlier stop.
A source notes the intent's time in a file, but only if it serves the disk as it learns of it, since a destination is not prepared until the owner has answered (`DoubtUnwatchedStop`).
The relay tells its successor when the device started, in a write to an unused part of its configuration, which every release accepts. A connection that is not told counts from its own first ring, which is never too early.

The tests are `a_save_is_not_the_sources_word_after_a_pause` in the simulator, `a_stop_is_the_first_only_if_the_device_has_had_no_break_since_before_the_intent` in the front ends,
and `a_save_does_not_give_the_disk_to_a_copy_that_was_made_while_the_guest_was_paused` with QEMU.

The cost falls on a guest without libvirt. It needs `--finish` if it is paused, resumed or booted between `--to` and the switch-over, if its QEMU has to reconnect then, or if the source's daemon was not serving the disk at `--to`.
Two tests ran `--to` before their guests had booted, and now wait for that.
A second attempt under one intent needs `--finish`, or `--abort` first. What happened before `--to` no longer matters, so an earlier save or reconnection costs nothing.

### A source that only believed that it served

A daemon that was frozen at `--to` read the entry with the intent before the one that ended its claim. A caretaker had prepared the destination meanwhile, so the note came after the copy had been made.
If the guest had started again by then, as it has while the ledger waits for slow flash, a later save passed for the first stop. A source that is cut off, and whose watch then catches up, is the same case.

| option | verdict |
| --- | --- |
| Drop the note once a caretaker has had the disk. | A caretaker that comes after the note is harmless, and a long restart in an ordinary migration would need `--finish`. |
| Get a lease, and then note the time. | The daemon can freeze between the two. |
| Note the time, get a lease, and confirm the note. | It is sound, but needs a second action and a second state. |
| Read the time, get a lease, and note the time that was read. | Chosen (`LeaseAfterIntent`). The daemon and the relay count on the same clock, which includes a suspension. |

The lease costs one round trip to a mirror, and nothing waits for it. A source that dies within that round trip leaves no note, so its guest needs `--finish`.
The tests are `a_frozen_source_dates_an_intent_late` in the simulator, and `a_save_does_not_give_the_disk_to_a_copy_that_was_made_while_the_daemon_was_frozen` with QEMU.

### A source that had not heard of the migration

The hook only renamed a note that the daemon writes once it has read the intent. A source that was down or cut off all along wrote none, so its guest waited for `--finish`.

The hook now also leaves a word of its own, in a `.sent` file for each disk. At a fixed address it names the run's ticket, and counts while that is the disk's present one. A guest of Nova's has none, so at a printed address
it names the address, and the daemon removes it when a client connects. Neither counts while the disk has a guest. One file for the whole run would also have covered a disk that the guest had unplugged.
The daemon's note stays, for a guest at a fixed address that has no ticket. The tests are `a_guest_gets_its_disk_from_a_source_that_had_not_heard_of_the_migration` and the one after it, with libvirt.

### A guest that boots under an intent

Every QEMU counted as a migrated one, and a source without a guest never gives its word. The destination now says that its guest has booted, if QEMU's command line shows that. Other VMMs' do not.
The source agrees if it has no client (`BootTakesOnlyUnused`). No other disk follows on that.

Treating that guest as a tool, as 0.5.0 did, would take the disk from a running guest. A new message would have left the wait in place until the upgrade was committed, so the run's number carries the fact.
A source that is silent may still have a guest, so the boot waits for it or for `--finish`.
The test is `a_guest_that_boots_at_the_destination_gets_the_disk_of_a_source_without_one`.

At first the source also refused if it had taken a write since it answered a read of the destination's. It kept that in memory, so after a restart it gave the disk to a guest that had read older data.
That was listed as a change which Tandem cannot see. It was a bug, and needed no restart if a caretaker had answered the read.

| option | verdict |
| --- | --- |
| Keep the fact in a file or in the entry. | A write would wait for it, and a source that was cut off does not know that a caretaker has answered a read. |
| Have the destination remember the epoch of its guest's first read. | A restart of either daemon would need `--finish`, although nothing had been written. |
| Let that guest read nothing until it has the disk. | Chosen (`BootReadsOnlyOwnDisk`). It removes both of the source's facts. |

A vhost-user guest already asked for its disk as its device started. An NBD guest now asks at its first read, which QEMU makes as it starts. So beside a source that is silent or has a client, that start waits.
The test is `a_guest_that_boots_at_the_destination_goes_on_from_older_data`.
