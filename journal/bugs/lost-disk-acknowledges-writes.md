# A disk that said `lost` acknowledged writes

An owner that found some of its log on no holder went on taking writes, by mirror or through the array. Its guest could so build on data that was gone, before the operator had decided whether to accept the loss or to restore the volume.

## Fix

No new write, or new part of one, begins while the disk says `lost` (`HoldWritesWhileLost`). It goes on when the data is back, when destage no longer needs it, or when the loss is accepted. The repair task sets a flag, so a write tests only that.
The flag can lag the report by a pause of that task, which is at most 2 s. A write in that time is mirrored as usual, and by reading the takeover's verdict, `--accept-loss` keeps every record that it finds.

`FailWritesWithLostParts` stays, for a write whose last part had begun already. Its story now takes the new rule away too.

## What was tried first

A task of its own, which woke at each change of the owner. That cost a wake-up for each change, and shifted the timing of every simulated run. Three tests then failed that have nothing to do with a loss.
Two assert figures of known limits. In the third, `cold_reads_do_not_go_one_at_a_time…`, at least one of a hundred seeds took over 2 s. So the window for misses can still collapse under some timing. That was not traced.

## Attack

A tester stopped the held writer. A departed client's write keeps every later request waiting, so intact data could not be copied out. Such writes now fail if none of their parts is under way (`lab/e2e/tests/lost_disk.rs`).
By reading, one that its client had left before the loss was found still holds reads until the loss is accepted.

## Test

`a_disk_that_says_lost_acknowledges_writes` in `lab/sim/tests/rules/main.rs`.

## Cost

A guest can no longer mend a rotten record by overwriting its range. The operator accepts the loss first.
