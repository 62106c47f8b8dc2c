# With etcd away, an owner's flash never counted again after a stall

## How it showed

Found by a tester of [the fix for mirrors](outage-of-etcd-ends-write-back.md), on real processes, twice in two runs. There were two hosts, etcd was down, and the owner's flash hung for 6 s.
The disk wrote through for the rest of the outage, and after some 22,550 overwrites no write was answered until etcd was back. Nothing was lost.

## Cause

An owner stops counting its flash, as it does a member, before the swap that says so. It asked whether etcd would take a swap only before it dropped a member.

## Fix

It asks before it drops its flash too. Flash that stays listed still counts for nothing while it does not work.
[The window that is left for members](outage-of-etcd-ends-write-back.md#what-is-left-and-why) is left here too.

## Test

`the_owners_flash_counts_again_after_a_stall` in `lab/sim/tests/registry_outage.rs` fails without the fix. On real processes all 32,768 overwrites were answered in two runs of two,
and the mirror had them all when the owner was then killed. Nobody but its author has attacked this fix.

## Cost

3 ms and two reads of etcd before an owner records that its flash has failed.
