# A power cut of the whole site

Two things went wrong when every host restarted at once, in no particular order. The first few hosts claimed the whole fleet's disks: 3 of 240 claimed all 5,040, and filled their ledgers.
And a host that did not boot stopped every disk that it mirrored or stood by for: two such hosts stopped 143 disks.

## The stampede

Each absent host is monitored by the two live hosts after it in a ring, so the first hosts to boot monitor everybody. Nearly all of their claims were futile, because the disks' members were off too.

A monitor now follows a disk only if enough of its members are live for a takeover to finish, and has at most 32 such disks at a time on each shard. The others wait in a list, which costs no watch, ledger record or login.
At first it claimed no other disk at all, and so no alert fired for one whose holders had all died. It now claims up to 8 of those too. The figures below are from before that.
Holders claim as before. They have the disk in their ledgers anyway, there are about two for each disk of their own, and their claim is what tells `status` whom the disk waits for. A host's own disks start at least a second sooner.

A brake on the share of the fleet that is absent was rejected: the one survivor of three hosts must still drain what it can.

## A host that stays off

### Why a busy disk needs it

The write set is an owner O, a mirror M and a standby S. A record commits on any two. After the cut, O and M answer, and S stays off. These two runs look the same:

1. The last record is number 100, on O and M.
2. M paused after 100, so 101 committed on O and S. O's flash was then put back to a copy from before 101.

O and M agree in both, so their agreement proves nothing. One old flash is a single failure, and must lose nothing. The same holds with M off. So a disk that was being written really needs all three.

Listing the standby in etcd before each hedge would free a disk from S, but not from M, and would put etcd into every hedge, which now takes a millisecond. It was not built.

The operator usually knows what the hosts cannot: that nobody has put a flash back. `tandem host excuse S` says so for the runs of daemons that answer at that moment. A takeover that waits for S then counts those as intact,
and everything else as before, so two silent members still stop a disk. If the operator is wrong, S may have any amount of log past the end that was found, so the new epoch skips as it does past an unheard owner.
`host retire` used to be the only way out. It gives up all of S's flash, with the only other copies of S's own disks.

The first version vouched for a claim, and not for runs. An attack on real processes lost a write to that: an excuse failed because two hosts were off, and one of them came back later on old flash and was believed.
The attack also showed what no version can close: if the one reachable copy of the last record has rotted, it looks torn, as it does after `host retire`.

The audit's round with seed 668008011 later found that an excuse did not free a disk that has no standby. In a cluster with two fault domains, no disk has one. The only witnesses are the mirror and the owner, and an owner that has restarted
does not count, because it may have acted on an entry that its ledger failed to take. That matters only if etcd has been restored as well. The only way out was `host retire`, which drops the same check and gives up the mirror's flash too.
So the operator now vouches for etcd as well, and a vouched owner counts as a witness. `a_disk_without_a_standby_goes_on_once_its_mirror_is_excused` fails without that.

### Why an idle disk does not

| option | cost |
| --- | --- |
| Close the epoch of an idle disk. | Its next write waits for a takeover, and for etcd and the array. |
| Say "idle" in the entry, and withdraw that before the next write. | That write waits for etcd, and for ever while etcd is away. |
| Say "idle at position C", and send the record at C to every member. | One more message for that record. Built. |

An owner already records its commit point when that has stood still for two seconds. The same swap now sets `idle_at`, which promises this: *the record at that position commits only once every member has it,
the owner included, or the array journal has.* The owner binds itself before it sends the swap. The promise stays true when the disk wakes, so nothing needs to be withdrawn.

A takeover may then go on if as many members as the disk has copies answer from their listed, undamaged flash, and neither they nor the journal have anything from C on. If any write past C had been acknowledged,
the record at C would be on all of them. Fewer than `copies` may be old, so one would show it. It is freed only after a watermark, which that host's ledger would have.

If a member is late with that record, the owner withdraws the promise by a swap, and commits on the usual quorum once that is confirmed. A change of the write set withdraws it too. Without etcd, the record
goes to the journal after 100 ms, like any late one. So only a member, etcd and the array all being away can hold the write.

A restored etcd can bring a withdrawn promise back. The record is then still on `copies` members, so the takeover also demands that fewer than `copies` members are unheard. It misses the record only if etcd and a flash have both gone back,
which [is a limit already](../docs/promises.md#data-can-be-lost-or-wrong).

The first design let one member that had never restarted speak for all, which would have freed an idle disk from the death of two hosts at once. A restored etcd breaks that: S is cut off, the promise is withdrawn, a record commits on O and M,
both die, and etcd goes back. To withdraw the promise in the superblock too would close it, but then one dead host would stall idle disks for as long as the array was away.

## Attack

On real processes, a disk was left until its entry called it idle. It was then written to, or not: with a small or a large write, and with a member cut off or paused, or with etcd out of reach as well. Every host was killed at once.
One member stayed off, and either another member's flash or etcd was put back to the idle moment.

In 75 tries no answer was wrong. All 10 disks that had stayed idle were served without the missing host, and all 65 that had woken waited for it. No first write hung, and every disk was right once that host was back.

## Measured

36 hosts with 21 dirty disks each, as processes on eight busy cores, one run each. Three hosts booted 10 or 20 s early, and one stayed off.

| | result |
| --- | --- |
| most claims on an early host | 82 of 756 disks, all its own or held by it |
| other hosts' disks that waited, when every disk was written just before the cut | 29 of 735 |
| the same, when they had been idle for 25 s | none |
| from the last host's start until all disks were in write-back | 1.4 and 1.5 s |
