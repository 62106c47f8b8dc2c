# A mirror that returns while the array is away may not count

This is open. Writes wait, and no data is lost.

## How it showed

`so_does_one_that_was_waiting_for_destage_as_the_array_went` in `lab/sim/tests/sick_parts.rs` passes with its seed, 1, and fails with 87 of the first 116. Seeds 0 and 2 were traced.
The owner is cut off from all peers and writes through. Then the array goes, and the peers come back. No write is answered, and `status` says that "a new mirror counts once the array has taken the journal's superblock". The write succeeded once the array was back.

## Cause

A newcomer counts once the superblock names it, or every witness has recorded the entry. The witnesses are the write set in the superblock.
In the seeds that fail, the lone owner has written the superblock before the array went, so its write set is the owner alone. A takeover need hear nobody then, so `Witnesses::to_tell` returns `None`, and only the array can make a mirror count.
In seeds 1 and 5 the array went before that write. The superblock still named the old mirror, whose ledger stood in.

So the wait is the rule that keeps a restored registry from starting a second history, and it applies even if the old mirror is among the hosts that return.

## A wrong guess

A write-through waits for the next fence in `write_counter_sector` and `store_as_written`, from where the log cannot take it. Making both fail at once changed no seed of 40. No story is known that stops there.

## What a fix needs

A superblock could go on naming the last witnesses while its owner is alone. But a takeover would then wait for one of those hosts, where today it needs none, so that trades one wait for another. It was not tried.
