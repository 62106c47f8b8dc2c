# Nothing was repaired while any drive was being read

## How it showed

Found by a tester of drives. A host restarted with one slow drive, and a mirror died. Data on the host's other drive kept one copy for as long as the reading lasted. `host drive remove --force` waited for the same reading,
and systemd was not asked for more time.

## Cause

Repair left out the whole inherited log while the host read, whichever copy was missing, and even if its flash was new.

## Fix

Repair leaves out only what would have all its copies if the unread drives had it, for a minute at most, and only if the entry lists this very flash. A forced removal gives up a drive that is still unread after 5 s.
The daemon extends its start while it reads.

A host that was reading also dropped its caveats, so a takeover believed that it had all of its ledger although a drive was absent. It now says whether some member's ledger is unread. That came from reading the code,
as did another slip: a shard gave doubted segments to the pool, where another shard would have tested them.

## Cost

A host that reads for over a minute has its disks' logs copied, perhaps needlessly.

## Test

Four tests in `lab/sim/tests/slow_start.rs`, `systemd_is_asked_for_more_time_while_the_flash_is_read` in `lab/e2e/tests/hosts.rs`, and `a_doubted_segment_is_not_given_to_other_shards` in `holder/space.rs`.
