# A drive stayed out after its third failure

A tester of the drives failed one for two minutes, three times in one run of the daemon. The third time it stayed out until `host drive add`.

## Cause

A limit on a path's turns kept a bad drive from bringing one repair after another, and never forgot a failure.

## Fix

The path rests for a minute after its third turn, and four times as long after each further one. Sixteen turns take over ten years, so one drive cannot use up the 32 that a run may open.

## Test

`a_drive_that_keeps_failing_rests_ever_longer_and_cannot_use_up_a_runs_drives`, in `crates/runtime/src/flash/set/bay.rs`, checks only the waits. The tester's script takes ten minutes, and no longer shows the bug.
