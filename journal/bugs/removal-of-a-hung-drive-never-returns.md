# The removal of a drive that had just hung never returned

A tester of the drives' fixes found this. `host drive remove` had been made to wait without limit until a working drive was closed. An idle drive that hangs is still listed as working, and is never closed.
The command timed out, and said that the drive was in use, although it had been removed.

It now waits for 30 s, where 0.4.0 waited for 3. Nothing depends on the drive by then, so the only cost of returning is that the daemon may still have it open.

The test is `the_removal_of_a_drive_that_has_only_just_hung_returns` in `lab/e2e/tests/drives.rs`.
