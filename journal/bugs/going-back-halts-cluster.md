# A host that went back from the next release halted the cluster

## How it showed

A host's ledger had an entry as a later release would write it, with one more field at its default. Back on this release, the host halted etcd for the whole cluster, although etcd had lost nothing.

Found by the review of eb67427.

## Cause

An older host had stored that revision without the field. Two copies of one revision that differed in any way counted as proof of a restore.

## Fix

That comparison leaves out the fields that this release does not know, in the entry and in its spec (`Entry::has_same_known_fields`). The comparison of two revisions did so already.

## Test

`a_default_that_a_later_release_has_spelled_out_in_the_ledger_is_no_evidence` in `crates/protocol/src/disk/entries.rs`. The stand-in for a later release in `make packages` still has no such field.

## Cost

A restore that has lost only a change to such a field, and has given its revision out again, goes unnoticed by this release.
