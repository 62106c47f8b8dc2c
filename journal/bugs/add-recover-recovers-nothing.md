# `disk add --recover` recovered nothing, and did not say so

## How it showed

etcd and every ledger were lost, and an acknowledged write was in a LUN's journal. The operator cleared the reservation, as the runbook said, and ran
`disk add --recover` with too large a size. It made a new disk and exited 0, and the guest read old data.

Found by the review of eb67427.

## Cause

The place of the journal follows from the size. Finding nothing there, the command chose to add a new disk before it had looked at the flag.

## Fix

`--recover` fails unless it brings a disk back.

The operator no longer clears the reservation first. `--recover` reads the journal under it, and ends it only when it has found the lost disk, so a
wrong size or name changes nothing, and a plain `disk add` is still refused afterwards.

If the target has forgotten the reservation as well, and the operator gives another size without `--recover`, then all that shows the old disk is the copy
of its fence, in a place that follows from its size. So `disk add` reads that place for every round size: a whole number up to 2,048 of MiB, GB, GiB or
TiB. A guest can forge such a copy, so one that is found only makes the command refuse, until it is given `--accept-loss`.

A disk of any other size was still missed. Finding it means reading every sector of every LUN that is added, which would take weeks for a fleet. A sign in a
fixed place would do, but the start of a LUN is its guest's, and its end moves when it grows.

## Test

`a_recovery_of_a_volume_that_finds_no_disk_makes_none` in `lab/e2e/tests/recover.rs`, and
`a_forgotten_disks_lun_stays_reserved_until_its_journal_is_found` and
`a_forgotten_disk_is_noticed_at_another_size_although_its_reservation_is_gone` in `lab/e2e/tests/san.rs`.

## Cost

Adding a LUN of 300 GiB takes about 3,200 more reads of one sector, 16 at a time.

## Attack

With the reservation gone, `disk add` at too large a size took the LUN. That brought the search above. Sizes that are not round
[came later](add-misses-journal-of-odd-size.md).
