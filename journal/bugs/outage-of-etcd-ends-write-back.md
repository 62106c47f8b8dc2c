# With etcd away, an owner that had once missed its mirrors never used them again

## How it showed

Found by a tester of the core, on real processes. etcd was down, and the owner's link to its peers was down for 4 s. The disk wrote through for the rest of the outage.
After some 22,000 overwrites of logged blocks its journal was full of invalidation records, and no write was answered until etcd was back. Flash was a tenth full, and every host was well.
The same followed if the members only lost etcd 5 s before the owner did. Nothing was lost.

## Cause

An owner stops counting a member before it sends the swap that drops it, since a swap that times out may still land. Only a swap that succeeds makes a member count again.
It did so even when etcd had long been away. In the second case, its last view of the fleet had the members' leases lapsed, and took them out of service 10 s later.

## Fix

The owner reads its entry first, and drops nobody unless etcd answers. A silent member stays listed meanwhile, and is used again when it answers.

## Test

The first two tests of `lab/sim/tests/registry_outage.rs` fail without the fix. Two stories of the rules, `a_drop_lands_late` and `a_listing_never_lands`, needed a swap that is sent into an outage.
Their fault now strikes just before that swap, and each still loses a write without its rule.

## Cost

One more read of etcd, and its round trip, before each change that drops a member.

## What is left, and why

If etcd fails between that read and the swap's answer, the members that the swap drops stay uncounted until it is back. The swap may have landed, and a takeover would then not ask them,
so a write that only they and the owner had could be lost. `still_open_a_drop_that_the_registry_never_answers…` shows it. It takes both faults within one round trip, and the loss of every member.
