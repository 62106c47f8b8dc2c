# A disk's earlier migration passed for half of its group's

A tester of the fixes moved an unplugged disk to h2, and later prepared its group's migration to h2. A fail-over of h2, or a force at the source, then ended the healthy guest on the source, and `--abort` was refused.

The fix for half-arrived groups took any disk that a migration had brought to the destination for part of the present migration. The entries of the two cases were the same.

Now the first disk of a group that sets out for a host marks those that are there already, in their entries' `arrived_alone`. Only commands read that field, older hosts keep it, and a recovery takes the greatest.
Taking such a disk out of its group would need no field, but would silently undo the operator's setting. Asking the source whether its guest runs does not help, since a source's QEMU stays connected after the switch-over.

The test is `a_disk_that_migrated_earlier…` in `lab/e2e/tests/groups.rs`. Preparing a disk of a group costs one more read of the group. A migration that 0.4.0 prepares leaves no mark.

The first version needed the mark to equal `arrived`. A tester found that a recovery raises only the latter, and so undid the fix. The mark is now compared with the attachment's generation. The test is `a_lone_arrival_outlasts_a_recovery…`.
