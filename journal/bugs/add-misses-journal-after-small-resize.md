# `disk add` missed a forgotten disk that had last grown by a little

## How it showed

A disk of 16 MiB had grown by 68 KiB. etcd and every ledger had lost it, the target had lost its reservation, and an acknowledged write was in its journal. `disk add --size 100M` made a new disk, and its guest read old data.

Who found it was not recorded.

## Cause

A resize always moved the journal's end, and a small one [reached no place that `disk add` searches](add-misses-journal-of-odd-size.md#attack). The copy of the fence could then be in any sector.

## Fix

A resize that reaches no further such place moves only the ring's start. The superblock and the copy of the fence stay where they are, so a disk that has grown is laid out like one that was added at that size.

- There is no new space to zero, and no new superblock to write. The owner writes the one that it has before the switch, so that a superblock which cannot be written calls the resize off.
- The takeover writes the new size there, zeroes the old ring, and opens. A recovery whose ledgers have only the old size finds the larger one in the superblock, and stops the disk as after any other lost resize.
- `disk add` at the old size finds that superblock too, and names the size to give.

Two attempts came first. Refusing such resizes broke the promise that a disk in use can grow, and was undone. Reading every sector within 128 MiB of the new journal's end and of the LUN's end only narrowed the bug.
That stays, for what follows.

## What is left

Version 0.2.0 ended a journal 64 MiB past its disk, whatever the size. Such a disk, if its size is not round, is found only near its own size or the LUN's end, until it grows to a round size or by 34 MiB.
Nothing on such a LUN is in a known place, and nothing tells it from a LUN that holds a plain image. So only a read of every LUN that is added, from end to end, could find it. That is 300 GiB from the shared array for each disk.
The script `add_misses_journal_of_earlier_release` showed it, until [the layout was retired](#retiring-the-layout).

Two more fixes were tried, and neither was kept.

**Reading the whole LUN,** eight of its largest transfers at a time, made `disk add` refuse in that script. But every LUN pays for it. These times are for empty, sparse LUNs on tgt over loopback, on a busy machine:

| LUN | search | `disk add` |
| --- | --- | --- |
| 300 GiB | as it is | 1.3 s |
| 16 GiB | whole | 26 s |
| 300 GiB | whole | gave up at its default limit of 5 minutes, and added no disk |

The LUN's guest is stopped meanwhile, and a shared array is slower than that. The only way round would be `--accept-loss`, which also turns off every other check for a forgotten disk.

No shorter search can be sure. Take a LUN with a plain image, and any stretch of 65 MiB in it that is over 128 MiB from the new journal and from the end. A forgotten disk's journal can lie in that stretch, and change only its frames,
its superblock and the copy of its fence. With one write in the journal those are a few sectors, and the disk's size shifts them to any sector. `disk add` must take the first LUN and refuse the second, so it can leave no long run of sectors unread.

**Refusing to attach such a disk** while it is at rest, until it has grown to a searched place, keeps this release from ever journalling where `disk add` does not look. The script then could not attach its disk.
But it breaks the [upgrade from 0.2](../../docs/upgrades.md#from-02) for every disk of an odd size, whose LUN may first have to grow. `a_disk_keeps_the_place_in_which_an_earlier_release_left_its_fence` failed, and so did the test of such a disk that grew by a little.

Shortening such a journal at its first attach was not built. A snapshot of etcd from before would then lead a takeover to the wrong place for the superblock, which by reading is another way to lose the same writes.

## Test

`a_disk_that_grew_into_its_journal_is_noticed_at_any_size_and_comes_back_at_its_own` in `lab/e2e/tests/san.rs`. The two tests of growth into the journal in `lab/sim/tests/changes.rs` strike each of its steps.

Two older tests needed a journal that moves by a little, which now takes a disk that 0.2.0 laid out. They set one up, and check what they did:
`a_forgotten_disk_that_grew_by_a_little_is_noticed_at_a_near_size_or_if_it_fills_its_lun`, and the last case of `a_resize_remembers_that_its_lun_has_ignored_an_unmap`.

## Cost

Such a resize shortens the journal, to no less than a new disk of that size has. An entry's `old_journal` may now end where its journal does.
`disk add` of a LUN reads up to 384 MiB more than at first, unless it is given `--accept-loss`.

## Attack

On tgt, thin and thick, and on LIO, disks under load were given 246 resizes, most of them small. Meanwhile its command, its owner, all hosts or etcd were killed, tgt restarted, etcd was emptied or restored, a checkpoint was held,
or the disk was forgotten and added again. On tgt the owner was also killed at each command that changes the LUN in a small resize. No read was wrong. Sizes whose places are 9 KiB apart, and writes of 32 MiB with a journal of 32 MiB, worked too.

The two older tests that were changed still fail without what they guard.

Two needless refusals were found. Both are of a disk that fills its LUN, and so has the copy of its fence 1 MiB early.

- **Once the LUN had grown, `disk add --recover` did not find the journal at the disk's own size.** It called the superblock foreign data, and at 1 MiB less it told the operator to give the first size. It now looks in both places.
- **A disk could not grow to fill its LUN if that had less than 1 MiB to spare.** The copy of its fence now stays where it is.

`a_disk_that_fills_its_lun_is_brought_back_even_if_the_lun_has_grown_since` in `lab/e2e/tests/san.rs` has both.

Those two fixes were then tried on six forgotten disks with a write in the journal, on LUNs that they had filled or nearly, and that had since grown and lost their reservations. Each was added again at up to five sizes near its own.
That was refused, or with `--recover` brought the disk back at its real size, with that write.

## Retiring the layout

No search can find such a disk cheaply, so the layout is retired instead.

- `disk add` still looks in the place of 0.2.0, so it notices a forgotten disk there. But a new disk's journal always ends at a searched place. Of several copies of the fence, the latest now counts, and not the last.
- `tandem upgrade commit` refuses while a disk has that layout, and names it. Such a disk still opens, so the upgrade from 0.2 works as it did. Growing it by 34 MiB moves its journal, and so does removing it and adding it again.

A cluster in format 2 therefore has no such disk. One that was forgotten before the commit can still be missed, and `disk add --recover` must keep its layout to read its journal. It then says to grow the disk.

Tests: `a_new_disk_is_found_by_a_search_although_an_earlier_release_left_its_fence_elsewhere` and `an_upgrade_is_not_committed_while_a_journal_is_where_no_search_looks` in `lab/e2e/tests/san.rs`.
The first replaces the test that a new disk kept the old place. The script of the known issue is deleted.

## Searching near the size that the contents state

The script came back, for a disk that was forgotten before the commit. If the LUN has a partition table or a file system, that says about how large the disk was. `disk add` now also reads every sector within 128 MiB of where such a disk's journal ended.
That is up to 257 MiB more, and only 1 MiB if `--size` is the stated size. The test is `a_forgotten_fence_in_any_sector_is_noticed_near_the_size_that_its_luns_contents_state` in `lab/e2e/tests/san.rs`.

A disk whose contents state no size, or a much smaller one, is still missed at a far larger `--size`. The argument above stands: only a read of every such LUN from end to end finds it, and that was tried.
