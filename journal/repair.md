# Repair goes from holder to holder, among 24 partners

## The problem

A death leaves 600 GB with one copy, and each host may spend 500 MB/s on repair. The goal is two copies within 120 s. All
figures are simulated (`tandem sim --storm reprotection --dirty-gb 290`), and brought to full size as
[docs/scale.md](../docs/scale.md) describes.

## Who copies

At first the owner did: it read a record and sent it to itself or a member of the write set. A tenth of the disks hold
40% of the data, so the largest sets the time, at one host's rate.

| 36 hosts, 24 partners | 600 GB has two copies after |
| --- | --- |
| through the owner (last at `9bb675e`) | 210 s |
| **the owner tells any listed holder to fetch from another** | 111 s |

The limit also moved to where the cost is. Before, a host could be asked to lend without bound.

Two tries on the way, with 820 GB:

| | time |
| --- | --- |
| copies go only to the owner and the write set | 190 s |
| to any holder, taken in order of name | 239 s |
| to any holder, in random order | 128 s |

The second was meant as a sure gain. But most disks have only one or two stretches to copy, so they all chose the same
first host. A round's length was blamed first, and lengthening it changed nothing.

A busy lender answers at once and says how long to pause, instead of making the request wait. Waiting would need a
timeout that grows with the number of disks in repair.

## How many partners

Only the dead host's partners have the last copies, so the one with the most sets the time. More partners also mean more
pairs whose deaths together lose data.

| 240 hosts | hosts with a last copy | most on one | time for 600 GB | pairs that share data |
| --- | --- | --- | --- | --- |
| 8 partners | 12 | 88 of 661 GB | 203 s | 4.0% |
| 12 | 16 | 63 of 634 GB | 164 s | 5.9% |
| **24** | 32 | 36 of 603 GB | 98 s | 11.1% |

A second death loses data if it hits a sharing host before repair ends, so the risk goes with pairs times time: 8.0, 9.6
and 10.9. Fewer partners are a little safer by that measure, and lose more each time. Only 24 meets the goal, so it is the
default. The first default, 12, came from 600 GB ÷ (12 × 500 MB/s) = 100 s, which forgot that shares are uneven.

`partners` remains a setting. It does nothing in a fleet with fewer hosts than that.
