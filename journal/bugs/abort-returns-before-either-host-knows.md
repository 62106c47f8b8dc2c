# `disk migrate --abort` returned while the destination still answered reads

## How it showed

The audit's round `storm-on-drives-599371003` broke D4 and M3. Just after an outage of etcd, four reads at a destination succeeded within 50 ms after the abort had returned.
With the source and the destination both cut off from etcd, it happens every time.

The reads were right, since the source was still the owner. No write can succeed there: a handover ends with a compare-and-swap that needs the intent.

## Cause

The abort asked the first host that had a lease, and returned once etcd had no intent. After an outage that can be a third host. A destination forwards reads to the owner, and both go by their own copies of the entry.

## Fix

The abort returns only when the owner or the destination has read the new entry, or the owner has been replaced. Either is enough, so one dead host holds nothing up.
A repeat no longer finds the destination's name in the entry. It needs the owner, or else every other host.

The other commands that end access were read for the same mistake. A force and `--finish` wait for the new epoch, a detach for its seal, and `--read-only` for both hosts.

## Test

`an_abort_waits_until_the_source_or_the_destination_knows_of_it` and `an_abort_and_its_repeat_do_without_a_dead_source` in `lab/e2e/tests/late_commands.rs`.

## Cost

While both hosts are down or without etcd, an abort waits for a takeover. The intent is gone at once, as before. A repeated abort makes one more call.
