# When etcd loses data

## The problem

Version 0.2.0 took etcd's word for everything. Scripts that emptied etcd or restored it from a snapshot showed three ways to lose data:

- A missing key was taken for a removed disk. A host that started on an empty etcd freed all its records, and from then on
  acknowledged new ones without storing them, even when the real etcd was back.
- After a restore, a host whose fence was refused claimed the next epoch, and so on until the array let it in. It then replayed an old log over newer data.
- Once etcd was gone, nothing could tell which records on flash still counted.

The third is hard because the records cannot tell either. Flash also holds records that are destaged or void, and a write-through
below the watermark leaves no note. A replay of "everything that is there" undoes such writes.

## What is kept outside etcd

| option | cost | why not, or why |
| --- | --- | --- |
| Work it out from the records | none | Records do not know the watermark, the voids or the attachment. |
| A note for every write-through | a second array write for each, and no write-through at all without a journal | It still gives no voids and no attachment. |
| The entry on the volume alone, before every change takes effect | an array round trip (4 ms) in every change of mirror and every handover | A mirror could not be replaced while the array is down, and some volumes have no room. |
| **The entry in a ledger on each host's flash, and on the volume when the array's word is relied on** | one flash write for each version that a host sees; one array write for each epoch and change of write set | Chosen. |

Keeping whole entries makes recovery small. It picks the newest, and an ordinary takeover does the rest, under the rules that the simulator already checks.

**The ledger** is a log in two halves, with every frame written twice. Fixed slots were simpler, but an entry has no bounded size.
Records are JSON, so that a field added to the entry needs no new flash format. A host waits for the ledger before it applies a version. If the write fails or
takes over 250 ms, it applies the version anyway, and holds back only what a recovery depends on: it frees no records, and acknowledges
as a mirror only in epochs that the ledger shows open.

**The journal's superblock** was first meant to be written only when a write-through needs it. It is also written when an epoch opens
and when the write set changes, because it is the only witness that every takeover must meet. With two copies and no standby, a takeover
needs one member's answer, and that can be a mirror which was dropped while it was down and knows nothing.

At first a takeover waited for that write, and the write went straight to the array. In the storm that kills one of 28 hosts, with the array's
budget divided by 1,000, the last disk then had an owner only after 161 s, because those writes queued behind one another. Now nothing
waits for it unless it relies on it, and it takes its turn in the host's window like destage. The same storm then took 8.6 s.

On a volume with no journal, the owner's ledger is the only copy of the watermark. If that ledger stops in mid-epoch, the owner opens
another epoch before it writes through. The fence is then above anything in its ledger, which is how a recovery knows that the ledger is incomplete.

## Which entry is the newest

Neither revisions nor epochs will do. Both climb again on a restored entry, as hosts claim it. So the entry has a *log version*: the last epoch opened, a
count of changes to the log's state, and that count when the epoch was opened. Claims and attachments leave it alone. The third number shows an epoch that was opened from an
old entry. The attachment is chosen apart from the log: the latest that any entry shows. At first it came with the newest log, and four seeds in two million
brought back a guest that had been forced out, because a late swap or an earlier era had given its entry the newer log. The price is that a forced attach
which was made on a restored entry ends the running guest's attachment, as the operator asked, although it never served.

## Noticing

| evidence | noticed by | effect |
| --- | --- | --- |
| etcd lacks the cluster id that is on the flash | every new connection, read and swap | etcd counts as down, and running disks carry on |
| etcd's revision is below one that the host has seen | every new connection | etcd is halted, if no member is ahead ([halting.md](halting.md)) |
| a fresh read does not descend from the ledger's entry | any host that has had the disk, a holder that is asked to be sealed included | the disk stops there, and etcd is halted |
| the fence is above the newest claim or equal to it, or the superblock is ahead of the entry | the taker | the entry is marked as stopped |

The first plan had holders report their ledger's position when they are sealed. That proved needless. A holder obeys only a claim that it has accepted, and
it does not accept one made on an old entry.

A halt is one key that every swap compares. It stops the whole cluster's swaps because a restore takes all entries back together, while only
some hosts can tell. The array's evidence stops just one disk, because another cluster using the same LUN looks the same. It is written into the entry, or else each restart of the daemon would claim one epoch more.

A late watch event looks like a roll-back, so only a read that began after the newer version was known counts as proof.

## Recovering

`tandem recover` halts etcd, freezes and reads every ledger, reads the volumes, and writes all entries in a new *era*. A swap names its era, so none from before can land on a rebuilt
entry that happens to have the same revision. It skips 2^36 log positions. Above each entry that it finds, it skips 1,024 epochs and generations
for every era since that entry's. The volume's fence has no era, so it counts as from the first.

It opens nothing while a host is silent. Disks whose owner has answered could often be proved without the others. But any mistake in that
argument would lose data in silence, and the operator has `--gone` for a host that will not return.

A removed disk leaves a tombstone, which is its last entry with a watermark above every record. So there is one rule for freeing.

## What the simulator found

The random runs empty or restore the registry, go on with other faults, and recover it later with the same function as the command.

- A host that had started with blank flash on the damaged registry never learned that the recovery had given it a disk. Hosts now look for their roles again when a halt ends.
- A second recovery could choose an era below the one that hosts had been frozen for by the first, if none had yet seen an entry of it. Hosts now report their freeze.
- A host that had never had a disk answered `drain` from a restored entry that was at rest, although another had halted etcd. Commands now check for the halt.
- The first version added every host that knew of the open epoch to the write set, in case the lost owner had listed it. Two former mirrors with dead flash
  then made a disk `lost` that was not. They are now only holders, for which the takeover waits.
- A blank host that started on a restored entry offered its old attachment, and so gave errors to the guest of a later one. A guest's generation
  that the entry has not reached is now taken as a sign that the entry is old, and the guest waits.
- A long run of bad sectors made a ledger count as unreadable for ever, so a host whose flash otherwise worked never freed anything. Only a failed device does that now.
- Two recoveries from one entry chose the same epoch, when only a host that was then destroyed had seen the first. The skip now grows with the era.
  Another seed showed the same as two runs of one host using one token: its flash was dead and the array was down, so its first claim had left no trace.
  Multiplying the skip by the era's number was not enough, because a recovery from a rebuilt entry added that entry's skip to its own. Era 2 from
  era 1's entry then met era 3 from the original. The skip now counts only the eras in between.
- The first test for descent demanded the same taker within an epoch. A caretaker clears that field when it has finished, so a healthy cluster halted
  itself, in 2 of 1,000 seeds. A false halt is the risk of this design: any new kind of change to an entry must keep `Entry::descends_from` true.

After those fixes, seeds 0 to 19,999 emptied the registry 8,315 times and restored it 8,115 times. One seed failed, and it has neither fault.
The simulator excuses two things that [promises.md](../docs/promises.md#what-is-not-promised) lists: a `drain` that read a restored entry before any host had halted
the registry, and a second history that the recovery reports. After a doubt that lost flash explains, it opens the disk and forgives the writes before that.

## What is left

A restored etcd is believed until a host that knows better reaches it, which normally takes one reconnection. In that time a stale owner could list new mirrors
and acknowledge writes without touching the array. Closing that gap would take an array round trip in every change of mirror, and so would end write-back
whenever the array and one mirror are down together. The runbook says to start etcd empty, which has no such gap.

An era's number was kept only in the entries and in the hosts' memory, so it could be used twice. [recovery-doubts.md](recovery-doubts.md) ends that.

## A forced-out guest came back

Two seeds in 150,000 lost etcd together with the only ledger that knew of a forced attach. Recovery then rebuilt the older attachment, and
its guest wrote again. The volume's fence is the evidence that is left: if it is higher than every epoch that was found, some claim has been
forgotten, and that claim may have moved the disk. Such a disk now comes back detached. The price is that a rightful guest gets errors if its
host loses its ledger together with etcd, or could not write it and restarts, after a claim that no other ledger and no journal superblock recorded.
It [keeps its guest](bugs/recover-brings-disk-back-detached.md) now if that claim is proved never to have served.

## What the recovery does in rare cases

The manual of 0.6.0 leaves these details out.

A member of etcd that was restored by itself, outside the quorum, does no harm while the real members answer: hosts and commands ask every
member, and use the one that is furthest ahead. If it is the only one that answers, hosts halt it, and after 10 s they stop the disks whose entries
it has lost. They go on by themselves when a real member is back. Stop the stray member, erase its data, and add it with `etcdctl member add`.

| it says | meaning | what to do |
| --- | --- | --- |
| a host "must be heard first" | The host is silent, or cannot read or write its ledger. It may have the only word of a later owner, so no disk is opened. A host that a restored etcd shows as retired is waited for too, since it may have come back with new flash. | Start it, or mend its flash. If that flash is gone for good, add `--gone HOST`, which retires it. Nothing else does. |
| "the ledgers of … are gone" | As many hosts are lost as the disk has copies, and they may have had its last writes. | Bring back one of those devices. Otherwise restore the disk from a backup, or add `--accept-loss NAME`, attach it again, and check its filesystems. |
| "its volume's superblock has a bad sector" | The ledger of a host that may have changed the disk is missing, and the volume's copy of that change may be in the bad sector. | Bring back that flash, or have the array repair the sector. Otherwise add `--accept-loss NAME`, and check its filesystems. |
| "it has two histories" | A restored entry was changed before anybody noticed. The history that the volume's superblock has is kept. The other has acknowledged writes only if its owner ran 0.3.0, or if the volume or some flash was put back too. | Restore it from a backup, or add `--accept-loss NAME` and check its filesystems. Its dirty data then goes to the array before it opens. |
| "it may have been resized" | The volume shows signs of a resize that no ledger has, so the journal's old place may hold the guest's data. Nothing is written to it, and `--accept-loss` does not open it. | State its size with `--size NAME=SIZE`. |
| "its volume cannot be read" | The array did not answer within a few seconds, or the LUN is gone, or is another one now. Or a bad sector is slow to fail. | Mend that. If it "has not answered for 60s", run the command again, which waits four minutes for the LUN's spare space. Otherwise have the array repair the sector. If the disk had been removed, add `--discard ID`. |
| "its volume does not show that it is still this disk's" | The volume has lost this disk's fence and superblock, or has a later disk's. Tandem will not touch it. | `--discard ID`, which gives up its dirty data. If the volume is still the disk's, `disk add` the volume again. |
| another disk "is in use with the same name or volume" | A disk was added to the empty etcd in its place, or no ledger has heard of the older one's removal. | `--discard ID` the one that you do not want. |
| a host's flash "may be another cluster's" | etcd is empty, and the ledgers do not show which cluster it held. They belong to several, or only one is left, and it names no other of your hosts. Or they were all kept under another certificate authority than yours. Nothing is changed. | Find out where that flash has been, and add `--cluster ID` for the cluster that this etcd has lost. |
| a host's flash "is another cluster's" | Its ledger is left out, and nothing of it is changed. | Erase that flash. Only if it belongs to the cluster that this etcd has lost, add `--cluster ID`. |

Disks that cannot be proved stay `stopped`, and all others are opened. A later run opens the rest without disturbing those. The reason
is kept in the disk's entry and in the ledgers, so neither repeating the command nor losing etcd again opens such a disk.

| the size that you state | what happens |
| --- | --- |
| is the one in the disk's entry | The disk opens, unless a superblock further on shows that it is larger. |
| is that of a superblock further on | The first run corrects the entry. Repeat the command, and the disk opens with the writes in its journal. |
| is smaller than the volume shows | The disk stays stopped. |
| is larger, and the volume has no superblock of that size | The disk stays stopped. Bring back the flash of its last owner or mirror if you can. Otherwise `--discard ID`, which gives up its dirty data, and `disk add` the volume with that size. |

`disk attach` can ask for `--size` too, if a disk on a LUN has no stamp yet and the LUN has a copy of a fence further on. If etcd was restored, run `tandem recover` instead.

A LUN still has its last owner's reservation. Make sure that no host uses it. `--recover` takes the reservation over, once it has found the journal, so
do not clear it: at a wrong size it is the only sign that the LUN was used. Afterwards, vouch for the LUN's earlier sessions, or `disk remove` will refuse. For `--accept-loss`, clear it first.

## Witnesses and recovery in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

A host writes each version of an entry to the **ledger** on its flash before it acts on it. An owner also copies the entry to the
**superblock** of the array journal before anything is acknowledged on the array's word alone, and before it serves any epoch. An entry from etcd that does not descend
from the ledger's stops the disk, and **halts** etcd: every compare-and-swap is conditional on one key, which the host changes. A ledger of
another cluster, or an entry from before the last recovery, halts nothing. Hosts use the member of etcd that is furthest ahead
(`crates/registry/src/members.rs`), so they halt a stray member at most.

`snapshot restore` begins a new raft log. So hosts keep one key at an index that the log has reached, and every new connection, a command's too, compares the two (`crates/registry/src/restores.rs`).
That halts a restored etcd even if no running host knows of a later change.

### The superblock names whoever counts

An etcd that has gone back in another way may be believed by every host that is running. So nobody starts to count on etcd's word alone, and a takeover from a restored entry either finds every acknowledged write or stops.

- An epoch serves only once it has fenced the volume, found no other history in the superblock, and written its entry there. Until then it only repairs and destages.
- A new member of the write set, or the owner's returning flash, is a **newcomer** until the superblock has an entry that lists it. Its acknowledgements do not count until then.
- The superblock has three places: two slots, and a sector with the entry's version. An owner writes two of them, and a takeover must read two. One bad sector therefore neither stops a disk nor hides a change.
- The members that the superblock names are its **witnesses** (`volume/witnesses.rs`). If the array refuses an opening, or is slow to take a newcomer, the owner goes on once *every* witness has the entry in its ledger.
  A takeover goes on only once *one* witness has answered, unless the disk was detached. This lets a host restart on a full pool, and mirrors restart or rotate while the array is away.
  Witnesses cannot stand in for a new attachment, or if there are fewer of them than the disk has copies.
- An array's cache can show a write that it has refused. So each place lists the versions that it may be hiding, and their members stay witnesses until two places have taken a write.
  A torn slot shows no list, so no witnesses stand in for one while sectors are bad.
- A witness that is in service stays among the holders, so that a full ledger does not drop the disk.
- A restore breaks every connection to etcd. On a new one, a host reads an entry before it swaps it, and an owner changes its write set only once the present
  members or the array have given it a lease (`owner/reader/lease.rs`). A replaced owner gets none.

A volume can be restored together with etcd, so a second history can still exist. To expose one, the entry keeps the last eight openings that had no word from the old owner or the superblock, or that
the superblock refused. A takeover without the old owner also skips between 256 GiB and 32 TiB of positions, so that the other history's records are void.

### Recovery

`tandem recover` takes the newest entry that any ledger or superblock has, unless the superblock shows it to be from a second history. It writes it in a new **era**, and leaves the rest to an ordinary takeover.
An owner that has kept running remembers its commit point, so it needs no mirror to tell it where its log ends (`takeover/last_commit.rs`).
One pure function decides what it does (`recovery/plan.rs`), and one procedure orders the steps (`recovery/procedure.rs`). The command and the simulator run both.

- It hears from every host whose flash is not retired. A host whose ledger does not work counts as silent. Only `--gone` retires flash. `--gone-drives` goes on without the missing drives of a host that answers.
- What it cannot prove is a **doubt** (`entry/doubt.rs`), which stops that disk. The doubt is written to the entry before any flash is retired or let in,
  and to the ledgers, with the era, before etcd opens. Only the missing evidence, or `--accept-loss` for that disk, ends it.
- A host takes an entry of a later era only if neither its epoch nor its generation is lower than the one that it knows. After etcd and every ledger are lost, eras are counted anew, but those are not.
- It fences a volume before it believes the superblock, but only a volume that shows itself to be the disk's.
- It learns of volumes only from ledgers. So a disk is in one before its first claim, and an owner without mirrors has a partner record it too (`disk/ledgers.rs`).
- Limits, portals and the password change without an epoch, so they have a version of their own. A command that changes them has two ledgers record the entry, and a recovery takes the latest.
- A removed disk's tombstone reaches the ledgers (`disk/removals.rs`), so that the disk does not come back.
