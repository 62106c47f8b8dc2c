# What may halt the cluster

A halt stops every disk's changes until an operator acts, so a false one is an outage. Scripts on real processes found three ways to
cause one with a healthy etcd, and a fourth was found by reading. The rule is now that a halt takes evidence which only a damaged etcd explains.

| harmless event | why it halted or stopped disks | now |
| --- | --- | --- |
| One member of etcd is started on an old copy of its data. | A host kept the first member that answered, even after halting it. | Hosts use the member that is furthest ahead, and keep comparing. |
| Flash returns that was away during a recovery. | It knew of a disk that the rebuilt etcd lacked. | A halt names the era of its evidence, and etcd ignores one from an earlier era. |
| Another cluster's ledger cannot be read at a start, and can be later. | The host joined this cluster, and relabelled the ledger. | The host goes on without that ledger. |
| A command of 0.2.0 changes an entry. | It dropped the log version, which then read as zero. | Unknown fields are kept, and 0.2.0 cannot read the entry. |

## Choosing a member

| option | why not, or why |
| --- | --- |
| Believe the majority of members. | After a restore of two members of three, the majority is the stale side. |
| Never use a member that is behind, as with an empty etcd. | It is the simplest, and as safe as a partition. But after a real restore no disk would say `stopped`, and no host could start. |
| Halt each member that is behind on sight. | A host that had acted on the stray member would then halt the real etcd, while a member that fits its ledger answers. |
| **Ask all, take the one that is furthest ahead, and halt only if none is open.** | Chosen. It also protects commands and idle hosts, which know no revision to judge by. |

An open member outranks a halted one at any revision, because hosts raise a stray member's revision by joining it.

While a leader is being elected, the stray member is the only one that answers. The first plan used it at once and left it later, which would
have paused guests at each election. So while some member is silent, a host waits 10 s before it uses a halted one, and counts etcd as down meanwhile. The halt
itself does not wait.

A host reads its own member every 2 s, and compares it with the others every 15 s, or every 2 s while it is halted. By arithmetic, that is 16 TLS handshakes a second for
each member in a fleet of 240, and 120 during a halt. It was not measured at that size. The read of its own member comes last, so within one quorum it is never the lower.

With six hosts, a stray member and a restart of the real one, no guest was waiting 30 s later.

What is left: a host that has seen no later revision since it started, has none in its ledger, and reaches only the stray member, believes it. That is the limit of any restore.

## Fields from other releases

| option | why not, or why |
| --- | --- |
| A format number that older readers refuse. | Every added field would then end rolling upgrades. 0.2.0 would ignore the number too. |
| Keep every unknown field. | A field inside an attachment or a holder has no meaning once that is replaced. And some fields must be understood. |
| **Keep those of the entry, its spec and a host's record, and refuse any other.** | Chosen. A later release says whether a field may be ignored by where it puts it, like a file system's compatible and incompatible features. |

An unknown field is no part of the log's state, or a change to it would look like a second history. Ledgers keep it too: otherwise a host
would find after its upgrade that its ledger and etcd differ at one revision. An entry that is refused costs only its disk. Before, one unreadable
entry ended all of a host's watches.

0.2.0 cannot be taught any of this, so `generation`, which it requires, is stored as `last_generation`.

## A full etcd

Over its quota, etcd answers reads and refuses writes. A refusal broke the connection, and the next connection cleared the error. Now a host keeps the
connection, pauses for a second, and follows the alarm in the member's status, so that a host with nothing to write reports it too, and stops when it is disarmed.
With 30 disks on three hosts, etcd used 2% of a core both when it was healthy and when it was full.

## An unwritable sector in the ledger

Every retry was a snapshot at the start of the same half. Moving on by a sector would take up to 128 tries for a snapshot of 64 KiB, each of which counts
against the device, and a full ledger's two copies cover the middle of a half wherever they start. So a retry moves on by one copy, and writes a single copy
if no more fits. Records may now fill 5/16 of a half, where they had a third, so that three copies always fit. One bad sector then costs a snapshot at most two failed
writes. With such a sector, the device had been failing for good. Now `status` showed it failing in none of 30 samples a second apart.
