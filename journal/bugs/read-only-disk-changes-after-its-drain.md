# A read-only disk changed after its drain

A tester who followed up the manual's limits found this.

## How it showed

Writes were waiting for a disk's limit. `disk set --read-only` and `disk drain` both succeeded, and the volume went on changing for seconds.

## Cause

Only the front ends looked at the setting, as a request arrived. The command waited only until the host had read the entry.

## Fix

The host answers the command once it has no unfinished write of that disk. Writes that wait for a limit go at once, so that a low limit cannot make the command time out.
Failing them was the alternative, but their guest sent them to a writable disk. The protocol also refuses a write that passed its front end just before the change, and reaches it just after.

## Tests

`a_disk_has_finished_its_writes_by_the_time_that_it_is_read_only` in `lab/sim/tests/credit/limits.rs`, and `a_write_that_passed_its_front_end…` in `crates/protocol/tests/write_path.rs`.

## Cost

The command waits for as long as a write does, as when the array is away and flash is full.
