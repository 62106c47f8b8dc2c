# A refused `disk add` failed the writes of the LUN's guest

## How it showed

Another initiator was writing to a LUN on tgt. A `disk add` of that LUN was refused, and made no disk, but the writer got a reservation conflict.

## Cause

The command tried the fence first, under a Write Exclusive reservation, and only then read the LUN and decided.

## Fix

Every check that only reads now comes first, and so does the look at whether another disk has the LUN. The commonest refusal, a target without PREEMPT AND ABORT, needs no reservation either:
one registered key preempts another, which concerns only those two sessions. `--dry-run` stops there.

The trial under a reservation comes last. It is kept because nothing else shows that the target refuses a loser's write, or that its portals share a reservation.
A target that fails it has still disturbed its user.

## Test

`a_refused_disk_add_neither_reserves_nor_resets_the_lun` and `a_dry_run_of_disk_add_checks_the_lun_and_neither_disturbs_nor_adds_it` in `lab/e2e/tests/arrays/sessions.rs`.
They watch for a RESERVE, a reset or a write on the wire, since a real writer meets the short reservation only by chance.

## Cost

`disk add` makes a few more logins, and two more reads of etcd.
