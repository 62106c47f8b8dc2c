# Eighty-eight seeds that failed at 67d9429

Of the 2,000,000 simulator seeds from 31,000,000 on, 88 broke a promise at 67d9429. This page sorts them by cause. A seed means the same
run only for the same code, so replay them at that commit. Each cause in the product now has a test of its own.

The message that a seed fails with is a poor guide to its cause. "Has no answer" had four causes, and one flaw in the takeover's verdict showed
as three different messages.

| cause | seeds | worst outcome |
| --- | ---: | --- |
| **In the takeover and the owner** | **28** | |
| failed flash counted as lost | 5 | acknowledged writes lost in silence |
| `detach` did not drain a disk without an attachment | 3 | a stale volume was reported as drained |
| a takeover with no room left its destage unflushed | 5 | a read saw a write that then vanished |
| a takeover skipped a journal that it could not read | 1 | the last sound copy of a record was dropped |
| a prompt login undid the array deadline's doubling | 12 | reads never finished |
| no caretaker stayed; the ledger never got an entry | 2 | a read never finished; flash was never freed |
| **In `tandem recover`** | **55** | |
| a doubt on a volume with no journal | 14 | a needless `--accept-loss` |
| an era was used twice | 13 | two owners with one fence token |
| the superblock was read without a fence | 10 | the disk stopped again |
| an unreadable ledger passed for an empty one, or the operator's new entry hid the fence | 8 | acknowledged writes lost in silence |
| an ended attachment came back | 4 | a stale guest's write landed |
| ledgers without records passed for lost ones | 4 | a needless `--accept-loss` |
| an old copy of the owner's ledger; a tie between two entries | 2 | old data over new; a false `lost` |
| **In the simulator** | **5** | |

## In the takeover and the owner

### Failed flash counted as lost

Seeds 31009744, 31646840, 32036981, 32335648 and 32979612.

A takeover believes a restarted member if no member is silent and at most `copies - 1` are lost. Flash that gave errors counted as lost. In each
seed one member came back on an old or erased copy of its flash, and the other started while its flash failed a write. While
the error lasted, the takeover believed the old copy, although the good one was intact.

This was the second time. A hung device had [already been moved](failed-flash.md#what-the-simulator-found) from lost to silent, and the
reasoning then, that an error is evidence where a timeout is not, was wrong: an error can pass too.

| option | verdict |
| --- | --- |
| Count flash as lost once it has failed for some time. | Any limit turns a longer outage into a silent loss. |
| Count only read errors as lost. | These five seeds had write errors, but the new test loses a write to read errors just the same. |
| Count all failed flash as silent until it is retired. | Chosen. It removes a case. A disk now waits for `host retire` if one device is dead and the other copy's host has restarted. |

### `detach` without an attachment

Seeds 31825624, 31986623 and 32794539. A recovery brings a disk back detached if its last claim is in doubt, and the disk may still be dirty.
A host took the missing attachment for a finished detach. It now answers only when the disk is at rest.

### A destage that was left unflushed

Seeds 31174257, 31209325, 31483806, 32245166 and 32355019. A takeover with no room for its tail destaged it, and the array failed that write
half way. A later attempt of the same claim adopted less and opened the disk. Guests could read the fragment, which nothing had flushed. All five
seeds had no journal, but a full journal leads there too. Such a takeover now fences its own connection and flushes before it opens.

### A journal that was skipped

Seed 31511365. After a clean close, a takeover went on past a bad sector in the journal if the holders listed every record. But a record is
in the journal because it lacked copies on flash. Here its one copy had rotted unnoticed, and the journal was readable again a moment later.

| option | verdict |
| --- | --- |
| Read the journal again whenever the takeover is blocked. | That would mend this seed, and not a takeover that is never blocked. |
| Verify every record that is short of copies before skipping. | After a mirror's death that is hundreds of gigabytes. |
| Wait for the journal, unless the disk is at rest. | Chosen. It removes a state, and a clean restart now waits just where a restart after a crash does. |

### The array's deadline never grew

Seeds 31125731, 31453882, 31508802, 31561266, 31753977, 31795767, 32004118, 32081987, 32114873, 32122303, 32430051 and 32736639.

In each the array took 200 reads a second, and the deadline was 300 ms. A miss doubles the deadline, and prompt answers halve it again. A login does
not queue behind reads, so it is always prompt, and after a pause of more than 300 ms it undid the doubling. The owner then sent all its reads again, into
a queue that still held the last round. Every one of these seeds prepared a migration, whose destination may have 256 forwarded reads under way.

A miss now sets the deadline to twice what the overdue command was given, whatever has happened since. The time of prompt service counts from the
first answer after the miss. Ignoring logins alone would not have been enough, since writes have a budget of their own and can be prompt while reads queue.

### Two smaller ones

- **31434127.** Both hosts that watched for a dead host's disks were out of service. One took a disk, stepped down for that reason, and took it
  again, for ever. Only hosts in service now count as monitors, and a caretaker steps down only if some host could relieve it.
- **32412796.** A host frees records only below a watermark that its ledger has. Its ledger refused an entry, and worked again while the disk was
  not watched. The host then found records of that disk on its flash, and never offered the entry again. Now it does when the watch begins.

## In `tandem recover`

[recovery.md](recovery.md) has the rules that came of these.

| seeds | what happened |
| --- | --- |
| 31291566, 31458932, 31483642, 31602247, 31630357, 31762228, 31809789, 31896269, 32041375, 32206549, 32330282, 32351591, 32394616, 32905466 | The volume had no journal, and the restarted owner's ledger did not show that it had followed its last claim. Nothing else could prove the watermark, so the recovery doubted it. Why each ledger was behind was not traced. Every disk now has a journal, whose superblock has the watermark even when its ring is full. |
| 31096816, 31482910, 31513632, 31557980, 31603527, 32153437, 32873564 | Two recoveries chose the same era, and so the same epochs and fence tokens. The first era was known only to etcd, which was lost again, to hosts' memory, and to a ledger that was dead, stalled or rolled back. |
| 31090362, 31402642, 31529765, 31933472, 32442641, 32642476 | An era was used twice in the same way. When the ledger that knew of the first could be read again, its host stopped the disk and halted etcd. |
| 31196015, 31390073, 31456374, 31964682, 32211129, 32349678, 32368896, 32420505, 32524409, 32734028 | The recovery read the superblock without fencing the volume. An old owner's write of it landed afterwards, and the next takeover found the volume ahead of the rebuilt entry. |
| 31362307, 31429616, 32055349, 32074873, 32243555, 32252562, 32694714 | No ledger that could be read had the disk. The simulated operator added it again with its true epoch, which hid the evidence of the fence. The disk opened without its log and with no doubt, and holders kept the forgotten records for ever. |
| 32148740 | One ledger was an old copy, and the other could not be read and passed for empty. The volume had no journal. |
| 31025045, 31219559, 31334683, 32510975 | The entry with the newest log had an attachment that another entry showed to have ended, and the recovery brought it back. |
| 31215657, 31483055, 31569355, 32367459 | Intact ledgers that had no record yet, or lacked a swap whose answer had not arrived, were counted as lost. |
| 32702179 | The volume had no journal, and the owner's flash was rolled back as etcd was lost. Old records were replayed over a write-through. |
| 31065340 | A swap that had timed out landed on a restored etcd, and made a different entry with the same revision and log version. The recovery preferred it to the entry that the owner had freed records by. |

## In the simulator

- **31319415, 32366931 and 32662519.** A device hung, and its host was listed in a write set before it had noticed, or by a swap that landed
  late. The simulator had already counted that harm as made good, and destroyed a second member's flash. With two members gone, a takeover must say
  `lost`: nothing shows that one of them never acknowledged. Holding the second fault back would have made faults rarer. So the checker now allows
  that report while such flash is listed, opens the disk as an operator would, and still demands every acknowledged write. All three seeds have them.
- **31471021.** The simulator asked which records a damaged holder had while etcd was restored to an entry with no holders. It found none, took the
  damage as made good, and wiped the only other copy. It now asks once etcd is sound.
- **32020763.** The run was found at rest, and then a dead daemon's swap opened an epoch on hung flash. The takeover rightly waited for
  `host retire`, and the simulated operator had left. The operator now stays until no such swap can land.

## What the next seeds found

550,000 new seeds were then run at ebaf133. Nearly all of their failures came from the new simulation of killed and overlapping recoveries, and are told of with
[the recovery's own rules](recovery.md). These three were single seeds:

- **40071102.** A read failed although a holder had its record. The holder had restarted, and an acknowledgement from its earlier run most likely arrived between two
  pages of its inventory: the owner had only the last page, and counted that as complete. An inventory is now entered whole when it ends. The seed passes with that alone.
- **40010531.** Of two recoveries of a stopped disk, the slower read the fence of the owner that the other had let in, and fenced that epoch. A recovery now
  reads etcd again between reading a fence and raising it.
- **40444682.** With its only ledger gone, a disk came back with a generation below one that its host had exported, and the host never offered it. An attach
  now starts above the host's last export.

## How the causes were checked

Each cause was read from the seed's trace. The fixes of the first and the last section, but for the unflushed destage, were also applied to 67d9429, where their 28 seeds
then pass. That proves little where a fix changes the run early, as the deadline's does in ten of its twelve seeds. So each cause in the takeover and the owner has a story
in `lab/sim/tests`, which was seen to fail without the fix.
