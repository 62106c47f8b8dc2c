# `host drive remove` said `It is erased` of a drive that had guests' data

**Found by** a tester of the operator's tools.

**How it showed.** A drive was removed and erased, and a used one was put into its bay. A second removal of that path said `It is erased`. A reader of the manual also noted that the command exited with 0 when its erasure failed.

**Cause.** The daemon remembered a success for the rest of its run, and repeated it without a look at the path.

**Fix.** No outcome is reused. Every erasure, the first included, ends by reading the drive past the page cache. It must find [that drive's tombstone](erased-drive-is-taken-back.md), blank ends, and a blank sample of the rest. So a repeat also succeeds after a restart now.
If the drive should have been erased and was not, the command prints its result and fails as `unfinished`.

**Cost.** Each removal reads up to 1 GiB. The removal of a dead or missing drive exits with 1 unless it has `--keep-data` or `--force`, although the drive is removed.

**Test.** `a_removal_erases_neither_another_users_data_nor_calls_another_drive_erased`. Its helper also compares the exit status with the report.
