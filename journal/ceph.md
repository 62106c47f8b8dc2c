# Fencing an RBD image

## The problem

The protocol wants a fence that only rises, and that stops requests in flight. Ceph has a blocklist, which bans a client's address for a time, and has
no order: any client may ban any other.

| option | why not, or why |
| --- | --- |
| librbd's exclusive lock | It has no order either, so a taker that wakes from a pause can win it. It is optional, and its bans last an hour. |
| A guard on every write, with librados | A fence would have to touch every object of the image, and Tandem would have to keep RBD's object map and clones itself. |
| **The token and its client's address in an object of their own, changed by compare-and-set, with the blocklist to enforce it** | A lower taker stops at the read, and can ban only a client that it has read there. |

The procedure is `crates/array/src/rbd/fence.rs`. It does no I/O, so the simulator runs the same code, a call at a time, for one disk in six. Each of its
five rules has a test that takes it away:

| without | what the simulator finds |
| --- | --- |
| blocklisting the client that the fence names | An old owner destages old over new. |
| the newest OSD map, fetched before the compare-and-set | An OSD that has not heard of the ban serves the new owner, and then the old one. |
| bringing that map to every placement group | A dead owner's write changes a checkpoint that is on the array. |
| the looks at the fence around a request, and the rule above | Such an OSD takes a stale guest's write-through. |
| letting go only when every write has succeeded | A write in flight lands after a handover. |

The map is fetched even when nobody needs banning. If A was banned by B, and B has let go, then C may have connected before A's ban.

The contract says that nothing lands after a fence completes. At first, on Ceph, an old write could still land in an object that the new owner had not touched. That was thought harmless,
since each of Tandem's readers brings the newer map with it. [Other readers need not](bugs/rbd-late-write-after-fence.md), so the fence now waits until every placement group has the ban.

The looks at the fence are older than that rule, and stay as a second defence. The first guess was that a look after each success was enough. The simulator showed otherwise: a stale guest can make a *new* write after the disk has moved. Its
owner wrote that through, a late OSD took it, and it stayed in the image although it was never acknowledged. A durable write now has a look before it as well.
So a miss takes two round trips, a write-through three, and destage one.

## Handing over

A ban waits for the monitors, which commit about once a second. So a client that closes with every write answered says so in the fence, and a taker waits a
quarter of a second for that. The destination also connects and opens the image while the migration is prepared, since that fences nobody.

`make ceph` moves ten busy disks at the same moment, five times, and the first read at each destination is likely to miss. No client was blocklisted in any of these runs, which were
made at a raised priority on an overloaded machine. The goal is 50 ms.

| build | the longest wait in each round, ms |
| --- | --- |
| unoptimized | 39, 36, 43, 40, 35 |
| unoptimized, with more other work | **57, 51**, 47, 43, **56** |
| release, without link-time optimization | 24, 21, 35, 22, 30 |

Those runs are from before a destination had to write the superblock, which [makes the wait longer](bugs/unfenced-handover-forks-history.md#the-cost-on-ceph).

## Entries that pile up

An entry must outlast any pause of its client, so it lasts ten years, and every OSD map carries it. It may go once the client has ended and its
packets are gone, which only its own machine can know. A process id is no evidence in a container, or after a reboot. So each client binds an abstract
socket named after its address, and a client on the same machine that can bind that name knows that the first has ended.

The first version shortened an ended client's entry to an hour by adding it again, which `profile rbd` allows. The test waited in vain, because
Ceph 16 keeps the expiry of an entry that exists. So collection needs the right to remove entries, and `disk add` warns if the user lacks it.

That finding has a worse side. `rbd` bans the holder of librbd's lock for an hour when it breaks that lock, as it may for a snapshot while the owner is paused,
and Tandem's own ban then changes nothing.

| option | why not, or why |
| --- | --- |
| Set `rbd_blocklist_expire_seconds` on the image, for every client | It was built. With it, Ceph 16.2.15 failed every write that had to break a dead client's lock, with EINVAL, and would have for the image's later users too. |
| Remove a short entry and add a long one | A taker that paused before the removal would lift the ban that a later one relies on. |
| A client that has not seen its fence for a minute looks before it writes | It does, but that leaves the writes that were inside librbd when the pause began. |
| **Remove and add, under a mark that every later taker waits for** | [It has no such gap](bugs/rbd-ban-expires.md). |

## The journal

It is in objects of its own, so an image keeps its guest's size, needs no `--size`, and grows without moving anything. The back end hides that: to the protocol
the volume still goes on past the disk. The price is that the stamp is not in the image, so a roll-back of the image alone goes unnoticed.

`rbd_resize2` can be told not to shrink, but two growths at once still left the image at the smaller size, under a disk that had the larger. With three commands at once, that happened
in 1 of 12 rounds with the default features and 2 of 12 without librbd's exclusive lock. An advisory lock was not enough, since it must lapse, and then does not stop a command that is paused. So
[only the fence's holder grows an image](bugs/rbd-resize-shrinks-image.md).

## A full pool

librados holds writes to a full pool back in silence, which would have looked like a stalled OSD, and would have stopped the fence too. The client asks for errors instead. The
fence is an attribute, which takes no space by Ceph's count, so a takeover and trims still work.

## Clients, fences and stamps in detail

This is how 0.6.0 behaves, in more detail than [ceph.md](../docs/ceph.md) needs.

A host spreads its images over four Ceph clients for each pool, namespace and user, and four more for those with `journaling` or in `rbd migration`. A client has about 15 threads, and an image has none of its own.

The blocklist bans a whole client. That happens when a disk is taken from a host by force, when one of its logins is overdue or a request has taken 16 minutes, and when it moves after a write has failed, or is a clone or a journaled image that moves on a full pool.
The client's other disks, about a quarter of the host's in that pool, then fence again on other clients, within a few seconds even if they are idle. They lose nothing, and their guests see no error, but their misses wait for the fence.
An ordinary migration or detach bans nobody.

A new owner reads the fence, and stops if
that is newer. Otherwise it blocklists the client named there, gets the newest OSD map, brings that to every placement group of the image's pool and data pool,
and puts itself in the fence by compare-and-set. After each read and flush, and
before and after each write-through, an owner checks that the fence is still its own.

An owner that stops in order, with every write answered, says so in the fence, and the next needs no blocklist. That covers a migration, a detach and
a daemon's shutdown. A migration's destination connects while the migration is prepared. At the switch-over its guest [waits](bugs/unfenced-handover-forks-history.md#the-cost-on-ceph) until the source has closed the image,
and the destination has fenced it and written the superblock. A source that has not closed it within 3 s is blocklisted. After a crash, the fence waits a quarter of a second
for that word, and then about a second for the monitors.

No lock is held while the disk is detached or its owner is dead or paused, nor between two logins, as in a migration, a restart, `disk set --copies` or after a ban.
So the owner keeps a *stamp* in the image, past the disk and past the end of every snapshot. A roll-back begins by giving the image its snapshot's size, which cuts the stamp off, so even one that ends half-way is noticed.
Each login looks for the stamp, and so do `disk drain`, `detach` and `remove` of a disk at rest. If it is missing, the disk stops until you accept that with `--accept-restore`.
The stamp adds a read and two writes to each batch of write-throughs.

An owner also stores *samples*: the checksums of up to 4 KiB of twelve of its writes and four of its trims, which are compared at the same times. Another program's write to a detached image can change one, so attach with `--accept-restore` after such a write too.

### Room for the stamp

| when | the image's size |
| --- | --- |
| the disk is first attached | It grows by 1 MiB. An image that was larger than the `--size` of `disk add` has room already. |
| the first stamp after a snapshot | It grows by 4 KiB. If a snapshot is larger than the image, it grows to 4 KiB past that. |
| `disk resize` | It becomes at least 1 MiB larger than the disk. |
| `disk remove` | It gets the disk's size again, and the stamp is gone. An image that was added with room keeps its size, as does one with other data or over 1 GiB past the disk. On a full pool it keeps the room too, and the command says how to cut that off later. |

### Images from 0.5.0

No image is grown for a stamp until the upgrade from 0.5.0 is committed. Attached disks then get their stamps at once, and detached ones when they are next attached. Until then:

- An image that was added without room has only its samples. They miss a roll-back that changes none of their bytes, such as one that undoes only the later part of a long write.
- One that was added with room has a stamp that shows only a complete roll-back. So if another program has died with its lock, the disk waits. Repeat the roll-back, or else remove the lock with `rbd lock rm`, which loses nothing.

### Clones and journaled images

librbd can damage a clone, an image in `rbd migration` or one with `journaling` if a full pool fails only some of its requests. So these take no write or trim while their pool is full, not even over space that they have.

| on a full pool | a clone | an image with `journaling`, or in a migration |
| --- | --- | --- |
| reads | work | work |
| trims | wait | wait |
| `rbd snap rm` | works after one more fence, which comes within about 15 s and bans the client | waits |
| a move to another host, or any other new fence | works | works, and bans the old client; with `journaling` it waits for room if the image is also a clone or in a migration, or if its journal has a write left that needs space |

An owner that logs in on a full pool opens a clone or a migrating image read-only, and logs in again once there is room. Meanwhile it holds no exclusive lock, so it is given no
`rbd flatten` or `rbd migration execute`, which a full pool could damage. Nothing refuses `rbd snap rollback` then, either: it is noticed as for a detached disk.
If you begin a flatten or a migration in that time, the program does the work itself, and once there is room the disk's misses and destage wait until it has finished.

`rbd status` lists the owner of an image in the last column twice. The second watch keeps its lock alive if an OSD restarts on a full pool.
