# An upgrade's loop waited for good on an unprotected drive

A review of the manual found that its loop, `until tandem status --check --ignore-slowness`, could not end on a cluster with a drive that [a power cut can harm](unprotected-drive-is-accepted.md). No release had this bug.

**Cause.** The warning `drive-unprotected` is new, so it begins with the first host's restart. Only a new drive ends it.

**Fix.** `--ignore-slowness` passes over that warning. The loop asks whether the next daemon may be restarted, and a restart cuts no power. A new option would have left scripts that follow 0.6.0's manual waiting.
`status --check` alone still fails, and so does `doctor`, which comes before the restart.

**Test.** `a_drive_with_large_physical_sectors_is_not_formatted_and_is_reported_if_in_use` in `lab/e2e/tests/drives.rs`.
