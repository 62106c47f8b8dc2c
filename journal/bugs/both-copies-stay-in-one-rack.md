# Both copies stayed in one rack

A tester of the core found this.

## How it showed

The operator corrected a mirror's `domain` to its owner's rack, and restarted it. The owner heard of that from etcd a moment late, and had taken the mirror back by then. It kept it for good, and the loss of that rack lost acknowledged writes.

## Cause

Fault domains were compared only when a member was recruited.

## Fix

They are compared whenever the owner looks at its members. One that shares a domain with the owner, or with an earlier member, is replaced. Repair already gave the earlier records a copy elsewhere.

## Test

`a_member_that_turns_out_to_share_a_fault_domain_is_replaced` in `lab/sim/tests/repair.rs`.

## Cost

There is none. Until the news arrives from etcd, the owner still goes by the domain that the operator had given before.
