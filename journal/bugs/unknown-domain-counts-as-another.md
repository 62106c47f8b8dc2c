# A fault domain that is not yet known counts as another

**This is fixed.** Seed 920385730 showed it at cb30f4e3: `h4.1 released 47232 of d2, which only {h1, h3} have`. Those two hosts are in one fault domain.

h1 had restarted 0.95 s before, and had just received the disk by a migration. It had h4, which was short of space, release its copy as spare.
Two hosts still had the data, and nothing was lost in the seed. It would have been if that one domain had lost both hosts' flash before repair had made another copy. It has not been tried on real processes.

## Cause

`Fleet::same_domain` answers false unless it has both hosts' records, and `in_service` is true of a host without one. So an owner that had not yet been told of the fleet took every holder for a copy in a domain of its own.
The same count decides when a holder is dropped and when repair is done, and a takeover asked the same question of its keepers.

## Fix

| option | verdict |
| --- | --- |
| A host serves no disk until it has heard of the fleet. | It removes the state at a start, but not the one in which a watch has stalled and a new host is a holder, or in which a restored etcd lacks a host. |
| `same_domain` is true of an unknown host. | Unsound. `short_of_copies` would put that host's records into the first domain that it met, and count them beside the domain that the host is really in. |
| **A host of unknown domain counts as no copy.** | Chosen, as the rule `CountOnlyKnownDomains`. A takeover does not take such a host for a keeper, and a host that lacks its own record chooses no partners. |

The cost is that a disk reports its data as underprotected until its owner has the records, and frees nothing meanwhile.

## Test

The story is `an_owner_starts_without_news_of_the_fleet`. Its first two forms passed without the rule: one had the array away, which a restart needs for its fence, and the other moved a host's domain in the registry, which the checker does not follow.
