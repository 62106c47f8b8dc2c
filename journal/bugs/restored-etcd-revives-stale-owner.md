# A restored etcd revived a stale owner

## How it showed

An owner was cut off and replaced. etcd was then restored to before that, while the hosts that knew were down. The old owner listed a new
mirror, acknowledged writes, and answered reads with old data. `tandem recover` dropped those writes without a word. The audit's
`restored-etcd` failed in this way in every round.

Found by the review of eb67427.

## Cause

A new member counted, for commits and for leases, on etcd's word alone. It believed the restored entry just as the owner did.

## Fix

A restore breaks every connection to etcd, so connections are numbered, and a compare-and-swap names the one that it may be sent over.

- `Rule::LeaseBeforeListing`: on a new connection an owner changes nothing in its write set until its present members, or the array, have given it a lease
  that it asked for since. A takeover seals the first and fences the second, so a replaced owner gets none.
- `Rule::ReadBeforeSwapping`: on a new connection a host reads an entry before it swaps it.

The second rule closes a case that the first leaves. A taker's claim is lost before it has fenced anything, so the old owner rightly gets its lease, and lists a
mirror. A restored etcd gives out revisions again, and that swap can get the revision of the lost claim. The taker's next swap then succeeded, and opened a
log that lacked the owner's later writes.

We first meant only to announce each connection before its answers. That depends on the order of events between threads, and lets the stale owner's swap land,
which a recovery then reports as a second history. A lease for every new member would be simpler still, but no mirror could then be replaced while the array is away.

## Test

`a_replaced_owner_serves_with_a_new_mirror` and `a_takeover_overwrites_a_version_that_it_has_not_seen` in `lab/sim/tests/rules`. The simulator now breaks connections
when a host is cut off from the registry, and when that loses data.

## Cost

After each new connection to etcd, every owner asks once for a lease, and reads its entry before its next swap. If its mirrors and the array are all away at
that moment, it lists no new mirror until one of them is back. No format changed.

## Attack

The audit's `restored-etcd` passed ten rounds of ten. On real processes, etcd was also restored while the replaced owner was paused: it then listed nobody, answered nothing, and the recovery had every write.
A mirror that an owner drops while it has no array can still [start a second history](second-history-goes-unreported.md), and the recovery did not report that.
