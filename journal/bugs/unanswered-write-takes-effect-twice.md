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

## What is left

The rule covers what one device sees, which is all that a guest has. A *second* client of the same disk can still see both tries: `lab/known-issues/unanswered_write_takes_effect_twice.py`.
Holding every client's reads in the owner would hide the first try only until the daemon dies. The next one does not know of the request until its VMM is back, which may be never, and cannot make others wait for that.
Only records that name their requests could tell it what to skip, and the name would have to be in the guest's memory, since nothing else follows a guest that migrates from a dead daemon. A ring has no room for one: a head is used again as soon as it completes,
and its place in the ring changes whenever another request overtakes it.

The same holds for an NBD client that sends an unanswered write again after a reconnection. That cannot be told from a new write of the same bytes, which must take effect.

The rule also gives way in two corners, so that no read waits for ever. One is a VMM that enables a ring before it has set up the next, which neither QEMU nor the relay does. The other is a device with over 16,512 descriptors waiting at a restart.

## Attack

At first each read's answer looked through all of its device's unfinished writes. A guest with 16 queues kept 7,670 writes waiting behind its write limit, and read one cached sector as fast as it could.
That took 35 µs of the daemon's time for each read, against 6 µs before the fix, and its shard's other disks share that time. The writes' starts and ends are now in sorted lists, and the same run takes 5 µs.
`ranges_count_exactly_those_that_overlap` checks the count, and no test checks the time. A write's answer still looks through the held reads, of which there are at most 3,584.

Real guests with two CPUs and eight queues ran on both QEMUs, with reads and writes of 4 KiB to 4 MiB over the same blocks, under a write limit. Their daemon was killed six times, and they were paused, reset and migrated.
A boot sector also read through SeaBIOS, which uses one queue, while its daemon was killed three times. No read was left waiting, and no request failed.

Held reads cannot keep a write from its permit, since each class has a reserve of its own. Reads do wait for as long as a ring that has requests is set up and not enabled. Neither QEMU left one so.
