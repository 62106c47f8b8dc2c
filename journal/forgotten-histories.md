# Four seeds in a million

## The problem

At 94654ca, 9 of 2,000,000 new seeds failed, and six more were open from earlier runs. Each was read from its trace. Seeds replay only at the commit that is named.

| seeds | what happened | the rule now |
| --- | --- | --- |
| by reading | A recovery that never heard of a forced attach kept the older attachment. A snapshot then gave the next recovery the forced one, and its guest wrote. | An attachment comes back only if an entry of the latest era has it. |
| 51602943, 51609531 at 995fdf1 | The owner's ledger had stalled, so its flash had records of an epoch that nothing showed as opened. Their commit points gave a false `lost`. | An owner serves only once its ledger or the superblock has the opening. |
| 52156294 at 995fdf1 | A forgotten owner's first write of the superblock landed after the recovery. | Any fence above the newest entry is raised, even over a blank superblock. |
| 60400138 at 94654ca | Two histories were accepted, and the superblock had the one that was given up. Each takeover stopped. | A rebuilt entry descends from every entry that was found. |
| 61816469 at 94654ca | Lost data held up a detach, and an attach waited for it. | The attach starts a takeover, which says `lost`. |
| 61348157 at 94654ca | A forwarded read never finished over lossy links. | A retry keeps what it has fetched, and a repeat joins the read that is running. |
| 60399845, 60406612, 60638033 at 94654ca; 51634666 at 995fdf1 | Every witness of an era was lost, the era was used again, and then a witness came back. | Eras also follow the fence and the superblock. Where those are silent too, the stop is right. |
| 61285794 at 94654ca | A clean disk's write set had one destroyed member and one restarted one. | The takeover is right to wait, and the simulated operator had left too soon. |
| 50219464 at 8a72ae0 | A disk that no ledger had was added again, and said `lost`. | It is right to, since `disk add` has asked the operator to accept that. |

## Records of an epoch that nobody recorded

| option | why not, or why |
| --- | --- |
| Ignore their commit points. | They are the last sign of a real loss: the mirror may have acknowledged, and then lost its flash. |
| Leave the commit point out of an epoch's first records. | That has the same hole, for those records. |
| **Let no such record exist.** | Chosen. Mirrors already waited for their ledgers. |

The price is that a host whose ledger does not work serves a new epoch only once the array has taken a write of the superblock.

## The read that never finished

We first took the storm of `peer is not answering` for a feedback loop of pings. Counting messages showed that nine in ten were requests for pieces of a few reads, and their replies.
An owner without flash fetched a slice's fragments all again if one failed. The destination repeated its read at each broken link, and each repeat ran beside the earlier ones.
In a story with 256 fragments and one message in 13 lost, five reads in a row had no answer within 20 s. Each now has one within 3 s.

## Finding the rest

A scratch build made etcd's loss, twins and lost flash several times as frequent, on two to four hosts and with shorter pauses. It failed 8 of 100,000 seeds before these fixes.
Nearly all needed a recovery that had heard from no ledger with a past. They showed four more defects:

- A recovery took its era from the fence, but an owner's fence had replaced that, and only the superblock was left.
- A ledger's entry of a later era than etcd's made every run end as overtaken, if etcd's entry was stopped.
- A guest whose generation a recovery had forgotten waited for ever, and the generation could be given out again.
- Two recoveries that saw the same facts chose the same epoch. When the first has left no trace, nothing can tell them apart for certain. But hosts forget only by restarting,
  so the epoch now has an offset of up to 127 that follows from their incarnations. A random connection number would have let a claim on a restored entry climb over a fence.

With all of that, 3 of 435,105 such seeds failed. In each, a forgotten claim's fence landed after the recovery, and stopped the disk as it should.

Eras from the wall clock would order even forgotten histories. They were not built: the skip of epochs needs a small count, so an era would have had two parts, in every format.

## What the simulator now allows

The first four forgive no write by themselves. The second recovery is judged like any other, so it may report a doubt, which is then accepted.

- If a recovery's era or epochs are not above all that were used before, the operator runs `tandem recover` once more in the calm, and attaches again if a host has offered a later generation.
- A guest may be refused by a daemon that a twin has displaced, or on a restored entry whose history a recovery had forgotten.
- After more than one failure, the operator also retires dead flash for the last takeovers of a run.
- One story waits for the watermark where it used to drain, because a drain now stamps a clean disk too.
- A disk that was added again on a used volume may say `lost`, and its loss is then accepted.

A second reading narrowed three of these, because the code under test could earn its own excuse. A recovery that reused an era or left out a disk was excused for having done so.

- The second recovery, the second attach and the adding of a used volume all need a fault that can lose a ledger.
- A disk that was added again may say `lost` only until it acknowledges a write. That used to last for the rest of the run.
- The last takeovers are attended for dead flash only if two members of the write set have failed.

## What is left

Each of these was seen once, in about 1,500,000 seeds of the scratch build.

- Two histories of a restored entry can use the same log positions. After `--accept-loss`, a holder's records of the first can be taken for the second's, and one read then never finished.
  A story brings this about at will: an owner that was cut off and replaced takes a new mirror on the restored entry, and writes more than the 4 MiB that a takeover skips. In 6 of 8 runs the attach or a read
  then waited for a summary for ever. All 8 were served once the flash of that owner and its new mirror had been erased. A longer skip would only move the limit, and there are too few positions for one that no owner can cross.
  The cure is for holders to void records by epoch as well as by position, and their maps of runs have no epochs.
- Hosts with new flash on a restored entry reported `lost` before the recovery. That was not traced further.
- A guest of a forgotten attachment waited until the disk was attached again at its host.
