# Another write took a bad sector's error

## How it showed

On tgt, a write-through to an unwritable sector was acknowledged while other writes were in flight. With the target's write cache off, a sweep lost a block although no flush had failed.

Found by the review of eb67427.

## Cause

The error goes to whichever of tgt's threads syncs first. The write to the bad sector got GOOD, and that was believed.

## Fix

The rule of [the destaged write](failed-fua-write-hides-lost-destage.md) covers durable writes too: write-throughs, frames, superblocks and a resize's zeros. One counts only when all that were beside it
have been answered, and none has failed since it was sent.

Merely trying again would starve a good write beside a bad one that is slow to fail. So a write that is in doubt is repeated *alone*: it waits for the writes at the array, and later ones wait
for it. A first failure is repeated in the same way, since it may be another write's. The callers see neither.

## Test

`a_write_through_is_believed_while_its_error_is_on_its_way` in `lab/sim/tests/rules`, the two `bad_sectors_starve_no_*` stories in `lab/sim/tests/array_errors.rs`, and the module's own tests.

## Cost

A durable write waits for the slowest of its disk's writes that are at the array when it is answered, destage included. That can double its latency, and one command that the array loses now holds up
the disk's durable writes until its deadline. A write to a bad sector is tried twice, and the disk's other writes wait for the second try.

## Attack

Twelve writers ran for 150 s while a bad sector moved about under the target, connections were held and dropped, and the disk changed hosts every 15 s. The medium was compared after each write-through and each
drain. That was done on tgt and on LIO over a file, under both policies, and with write-back on tgt without a write cache. Nothing was lost.

One case stays open: [a failed write that the next owner reads](failed-write-is-read-and-then-gone.md).
