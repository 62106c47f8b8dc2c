# With etcd away, an owner that had once missed its mirrors never used them again

## How it showed

Found by a tester of the core, on real processes. etcd was down, and the owner's link to its peers was down for 4 s. The disk wrote through for the rest of the outage.
After some 22,000 overwrites of logged blocks its journal was full of invalidation records, and no write was answered until etcd was back. Flash was a tenth full, and every host was well.
The same followed if the members only lost etcd 5 s before the owner did. Nothing was lost.

## Cause

An owner stops counting a member before it sends the swap that drops it, since a swap that times out may still land. Only a swap that succeeds makes a member count again.
It did so even when etcd had long been away. In the second case, its last view of the fleet had the members' leases lapsed, and took them out of service 10 s later.

## Fix

The owner reads its entry first, and drops nobody unless etcd answers, has room and is not halted. A silent member stays listed meanwhile, and is used again when it answers.

## Test

The first three tests of `lab/sim/tests/registry_outage.rs` fail without the fix. Two stories of the rules, `a_drop_lands_late` and `a_listing_never_lands`, needed a swap that is sent into an outage.
Their fault now strikes just before that swap, and each still loses a write without its rule.

## Cost

Two more reads of etcd, and their round trips, before each change that drops a member.

## Attack

A tester of the fix, who had not written it, reran both cases on real processes, and all 49,152 overwrites were answered. But the first version only asked whether etcd answers a read, as one does that is over its quota
or halted. With either, the same blip stopped the guest after some 22,700 overwrites. The read is now `GetIfWritable`, which fails in both states, and both runs pass. `and_so_are_they_while_the_registry_is_full`
fails without that, and two tests in `crates/registry/tests/registry.rs` try it on a real etcd. With etcd well, a killed member was replaced within 0.1 s.

The tester also checked the two changed stories. The old ones could not be kept: with the fix they send no swap, and none of 3,000 seeds loses a write without the rule.
The new ones are as strict. Without its rule each loses a write on 40 seeds of 40, as the old one did before the fix, and with it on none.

A second tester attacked `GetIfWritable` on real processes. With etcd full, the blip left all 49,152 overwrites answered. Two members that died while etcd was full were replaced within 2 s of its alarm being disarmed,
and a takeover then had every write. Two runs of load under faults, with 67,000 requests, broke no promise. But [the owner's own flash](stalled-flash-stays-uncounted.md) was still dropped without asking.

## What is left, and why

If etcd fails between that read and the swap's answer, the members that the swap drops stay uncounted until it is back. The swap may have landed, and a takeover would then not ask them,
so a write that only they and the owner had could be lost. `still_open_a_drop_that_the_registry_never_answers…` shows it. It takes both faults within one round trip, and the loss of every member.
A host hears that etcd is over its quota from its next swap, or within 2 s, so there the window is that long.
