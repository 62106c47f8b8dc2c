# A large guest's end stopped its shard

## How it showed

A guest of 6 GiB was killed, and a neighbour's write waited while its memory was freed. The wait grew with the guest, so a large one would have had the watchdog kill the daemon.

Found by the review of eb67427.

## Cause

The data thread unmapped the guest's memory, and held the last reference to its file. The same happened when a VMM removed a region, replaced its table or its log, attached a file to
a message that has no use for one, or hung up with such a message unread.

## Fix

A data thread never drops the last reference to anything that a VMM has shared. A reaper is given one more reference to each region, to each file that comes with a message, and to the socket, and
lets go last. It releases a region's pages 32 MiB at a time before it unmaps it, because one long `munmap` would block the data thread's own `mmap`.

Each attachment has its own reaper, and a disk's stale guests share another. Its thread runs only while it has work, on the cores that the data threads are not pinned to. One reaper for the host would have
let one VMM delay everybody's.

A VMM can map faster than any thread unmaps. So while its reaper has over 256 GiB or 256 files to go, a message that brings a file waits. At 1,024 files the attachment's new connections are refused.

## Test

`a_guests_pages_are_never_freed_on_the_data_thread` and `a_vmm_that_maps_faster_than_its_memory_is_freed_waits_alone` in `crates/frontend/tests/frontend/guest_memory.rs`.

With the fix, a neighbour waited 11 ms at most while a guest of 6 GiB was killed, which is no more than for a small one. A VMM that added and removed a region of 200 GiB as fast as it could never had more than two mapped.

## Cost

One more system call for each control message, and a short-lived thread when memory is shared or given up. A guest of more than 256 GiB that changes its map waits until its old region is unmapped, as it did before, and its
shard does not sleep meanwhile. Going through an untouched region takes time too: a few milliseconds for 200 GiB. A region's address space is given back a moment after the relay has stopped counting it.

## Attack

The reaper was read for waits that could hold up a guest that behaves, and the first case was run again: a neighbour waited 28 ms at most while a guest of 6 GiB ended. Nothing was found.
