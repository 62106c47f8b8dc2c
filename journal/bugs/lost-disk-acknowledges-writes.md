# A disk that says `lost` acknowledges writes

An owner that finds some of its log on no holder goes on taking writes. The promises warned that `--accept-loss` might then give those up, and the plan was to hold them. That was built, and taken out again.

## Why the writes go on

A takeover under `--accept-loss` adopts every record that it finds, past the holes too, and voids only the holes. The warning came from [a large write whose first parts were in a hole](write-spans-accepted-loss.md), and `FailWritesWithLostParts` has failed such a write since.
`lab/e2e/tests/lost_disk.rs` writes to a disk that says `lost`, with a mirror and without, accepts the loss, and reads the writes back.

## What was tried

| try | result |
| --- | --- |
| A task of its own that set a flag at each change of the owner. | It shifted the timing of every simulated run, and three tests failed that have nothing to do with a loss. Two assert figures of known limits. In `cold_reads_do_not_go_one_at_a_time…`, at least one of a hundred seeds took over 2 s, so the window for misses can still collapse under some timing. That was not traced. |
| The repair task set the flag, and no new write began under it. | A tester stopped the held writer. A departed client's write keeps every later request waiting, so intact data could not be copied out. That took 50 more lines to mend. |
| The same, with that mended. | The scenario `rot-in-both-copies` failed. One rotten sector froze its whole guest, which could no longer mend it by overwriting. |
| Holding writes only if some holder's flash was gone. | An owner cannot tell that from rot. The story with an erased owner and a retired mirror got its write acknowledged. |
