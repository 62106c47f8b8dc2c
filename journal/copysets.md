# Fixed sets of hosts for three copies

A power cut that ruins 1% of the drives loses data if it ruins all three hosts of some record. With any two of 24 partners, a fleet of 240 has some 60,000 such threes, and a model put that chance at 4%. For a small number of threes, the chance is about that number in a million.

The figures here are that arithmetic, for 240 hosts. A standby takes late records, so every three in a write set of four counts.

| design | threes | chance | verdict |
| --- | ---: | ---: | --- |
| Each owner divides its own partners into eight fixed threes. | 5,760 | 0.6% | Hosts do not share their sets, so there are four times as many as need be. |
| The fleet is dealt into sets of four, eight times over. | 1,920 | 0.2% | It keeps 24 neighbours. |
| The same, four times over. | 960 | 0.1% | **Chosen.** |
| The same, and a disk moves from set to set as its log grows. | thousands more | | A write set changes one member at a time, so each move writes some records to a mixed three. One record is enough to count. |

So a disk keeps one set, which its id picks among its owner's four. A host that is down or full is replaced by any partner, and takes its place again once it is back and under 55% full.

## What it costs

- A dead host's data is on 12 neighbours and not 24. With two copies, the simulator's repair took 105 s with 12 partners and 72 s with 24. It was not run with sets. Two copies remain throughout such a repair, so the longer time matters far less than it would there.
- One disk's log no longer spreads over many hosts. A heavy disk fills its set's flash as fast as its owner's, and is slowed when one of them is 80% full.
- Adding or retiring a host deals the fleet anew, and most disks then change members, in up to three swaps each. The old threes count until their data is destaged. A deal that is stable would need cuts that depend on the hosts' names, and would leave more hosts out of each round.
- Up to a few hosts are left over in each round, and have one set fewer. With very uneven racks some have none, and choose among their partners as before.

A fleet in which every host is a partner keeps the old choice. It has few threes anyway: 2,300 at 25 hosts.

`lab/sim/tests/copysets.rs` has 112 disks on 28 hosts. They use at most 28 write sets, and the same ones again after a reboot.

## What moves the chance of a loss

The manual of 0.6.0 leaves these details out.

In a fleet of more than 25 hosts, a disk with three copies stays on a fixed set of four hosts, and each host is in four such sets. The price is that 12 hosts share a repair, and not 24. Adding or retiring a host makes new sets.

The lower figures hold while hosts have like drives of at least 8 GiB, because the copies of a record then go to drives in the same place on each host. A drive that is slow, full or 16 MiB behind passes its records to another,
and a host that loses a drive deals its records out anew. Both move the chance towards the worst, until that data has been destaged. If 0.1% of the drives are ruined, two copies on eight drives give 2.5%, and 16% at worst.
