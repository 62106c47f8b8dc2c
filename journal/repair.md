# Repair goes from holder to holder, among 24 partners

## The problem

A death leaves 600 GB with one copy, and each host may spend 500 MB/s on repair. The goal is two copies within 120 s. All
figures are simulated (`tandem-lab sim --storm reprotection --dirty-gb 290`), and brought to full size as
[docs/scale.md](earlier-runs.md#scale-as-first-measured) describes.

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

## Even shares

On 28 hosts the goal was missed on two seeds of nine. We suspected the pacing, and watched each survivor's last copies
fall. The slowest was already lending at close to its full rate. On seed 6 the two largest shares, one in each fall,
need about 15.4 simulated seconds, and repair took 16.2. No order of copying could gain more than 5% there.

The shares were at fault. Mirrors were chosen by fullness alone, so a quiet host held 41 GB of the dead one's log, against
a mean of 17. Since 27ff97d, a partner counts as fuller for what it already has of the owner's log. That stops at 55% full,
from where room matters more.

| | by fullness | and by share |
| --- | --- | --- |
| 28 hosts, time for 600 GB, seeds 1 to 9, s | 98, 107, 112, 107, 116, 126, 121, 105, 106 | 92, 94, 105, 95, 100, 92, 91, 97, 95 |
| the fullest host before the death, seeds 1 to 6 | 31% to 33% | 35% to 36% |
| 240 hosts with 290 GB each | 604 GB in 109 s | 652 GB in 111 s |
| 240 hosts with 400 GB each | 854 GB in 133 s | 914 GB in 113 s |
| a rack of 4 among 48 full hosts (`--dirty-gb 850 --shrink 50000`) | 7.2 TB in 1,032 s | 6.9 TB in 832 s |
| the fullest host before and after that | 73%, 84% | 76%, 82% |
| `debt` on 12 hosts: settled writes a second, fullest host | 1,729, 87% | 1,696, 87% |

The last five rows are from one seed. The price is flash that is a little less even, as a busy host now mirrors more. The
gain is least when logs are short: the handicap grows with the log, and the random part of the choice does not.

## On busy hosts

On real processes at peak, repair ran at 434 MB/s of the 500 allowed, and doubling the limit gave only 525. We guessed that the bulk thread had no more time. But each
copy had one chunk on its way, and a chunk waits for guests at every thread that it passes. The lender now says where its next chunks end, and four are asked for at a time.

We also let guests' jobs pass repair's in the bulk queue, for up to 1 ms (a93d038, last at 4238489). These are runs of `host-failover` in turn, with a limit of 1,000 MB/s.

| | best second, MB/s | protected after, s | p99 during the repair, µs | p99 after it |
| --- | --- | --- | --- | --- |
| one chunk | 523, 528 | 4.8, 5.2 | 729, 1,391 | 766, 736 |
| one chunk, guests first | 398, 428 | over 7 | 530, 588 | 825, 641 |
| *on another machine:* | | | | |
| **four chunks** | 884, 815, 855 | 3.1, 3.2, 3.1 | 375, 397, 436 | 373, 414, 427 |
| four chunks, guests first | 417, 434, 466 | 5.0, 5.1, 5.0 | 759, 532, 443 | 760, 421, 755 |

The priority halved the rate and bought nothing there, so it was removed. The tail during a repair is the tail after it: a trace finds the slowest writes in a busy disk's own bursts.

**That may not hold on a busier host.** In `mirror-loss`, whose busiest host has 1.5 times the load, nine of 20 runs with four chunks had a write of over 25 ms, and the worst 67 ms. With one chunk,
none of six had at this limit, and one of three at 500 MB/s (44 ms). Those were other machines and commits, and the slow runs were not traced. The next step is to compare limits of 500 and 1,000 MB/s, and the priority, in
that scenario. With six hosts the priority gave a p99 of 875 µs against 1,665, in one run each.

## Repair and the scrub in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

To repair the records that are short of copies, the owner tells one holder to fetch them from another (`holder/copy.rs`), so many
hosts repair at once. Each copy keeps four chunks of 256 KiB on their way. A host that is slow to read them refuses some, so that it reads none for a borrower that has given up. The host with the most to send sets the time, so an owner prefers the partners that have least of its log.

What a holder has said counts only while it answers as the same incarnation, with the same count of damage, so old
flash, empty flash and rot all lead to a new inventory. A scrub looks for rot all the time (`holder/scrub.rs`). The ledger keeps its findings, and after a restart those segments count only once they have been verified again. If damage turns up in four
segments within ten minutes, the flash stops counting until a *survey* has read all of it, at the rate of a repair. A segment with a
sector that failed is written and read back before it is used again, and stays out of use if that fails (`holder/quarantine.rs`). Both ends of every unused segment
carry a mark, so a start can tell that one has been erased, and treats it as unreadable (`holder/marks.rs`). A device that fails or hangs
stops counting all at once (`holder/device.rs`), and its host's own writes then go to one more mirror.
