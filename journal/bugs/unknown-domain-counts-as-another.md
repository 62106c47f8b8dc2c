# A fault domain that is not yet known counts as another

**This is open.** Seed 920385730 shows it at cb30f4e3: `h4.1 released 47232 of d2, which only {h1, h3} have`. Those two hosts are in one fault domain.

h1 had restarted 0.95 s before, and had just received the disk by a migration. It had h4, which was short of space, release its copy as spare. A trace shows that `Fleet::same_domain(h1, h3)` was false there.
That function answers false unless it has both hosts' records, and `in_service` is true of a host without one. So h1 had presumably not yet been told of the fleet. Why that took so long in this seed was not traced, and it has not been tried on real processes.

Two hosts still had the data, and nothing was lost in the seed. It would be if that one domain lost both hosts' flash before repair had made another copy.

The same question is asked when a holder is dropped, in a takeover's choice of keepers, and in counting mirrors, so a guard on releases alone would not be enough.
Either a host should not begin to serve until it has heard of the fleet, or a host of unknown domain should count as no second copy. The first removes the state.
