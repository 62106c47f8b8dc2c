# A fail-over from a host of 0.3.0 stopped the upgrade

## How it showed

A tester of upgrades killed a host that still ran 0.3.0, and its disk on a LUN failed over. When the host was back, `status --check` failed with `stale-sessions`. The manual's loop waits for that check before each upgrade, and never ended.

## Cause

Nobody can end the sessions of 0.3.0, so that host stays listed until it runs a later release. The problem was a warning, which fails the check.

## Fix

It is a notice while every listed host answers and runs 0.3.0, and says to upgrade that host. It still says not to map the LUN anew, and `disk remove` still refuses.
Taking a restarted host off the list was the other way. It would have dropped both of those guards sooner.

## Test

`stale_sessions_that_only_an_upgrade_ends_do_not_fail_the_check` in `crates/admin/src/problems.rs`.

## Cost

A script that maps LUNs anew in mid-upgrade must look for the problem's code, and not only at the check's exit status.
