# After the upgrade from eb67427, every start read through the whole flash

## How it showed

eb67427 wrote and drained 2 GiB on flash of 8 GiB. After the upgrade each start read 3,228 MiB, where the old build had read 24 MiB. On 3 TB that would outlast the 10 minutes which
systemd gives a start, so no host would have come up. That was worked out, and not run.

Found by a tester of the operator's tools.

## Cause

A summary of more than one sector now has a magic in each, so that [a guest's data](guest-forges-record-and-kills-hosts.md) cannot complete one that was torn. The old build's summaries lack it. They counted as damaged,
and their segments were read through at every start until they were used again.

## Fix

A summary in the old layout counts if its checksum is right and it starts with the segment's first record, provided that this record has no digest. Every record that this build makes has one.
The same start now reads 21 MiB. The old build's fills are still dropped if their summary is long.

## Test

`a_start_takes_an_earlier_builds_summary_but_only_for_that_builds_records` in `crates/protocol/tests/old_flash.rs`.

## Cost

A segment that starts with a record of the old build has only that build's protection against a torn summary, which is the checksum. That includes a segment to which repair copies such a record after the upgrade.

## Attack

eb67427 logged 25,000 small writes and zeros, on flash of 96 MiB and of 1 GiB, and was killed. After the upgrade every host was killed three times, and the owner's flash erased each time. The whole disk read as written, and so did the volume after a detach.
