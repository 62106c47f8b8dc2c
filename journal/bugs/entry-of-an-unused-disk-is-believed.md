# A restored entry from before a disk's first attachment was believed of a LUN without a fence

## How it showed

etcd was restored to just after `disk add`. The disk had since been written, and had grown from 8 to 80 MiB. tgt had forgotten its reservation, and the hosts were off. `checkpoint --release` exited 0 for a checkpoint that had broken, and `drain` did too.
`disk remove` put `TNDMFNC1` at 72 MiB, in place of a drained write.

Found by a tester of the fixes to the operator's commands, on a lead from a tester of the fixes to backups.

## Cause

Such an entry expects no fence and no superblock, and it finds none, since their place is now the guest's. [The earlier fix](missing-fence-confirms-restored-entry.md) left it out, so that a disk which was never used could be removed without the hosts.

## Fix

If an entry has opened no epoch and its volume shows no fence, these commands and `detach` search the LUN's spare space for a superblock of the same disk, and fail if there is one. If the search fails, or takes over 5 s, the ledgers must confirm the entry.

## Test

`a_lun_that_shows_no_fence_does_not_bear_out_an_entry_from_before_any_attachment` in `lab/e2e/tests/resize.rs`.

## Cost

For a disk that was never attached, on a LUN with much spare space, these commands take up to 5 s longer. They then also wait while hosts in two fault domains are silent.

## What is left

`disk attach` makes no such search. That is [a known issue](stale-entry-puts-fence-in-guests-data.md#what-is-left).

## Attack

A tester of this fix drained, released, detached and removed disks that were never attached. On a LUN of 200 MiB each command took under 2 s, also where a larger disk of the same name had been removed before. On Ceph each took under 1 s, also with every host off. The case above no longer shows.

With a disk of 8 MiB on a LUN of 1 TiB, a command took 5 s and about 200 MiB of memory. A drain returned with one host of three off, and waited with two off. A removal was refused when the disk was attached and written during its search, and succeeded when the target restarted during it.
In one run, three commands on that LUN took 14 to 36 s, and the detach gave up waiting for etcd. The machine was short of memory, and an unrelated cluster stalled at the same time. Six more on such a LUN took 5.1 to 5.3 s. Nothing else was found.
