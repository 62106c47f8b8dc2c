# A repeated `--from` gave a stale copy the disk

A tester of the clients had libvirt leave a guest at both ends. The source's guest wrote on and was stopped. The same `disk migrate --to --from` was then sent again, as by a script that retries,
and the copy took the disk: of six acknowledged writes, two were left.

## Cause

The guest's end uses up the operator's word, which is how the entry shows that the copy is stale. The repeated command gave that word again.

## Fix

The word is refused for a migration that has a copy and whose guest has stopped at its source. The code is `not-present-guest`, on which the OpenStack driver aborts the leftover migration.

## Test

`a_copy_does_not_take_the_disk_of_a_stopped_guest_that_had_no_ticket` in `lab/sim/tests/rules/switch_overs.rs` now repeats the word, and fails without the fix.

## Cost

Such a migration must be aborted before the next is prepared with `--from`.
