# A disk whose LUN had gone kept cutting off the disk that had its number

## How it showed

A LUN was deleted under an attached disk. The array gave its number to a new LUN, whose disk was attached to the same host. That disk fenced again and again, and on a slow array did not open. Who found it was not recorded.

## Cause

A session has one channel for each LUN number. Each try of the old disk ended that channel before it had checked the LUN's identity.

## Fix

A pair of sessions remembers which LUN each number was last used for. A login for another LUN first checks its identity through a session of its own, and ends nothing if that fails.

Having `disk add` refuse a second disk at one number was the other way. It would refuse a rightful LUN.

## Test

`a_disk_whose_lun_has_gone_does_not_disturb_the_lun_that_has_its_number_now` in `crates/array/tests/iscsi_sharing.rs`.

## Cost

Each try of the old disk opens a third session for a moment, and so does the new disk's first login.
