# The records of a history that was given up were taken for the other's

## How it showed

An owner without the array took a new mirror and wrote over 4 MiB. Both died, etcd was restored, and the old mirror went on with the disk. After `recover --accept-loss`, reads waited for ever for a summary. Where both histories had a record at the same position, a guest could read the wrong one.

Who found it was not recorded.

## Cause

Both histories number their records from the same point, and a takeover skips only 4 MiB. Holders know records by position alone.

## Fix

`Rule::IgnoreOtherHistory`. The recovery notes in the entry which hosts followed the other history. The next takeover believes nothing that those hosts have, its own flash included, and
counts such a member of the write set as one that has lost its flash. A member whose ledger never reached the open epoch has acknowledged nothing in it, so the recovery takes it off the list.
It destages the whole log before it opens, and starts with an empty index. The epoch's watermark is then past the large skip that
follows every recovery, so each holder frees the stray records by itself.

Keeping those hosts out of use while the disk served would have needed a check in repair, in migration and in every read. Giving each run of records an epoch would have changed the format of flash.

## Test

`the_records_of_two_histories_mix` and `whoever_takes_the_disk_after_that_serves_only_the_history_that_was_kept` in `lab/sim/tests/rules`.

## Cost

A new optional field in the entry. After that one kind of recovery a disk opens only once it has drained, which can take hours, and not while a dirty block's sector is unwritable. A record from before the histories parted that only a stray host has counts as lost.

## Attack

The fix first believed a stray host up to the position where the two entries' voids first differed. That position can be too late. A stray owner that had shut down cleanly has a void at the end of its own records, and
that was taken for the fork in two cases: when the kept history's watermark had passed its own void, and when both histories had begun with the same void. Stray records were then destaged over acknowledged writes of the kept history.

Voids cannot show the fork in general, since two epochs that open from a closed entry leave none. So the position is gone, and `strays` is only a list of hosts. The kept history read its log from hosts that followed it, so that
costs a record only if their flash is lost too. Tests: the two `two_histories_do_not_mix_` stories.

A stray host that took the disk could also wait for ever. If its own flash had a stray record for the same position and sectors, it refused that record and then asked no other holder.

Also tried in the simulator, with each host as the next owner: a first recovery that accepts no loss, followed by a restart of every host; an emptied registry and a second recovery before the disk had opened; and a
crash of the kept history's owner just after the recovery. Those found nothing. Not tried: a stray member that had acknowledged writes in the kept history's last epoch, and real processes.

## A mirror whose ledger fits both histories

A stray is known by its ledger, and a mirror acknowledges records without having heard of every change in its epoch. With three copies, one mirror can be cut off from etcd while the owner replaces the other, and be down
while that other opens the restored entry. Its ledger fits both histories, so its records were believed, and were destaged over the kept history's writes.

`Rule::SkipPastSilentMirror`: a takeover that has heard neither the owner nor one of its mirrors skips 32 TiB of positions, so whatever that mirror has lies in a void. A host that was listed after the snapshot has that
change in its ledger, and is a stray. Counting the other history's members as strays would not have done: a closed entry lists none, and a host that both listed may have the kept one's only records.
Test: `a_mirror_whose_ledger_fits_both_histories_mixes_them`.

## A second attack

Random stories split a cluster in two, let each side have a history, and mixed in migrations, resizes, restarts and further losses of etcd. They found three faults here.

**A mirror that the snapshot does not list.** It is not true that a host which was listed after the snapshot has that in its ledger. One that knows the epoch already, such as a former mirror, takes records without
hearing of anything more. So two copies are enough. The kept history listed that host again, counted its stray records as copies, and served them. The rule now holds for every takeover that has not heard the owner.
Test: `a_former_mirror_whose_ledger_fits_both_histories_does_not_mix_them`.

That covered the old story of `Rule::IgnoreOtherHistory` too, which is now an ordinary test. The rule is still needed where both histories open a closed entry, as in `two_histories_begin_at_one_position`.

**The skips stopped after about a thousand,** so that a disk would not run out of positions. Each now takes at most a 512th of what is left of the first half. That is 32 TiB for the first 500 deaths of a disk's owner,
over 4 TiB after 1,500, and over 4 GiB after 5,000. A skip fails only if the other history has logged more than it, without the superblock's hearing of its members. No fixed size can do for ever, since positions have 47 bits.
The skips have [a floor](#the-skips-no-longer-end) now.

**A false `lost`.** Two strays had opened the same epoch as the kept history, which then listed them. They counted as lost flash, and after their owner's restart the disk said `lost`. A host that has another host's opening
of an epoch acknowledges nothing in it, so the recovery now takes it off the list. A stray with a later epoch stays, because it may have acknowledged writes before it strayed.
Test: `strays_that_had_opened_the_same_epoch_do_not_make_a_disk_say_lost`.

The cost is that each death of an owner now uses up to a 2,048th of its disk's positions, whatever its copies, and that all of them together can use half.

On real processes, a first history wrote 8 MiB without the array, and a second overwrote those blocks through three restarts. The recovery reported both, and each of the three hosts then served only the second.

## A third attack

**The long skips let the given-up history get ahead of the recovery's own skip.** Both are 32 TiB. So if that history had outlived one more owner than the other, its records lay just where the log went on after the recovery, above
the watermark that was to free them. A stray host then served them in place of writes that were acknowledged after the recovery, or made the disk say `lost`.

A recovery now leaves the furthest commit point of any history in `strays_reached`, and the next opening skips from there. That is one more optional field, which only such an entry has.
Test: `the_log_goes_on_past_a_history_that_had_skipped_further`.

On real processes, one disk outlived 30 owners, and another 20 behind an array so slow that its log had 15 long voids at once. Reads, repair, checkpoints, the figures in `status`, a drain and two recoveries from an empty etcd were
right for each. The entry grew to 2 KB. A sweep's backlog does count a void as log, so the first sweep after a takeover does not wait for its turn at etcd.

## The skips no longer end

They used to shrink to nothing as a disk neared half of its positions, after some 13,000 deaths of its owner. From then on 4 MiB of writes were enough to mix two histories.

A skip is now never shorter than 256 GiB, and may use the second half. An entry that has no room for one is not sound, so the takeover's swap is refused, and no position is used again. The disk then waits for its owner, which needs no long
skip and can drain it. That is the cost, and it comes after more than 130,000 deaths of one disk's owner.

Tests: `two_histories_do_not_mix_once_half_of_all_positions_are_used`, `a_disk_with_no_room_for_a_skip_waits_for_its_owner`, and `skips_past_unknown_mirrors_become_shorter_but_never_end`, which has replaced the test that half of all
positions are left.

A tester who had not written this ran real processes on entries that were edited to start just below half of all positions, and near the last. Each death of an owner skipped 256 GiB, and every read was right. With no room left, the
takeover waited, and the disk opened and drained once the old owner was back. Only the taker's log says why it waits: `status` says `recovering`. After a recovery even the owner cannot open such a disk, since that opening skips 32 TiB.
The new test of the skips is stricter about their length and number. It checks that half of all positions are left only for the first 3,000, since the fix gives up that bound.

## What is left, and why

- **A late skip is shorter than a large flash.** A takeover cannot know how much an unheard owner has logged, and that owner may go on until its flash is full. So a skip that is always enough is as long as the largest flash. Positions
  have 47 bits, which is room for some 2,000 skips of 32 TiB, and after those the disk could never again outlive its owner. Any rule must either shorten the skips or refuse that early. The records mix only if the history that is given up has
  logged more than the skip, with mirrors that the superblock had not heard of. Test: `still_open_a_late_skip_is_shorter_than_a_large_flash`.
- **A stray with a later epoch stays in the write set,** because it may have acknowledged writes before it strayed, and its records cannot be told from the other history's. Two of those make the disk say `lost`, although the owner
  may have everything. Test: `still_open_strays_with_a_later_epoch_make_a_disk_say_lost`.

## Since 0.4

An owner logs nothing with mirrors that a restored entry could lack, so the length of a skip no longer matters: see [the superblock names whoever counts](restored-entry-lacks-a-mirror.md).
`an_owner_logs_nothing_with_a_mirror_that_a_restored_entry_could_lack` has replaced the test of a late skip. Strays with a later epoch need a second history, and so release 0.3.0.
