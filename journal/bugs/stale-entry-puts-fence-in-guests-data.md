# An entry from before a resize put the fence's copy in the guest's data

## How it showed

A disk on tgt grew from 8 to 80 MiB while its mirror was down. In a power cut the target forgot its reservations, and etcd was restored from before the resize. The old mirror started first, claimed the disk as its caretaker, and stopped.
`tandem recover` then opened the disk at 80 MiB, with no doubt. Its guest read `TNDMFNC1` at 72 MiB, in place of a write that had been drained. No flash had been lost.

`disk remove --discard` did the same to a disk that a recovery had left stopped at its old size.

Found by a tester of the recovery after [a second resize](second-resize-hides-the-first.md).

## Cause

A login that finds no key and no copy of the fence [asks etcd](forged-fence-lets-stale-owner-in.md), which here was out of date, and then wrote the copy where its entry had it. Only afterwards did it read the superblock, which showed that something was wrong.

A discard fenced the volume whatever a recovery had said of it.

## Fix

A login that finds no copy takes the reservation, and reads the superblock before it writes one. If the entry has a stamp or an open epoch, and the superblock shows neither, the volume counts as one that has gone back in time. Nothing is written to it.

A discard does not fence a volume that a recovery could not read, or could not show to be the disk's and of that size. `tandem recover --discard` never did.

## Test

`a_host_that_missed_a_resize_writes_no_fence_into_the_guests_data` and `a_discard_writes_no_fence_into_a_volume_that_a_recovery_doubts` in `lab/e2e/tests/resize.rs`.

A LUN that was put back to before its disk was added, and so had no copy, was also tried on tgt. It was left untouched, and the disk went on after `--accept-restore`, or once the LUN was put right. A copy that alone had been overwritten was written again.

## Cost

The first login after a resize on a LUN reads the superblock once more, while the guest waits. A LUN that is put back to before its disk's first attachment now stops an open disk even if that has no stamp yet.

## What is left

An entry that has no stamp and no open epoch is that of a disk which was never written, and looks like that of one which has just been added. If etcd is restored to such an entry, the LUN has forgotten its reservations, and the operator attaches the disk
before `tandem recover` at a host that missed the resize, it opens at its old size, with its journal in the guest's data: `still_open_an_entry_from_before_any_write_is_opened_at_its_old_size`.
Only a search of the LUN at every first login could tell, and it would have to believe copies of the fence that an earlier disk's guest can have made up. That was not tried.

A plain `disk remove` of a restored entry that is at rest [wrote the copy in its old place too](missing-fence-confirms-restored-entry.md). That is fixed, also for [an entry from before the disk's first attachment](entry-of-an-unused-disk-is-believed.md).

## Attack

On tgt, with the entry restored to before the resize and only the host that had missed it up, `disk attach`, `disk detach`, `disk resize` and `tandem recover` each left the guest's data untouched.
A tester of this fix met the plain `disk remove` above independently. `disk remove --discard` of such an entry, which no recovery has doubted, also wrote the copy into the guest's data. That is left: it asks nobody, and says that it leaves no usable image.

[Under load](ended-session-is-kept.md#attack), 24 resizes each met a restart of the target or of the owner, or a LUN that was mapped anew. None stopped the disk, or left a copy of the fence in its data.

A second reader found the two helpers of `crates/array/tests/common` as strict as before: they take the new error as one more request for the registry's word, with the same number of steps and the same verdicts.

## Closing what was left

The entry of a disk that has never been written had no stamp, so a login had nothing to miss in the superblock. Three changes close that.

- **`disk add` writes the first superblock on a LUN,** and then puts its stamp in the entry. The login's existing check stops an entry from before a resize, and writes nothing. The superblock holds the entry as it was inserted.
  Had it held the stamped one, an attach that won the race with the second swap would have found a later entry on the volume, and halted etcd. Such a superblock shows no owner, so `disk add` and a recovery take it for none.
  It is written only in format 2, since `disk add` of 0.3.0 would take it for a forgotten disk's. The test array and Ceph never forget their fences, and get none.
- **An entry without a stamp is searched for before it is opened.** That covers the disks of 0.3.0, and an `add` that was interrupted. The host's admin API reads the places further on where a copy of the fence can be, before an attach, a fail-over or a change.
  An earlier disk can have left such a copy, so the operator can overrule it with `disk attach --size`, unless a superblock of this disk is further on.
- **`--accept-restore` needs `--size` if the volume has no superblock.** The first change makes a stale entry look like a volume that has gone back in time, and that flag would have opened it at its old size.

Searching in every login that finds no copy was considered, and not built. The first login after each resize finds none, so guests would wait for the search, and a copy that an earlier guest had made up would leave no way out.

Tests: `an_entry_from_before_any_write_is_not_opened_at_its_old_size`, `a_restore_to_before_the_disk_was_added_is_accepted_only_with_its_size` and
`a_first_superblock_does_not_keep_a_disk_that_was_never_served_from_being_added_again` in `lab/e2e/tests/resize.rs`.

Cost: `disk add` writes two slots and flushes once. A LUN that is overwritten between `disk add` and the first attach now needs `--accept-restore --size`.

## Attack on that

It was thought that only a guest which knew its disk's random id could imitate the old superblock. It needs no id. Two slots that merely start with the magic look torn, and a login takes a stamp that damage hides on trust.
On tgt, with those eight bytes in the guest's data, a restored entry was opened at its old size, and its fence and superblock were written over that data. The test also tries a full copy of the old superblock and fence.

Nothing in the old place can be evidence, so the login now looks where no guest of this disk reaches. If the LUN has no owner's key, it reads the places further on where a copy of the fence can be, before it registers.
It counts as fenced if one of them follows a superblock of this disk which shows that the journal has moved. The two objections above do not apply to this search. The first login after a resize finds a key, and so skips it.
An earlier disk's guest cannot make such a superblock up, because the id was drawn after its time. For that the back end is now told the disk's id. Doing without the id was considered, and would have let a forgotten disk's journal keep a sound disk closed.

The search also covers caretakers and restarts, which the admin API's does not. That one stays, since it also doubts a copy of the fence whose superblock is gone.

Test: `a_host_that_missed_a_resize_does_not_believe_a_guests_superblock` in `lab/e2e/tests/resize.rs`.

Cost: a disk's first login, and the first after its target has forgotten its reservations, read one sector for each 32 MiB of spare room and for each round size within it. A LUN with 65 MiB to spare has two or three such places. With 1 TiB to spare, on tgt and a debug build on a busy machine, the first read after each of three restarts of the target took 1.5 to 1.6 s, and 13 to 28 ms without the search.

By reading, one race was left in `disk add`. It checked the entry, and then logged in to write the first superblock. If it was paused just there, while the disk was used and its LUN then lost its reservation, it wrote that superblock late.
The disk would then stop as if its volume had gone back, or after a resize the write would land in its data. The trial of unmaps had the same gap. Both now check the entry once their session exists. A later owner's reservation stops that session, and a restart of the target ends it.
Test: `a_disk_add_that_is_overtaken_by_an_owner…` in `crates/array/tests/iscsi_errors.rs`. It fails if the check comes before the login.
A tester who held that login in a relay, on tgt, saw the old build overwrite the superblock, and after a resize the guest's data. The new one changed the LUN at none of 68 holds. LIO was not tried.

These held, on tgt: `disk add` killed or paused as soon as its entry showed in etcd, with the disk attached and written meanwhile (four of ten runs caught it still running, so that window was only sampled);
a disk that was removed before any attachment, and added at other sizes; and a resized disk after a plain loss of etcd, which needed no `--size`.
