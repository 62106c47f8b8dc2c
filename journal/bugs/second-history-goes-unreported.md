# A second history went unreported after one more epoch

## How it showed

An owner could not reach the array. It replaced a mirror that was cut off, and acknowledged a write with the new one. Both went down, and etcd was restored to before the change. The old mirror became
the caretaker, and the disk was then attached there. When the others came back they accepted that entry, `tandem recover` exited with 0, and the write was gone without a word.

Found by a tester of [the fix for a stale owner after a restore](restored-etcd-revives-stale-owner.md#attack).

## Cause

An entry showed only how many changes had been made when its own epoch was opened. So a fork showed in the first epoch after it, and no longer once the second history had made more changes than the first.

## Fix

`Rule::RememberUnheardOwners`: a takeover that has not heard from the owner's flash keeps the version of the log that it closes, in `closed_unheard`. Whoever has a later version of that epoch is from
another history, so it halts etcd, and the recovery reports both. An owner that answers the seal has compared the entry with its ledger, so restarts and migrations add nothing to the list. It keeps the
last four, and a recovery empties it.

**The second history itself is not prevented.** The old mirror and the volume see exactly what they would if the owner had died while etcd was restarted, and a takeover must go on in that case. Only the owner could
make the two differ, by acknowledging nothing with new members until the superblock has them. Then a mirror that fails while the array is away would stop its guests, against another promise. With a standby, the
owner must have lost both members.

**That was built, and undone.** An owner that kept none of its members counted the new ones only once the superblock had them. The script's owner then never took up its new mirror, as intended. But five stories failed, and in
three of them a guest's write got no answer while the array stalled, although a healthy mirror was listed. In a cluster of two racks no disk has a standby, so that is every disk whose mirror dies in an outage of the array. A
leaving member that still answers could stand in for the superblock, but a dead one cannot. So the fix breaks "running disks write until flash is full" after two faults, to close a case that takes four, and a restore that the runbook
advises against.

**Two rules for the takeover were built too, and not kept.** A restore breaks every connection to etcd, so both start from a taker that has connected anew since it last heard the owner.

- *It waits for that owner.* No dropped mirror opened a restored entry in the two stories that were made for this. But a disk whose owner died while etcd was briefly away then stayed closed, although its mirror had everything. One host's
  death would need `host retire` whenever it met a restart of etcd. The fault test `a_resize_that_an_outage_stops_before_its_switch_lets_the_guest_go_on` failed that way, and so does `a_disk_outlives_an_owner_that_dies_as_the_registry_restarts`.
- *It waits only if some other host is silent too.* That stopped the script's case, in the simulator. The only tests that failed were six that need a second history to begin. But the wrong answer remained with just the owner down, since a
  former mirror takes records without hearing that it is listed again: `still_open_a_dropped_mirror_opens_a_restored_entry_while_only_the_owner_is_down`. And a disk stayed closed when its owner and any unrelated host were down as etcd
  restarted. That is what the loss of a rack with a member of etcd can look like, and a fleet often has some host down.

Asking every host that is up would not complete the second rule. The owner may recruit a host that first joined after the snapshot and after the old mirror was cut off, and both may die. The old mirror, etcd, the volume and every host that
is left are then exactly as if only the owner had died while that mirror was cut off. So a taker must be wrong in one of those runs or wait in both, and an owner can prevent it only by waiting for the array.

## Test

`a_second_history_hides_behind_its_later_epochs` in `lab/sim/tests/rules`. A script on real processes showed what was left, until 0.4.

## Cost

A new optional field in the entry, of up to about 200 bytes. A fork is still missed if four more owners are taken over unheard before any host of the first history returns.

## Attack

Random stories with two histories found two more that `tandem recover` passed over in silence, although the first had acknowledged writes:

- The first history had handed the disk over, which needs no array. No ledger was left in the epoch that the second had closed, and only that epoch was compared.
- The snapshot had a closed entry, and the superblock had refused the first history's opening. The second missed no owner, and so noted nothing.

`possible_forks` has replaced `closed_unheard`. It has the *openings* that followed an unheard owner, and an entry of any earlier epoch is compared with those. An owner whose opening the superblock refuses adds
that too, before it serves, and an entry that lacks it is from another history. A recovery keeps the epochs of every history, so that its entry follows from them all. The list has eight places, and takes less room than the old one.
An entry whose list contradicts itself is unsound, because a recovery could find no entry that followed from it.

Tests: the two `a_second_history_is_reported_` stories in `lab/sim/tests/rules`.

At first that epoch then served. But a mirror could hear of its opening and not of the note. It joined the second history, which counted its stray records as copies. So an owner with a guest now gives the epoch up once it has made the
note, and serves in the next, whose opening every mirror must have heard of. Test: `a_mirror_that_missed_a_refusal_does_not_join_the_second_history`.

The cost is one more swap and one more takeover whenever the superblock refuses an opening. A fork is still missed if eight more such openings follow it before any host of the first history returns.

## A second attack

Random stories split a cluster in two, and gave each side a history, with a superblock that was sound, out of reach, unwritable or unreadable. Wrong answers were counted and did not end a run, so each could be held against
what the recovery then said. The array got old data over new only where the superblock had been unwritable or unreadable, which is [the stated exception](../../docs/promises.md#data-can-be-lost-or-wrong): the second
history destages records that the first had already overwritten.

**One such history was not reported.** The snapshot had a closed entry, the superblock had taken the first history's opening, and the second could not read it. So neither noted anything. A takeover now notes its opening
whenever no login has found both slots unharmed. That opening can have the first history's epoch and count, so a note now has 16 bits of its owner's incarnation too, and an entry of that epoch which lacks the very same
note is from another history. That also tells apart two takeovers of one dead owner. A refusal is noted after the opening, and so has only its epoch. The cost is up to 8 bytes for each note.

Tests: `a_second_history_is_reported_if_it_could_not_read_the_superblock` and `a_second_history_is_reported_if_both_began_with_the_same_takeover`.

Disks whose superblock stayed unwritable went through 1,800 fail-overs, restarts, migrations and losses of etcd in the simulator. None waited, none used more than three epochs for one event outside a recovery, and no recovery
reported two histories.

The longer notes were then tried for false reports. In 3,252 simulated stories, a quarter to a half of all requests to etcd had an unknown outcome, while disks were taken over, migrated and detached, mostly with a harmed superblock.
etcd was emptied three times in each. No recovery had a doubt, and every disk opened with its data.

## A history that a handover began

A handover opens its epoch before its first login, so its swap cannot note that the superblock is unreadable. The first history may have opened the same epoch, and `tandem recover` then passed over it in silence.

`Rule::NoteUncheckedHandover`: the note is made later. If the first login cannot read the whole superblock, the new owner notes its opening before it uses that connection, and so before it overwrites the evidence. It may die first, so
a takeover that cannot read the whole superblock also notes the opening of the epoch that it closes.

A ledger from before such a note lacks it, but still names the opening: its owner's incarnation, and the count. So an entry of the noted epoch now passes if it has the note, or is open with that very opening. That is how it was judged
while the epoch was open. And two notes of one epoch must now agree, unless a recovery has joined them, since otherwise the new note would pass for one that the other history had made.

Tests: `a_second_history_that_a_handover_began_goes_unreported` and `a_second_history_is_reported_if_the_handover_that_began_it_never_logged_in`.

The cost is one more swap and one more note for a migration whose superblock is harmed, and that guest waits for etcd to take it. Other migrations cost nothing more.

A tester who had not written this then played both stories on real processes, with a volume whose sectors failed on demand. `tandem recover` reported two histories in each, while the build at eb67427 exited with 0 in the first, and
lost a write. With etcd down just after the handover, the guest waited. It was served again after etcd's return, a clean restart, a forced attach or a recovery. Five storms on the test array and on tgt looked for false reports: 278 migrations, deaths,
restarts and losses of etcd, while one slot or both failed reads, writes or both. None of their 56 recoveries reported two histories, and 107,000 acknowledged writes brought no wrong read. The tests that replaced the known issue's are as strict.

## What is left, and why

**Eight more notes push out the one that mattered.** Test: `still_open_a_second_history_goes_unreported_after_eight_more_noted_openings`.

Doubting what the list has forgotten was built, in its narrowest form: only the ledger of an owner whose epoch was open, and is older than a full list, counted as another history's. That story's second history was then reported. But so was
one that had never existed. An owner died, its disk went through eight restarts with an unwritable superblock, and the owner returned. It halted etcd for the whole cluster, and the recovery asked for `--accept-loss`, in the very words of the
true report. That needs no restore and no lost write, so it is far likelier than the bug. It was not kept, and `an_owner_that_was_away_for_eight_more_noted_openings_is_not_from_another_history` holds that.

No list of a fixed length can do better. Whether a ledger is from another history depends on the count at which its epoch was closed, and any of the closed epochs may be the one. Once the entry has forgotten that count, the same entry and
the same ledger can come from a run in which the ledger's last change was lost in a restore, and from one in which it was not. A longer list only moves the limit, and every entry must fit in the ledgers and in a slot of the superblock.

## Since 0.4

A second history no longer serves: see [the superblock names whoever counts](restored-entry-lacks-a-mirror.md). The two `still_open` tests above have become `a_dropped_mirror_has_every_write_although_only_the_owner_is_down` and
`no_write_is_lost_although_eight_more_noted_openings_hide_a_fork`. The notes stay, for disks that 0.3.0 has served.
