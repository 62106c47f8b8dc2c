# One impossible entry aborted every daemon that met it

## How it showed

The admin API took a change to 0 copies. The owner stored it and aborted, as did each caretaker, and each again at every start. With 1 copy, writes were
acknowledged from one host's flash. A size, a journal or an epoch of 2^64 - 1 that was written straight to etcd also aborted daemons.

Found by the review of eb67427.

## Cause

Only the command line checked what the operator chose. Hosts believed any entry that could be parsed.

## Fix

`Entry::check` bounds every number that anything adds to, far below 2^64, and relates them: the watermark and the voids are not past the commit point, for
example. It runs on a change, before each of a host's swaps, and on each entry from etcd or a volume.
So the admin API refuses a change to 0 copies or to 1, which was the first step of this case.

A host does not accept an entry that fails. It stops that disk, without halting etcd, and its ledger keeps the entry before. `tandem recover` treats the
impossible entry as missing, and so rebuilds it from the ledgers. `disk remove` takes one that names no attachment and no holder. A tombstone always passes.

Accepting the entry and only refusing to use it was the first design. Holders would then have freed records below an impossible watermark, and the last
good entry would have left the ledgers.

## Test

`lab/sim/tests/unsound_entries.rs` tries changes and entries with numbers at 0 and at 2^64 - 1. It follows numbers at their bounds with an accepted loss, a
resize and a recovery. `SoundEntries` has a story in `lab/sim/tests/rules`. `lab/e2e/tests/volumes.rs` removes such disks.

## Cost

A disk whose epoch or generation reaches 2^48, or whose log reaches 64 PiB, takes no more swaps. An entry that is false but possible is still believed, since
whoever can write to etcd is trusted.

## Attack

Each swap that changes a checked field was read for an honest entry that would fail, and none was found. Nothing adds to `rolled_back_to` or `aborted`, so they need no bound.
`a_long_history_of_resizes_takeovers_and_recoveries_is_never_refused` has sixty of each.

The nearest bound is the log's. Each accepted loss, and each recovery that rebuilds a disk, skips 2^36 positions. So one disk can have about 2,040 of those, and must then be removed and added again.
Without the check its positions would have run into those of fills.
