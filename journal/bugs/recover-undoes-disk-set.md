# A recovery undid `disk set`

## How it showed

A detached disk was given a new portal, a write limit and a weight. etcd was lost, with every ledger intact. `tandem recover` exited 0 and put the old settings back.
Once the old portal was gone, the disk could not be attached.

Found by the review of eb67427.

## Cause

The command swaps those settings into etcd itself, and no host follows a detached disk, so no ledger heard of them. Nor did anything order two entries with the same log.

## Fix

- The command then has hosts in two fault domains record the entry, beginning with those that have a role in the disk. If it cannot, a host that knows the disk finds the
  change by itself, in the round in which it looks for removals.
- The swap gives the settings a version: the era and the revision that it replaces, and at least one more than the last. An entry's own revision would not do, since any
  later swap of a restored entry would make its old settings look new.
- A recovery takes the log as before, and the settings with the highest version, and reads the volume by those. Size, copies and policy stay with the log. A URI says where
  the journal ends, so it is taken only from an entry with the same layout.

## Test

`a_recovery_keeps_the_settings_that_a_detached_disk_was_given` in `lab/e2e/tests/san.rs`, and `later_settings_are_taken_but_never_the_uri_of_another_size` in `entry.rs`.

## Cost

The entry has a new field, `settings_version`, and the admin API a new route. `disk set` waits for two more calls, and 1.5 s for each host that is silent but has a lease.
A change that is made while no host is up is still only in etcd, until a host that knows the disk has found it.

## Attack

A disk on tgt grew and then got a new password while one host was off, and etcd was lost. The recovery took the new size, the journal's new place and the new password together, and every write was read back.
