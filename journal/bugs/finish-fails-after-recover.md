# `disk migrate --finish` denied a move after a recovery

## How it showed

A migration was prepared, etcd was lost and recovered, and the guest's first write then moved the disk. `--finish` failed for good with `not-migrating`, as it does after an abort.

Found by the review of eb67427.

## Cause

The command inferred an abort from a generation that no attachment had. A recovery skips generations too.

## Fix

The entry records the arrival. `arrived` is set to the last generation when an intent becomes the attachment, or when `migrate --to` names the host that has the disk already. With no intent,
`--finish` succeeds only while that is still the last generation. Every later intent and attachment takes a new one, so nothing has to clear the record.
A recovery carries it over the generations that it skips, but only if it has heard the attached host's ledger, which would show a later intent.

The first fix recorded aborts instead. It is under [Attack](#attack).

## Test

`finish_tells_a_move_from_an_abort_whichever_side_of_a_recovery_they_are_on` in `lab/e2e/tests/recover.rs`, `finish_succeeds_only_if_the_disk_is_where_it_was_last_sent` in
`lab/e2e/tests/commands.rs`, and `an_arrival_stands_only_if_no_later_intent_can_have_been_forgotten` in `crates/protocol/src/recovery/tests.rs`.

## Cost

One more field in the entry, which is left out until the disk has migrated. `--finish` now fails for a disk that was never migrated, for one that has been attached
elsewhere since it moved, and after a recovery that lacked the attached host's ledger. `disk show` says where the disk is.

## Attack

With a record of aborts, `--finish` took the lack of one for a move. It said "moved" after a recovery that had forgotten the intent, and after `attach --force` to a third host had ended it.
A script would then quit the source's guest, and count on one that has no disk. Success now needs a record that the disk arrived.
