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
and the mirror had them all when the owner was then killed.

## Cost

3 ms and two reads of etcd before an owner records that its flash has failed.

## Attack

A tester of the fix, who had not written it, found no write that was acknowledged with too few copies. With etcd down and 16 clients at work, the owner's flash hung two or three times for 5 to 8 s. In three runs it failed with errors instead of the last hang.
In one hang of each run the array and all mirrors but one were paused too, and no write was answered. Then the owner was killed and replaced, or it was restarted and a mirror was retired.
Eight runs on two or three hosts, with 81,000 acknowledged writes, lost none.
