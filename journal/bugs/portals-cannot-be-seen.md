# No command showed the portals that a new password needs

## How it showed

The steps for a new password on the SAN were followed on a disk that had been given a portal. The repeated `disk add` was refused for "another set of portals", and no command said which the disk had.

Found by a tester of the runbook's steps.

## Cause

A disk's view had only the address in its URI.

## Fix

`disk show` lists the further portals, in the order in which `disk add` must name them. A disk's JSON has them as `portals`, so a saved `tandem status --json` is enough to add it again.

## Test

`a_disk_shows_the_portals_that_a_repeated_add_must_name` in `lab/e2e/tests/arrays/paths.rs`.

## Cost

None.
