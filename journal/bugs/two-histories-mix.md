# The records of a history that was given up were taken for the other's

## How it showed

An owner without the array took a new mirror and wrote over 4 MiB. Both died, etcd was restored, and the old mirror went on with the disk. After `recover --accept-loss`, reads waited for ever for a summary. Where both histories had a record at the same position, a guest could read the wrong one.

## Cause

Both histories number their records from the same point, and a takeover skips only 4 MiB. Holders know records by position alone.

## Fix

`Rule::IgnoreOtherHistory`. The recovery notes in the entry which hosts followed the other history, and a position before which the two agree. That is where their voids first differ, or the start of the log if a watermark may have
passed that void. The next takeover believes nothing that those hosts have from there on, its own flash included. It destages the whole log before it opens, and starts with an empty index. The epoch's watermark is then past the large skip that
follows every recovery, so each holder frees the stray records by itself.

Keeping those hosts out of use while the disk served would have needed a check in repair, in migration and in every read. Giving each run of records an epoch would have changed the format of flash.

## Test

`the_records_of_two_histories_mix` and `whoever_takes_the_disk_after_that_serves_only_the_history_that_was_kept` in `lab/sim/tests/rules`.

## Cost

A new optional field in the entry. After that one kind of recovery a disk opens only once it has drained, which can take hours, and not while a dirty block's sector is unwritable. If the point of the fork is unknown, a record from before it that only a stray host has counts as lost.
