# Incremental backups

## The problem

A checkpoint said nothing of what had changed, so every night's backup read every disk whole. The log knows what was written only until the watermark passes it, and a write-through may never be in the log.
A block that a map misses is lost from every later backup, and nobody notices until a restore. So we wanted few states, and a full backup after anything doubtful.

## The invariant

Every chunk that has been written since the last checkpoint is in the stored map, or has a record above the watermark. A commit therefore only sets a bit in memory. A new owner walks its index once, and so needs nothing from
the last one. Migration, fail-over and restart are the same case. A new checkpoint is that case too, which saves splitting the marks at the checkpoint's instant.

## Where the maps are kept

| try | why it lost, or won |
| --- | --- |
| In the entry, at most 4 KiB a map | Every entry of a fleet grew from 1 KB to as much as 12 KB, and a disk of 1 TiB with over 3,200 scattered changes got chunks of 32 MiB. |
| On the volume, in eight fixed slots of 512 KiB, with chunks of 4 MiB (9526da57) | 1,000 scattered writes of 4 KiB marked 4 GiB. It also rewrote a whole map after each login, which does not scale to maps 64 times as large. |
| Sparse lists of chunks in the same slots | Worked out, and not built. They are exact up to 1.5% of a region's chunks, and then fall to 512 KiB. That is just where a busy database is. |
| Chosen: plain bitmaps of 64 KiB chunks, placed first-fit in a fifth of the journal's ring | 2.1 MiB for each TiB. Three fit at 2 TiB, six at 1 TiB, and the entry lists at most seven. |

The journal takes all that Tandem has of a volume, so the maps' room comes from its ring, at the first checkpoint. Both lengths put every live frame in the same place, so it does not matter when that swap lands.
With a fifth in place of a sixteenth, a tail that rests in the maps' place would have meant full backups for one in five disks that had ever used its journal. So an empty journal now begins a new lap wherever it is.

A map keeps the size that its disk had, and all space past that counts as written. So a resize only copies the maps, and never changes their shape.

## Few places, and runs that die

The first version dropped the oldest map. Six dead runs, or six hourly snapshots, then cost the nightly job a full backup, and with three places two would have been enough.
Now the map that must go is *folded* into the one before it. That is safe at any moment, because marks are only added. The map that the new checkpoint is compared with never goes, and those of checkpoints without `--since` go first.

## What needs care

**What an owner has only read does not count as stored.** A target's cache can show a write that has failed. So after each login a claim reads and writes a page of 64 KiB once, before it relies on any bit there. It leaves pages that it has not marked alone.

**The map is written before the stamp is tried, and not as a part of it.** The watermark goes on after three refused stamps.

**A checkpoint must not need the array.** The first version waited for it, and an existing story showed that 0.5.0 did not. A guest may be frozen around the command. So a first map is written after the checkpoint is stored, and a later checkpoint without `--since`
waits two seconds and then goes without a map of its own.

**`disk add` took the maps for data.** It knows an old journal by frames in their right places, and a shorter ring has other places.

## Holes

`base:allocation` asks the array for a bit for each 64 KiB of up to 1 GiB, and lays the image's index over that. A fixed size keeps the check of every answer's length. The test array uses `SEEK_DATA`, a LUN GET LBA STATUS, and
Ceph `rbd_diff_iterate2` without the object map, which may be stale. We guessed that LIO would answer, since it reports itself as thin. It rejects the command.

tgt walks every extent up to its file's end for each command, in its only event thread. With 262,000 extents, `nbdcopy` held reads up for 2.3 to 3.8 s, also those of another LUN, since 16 searches asked at once.
Now the commands go one at a time, with rests. The longest read was then 0.3 s, which is one command's time, and such a read came about every 5 s. With a build and three other clusters on the same four cores it was 2.2 s.
We did not stop asking for good after a slow answer, because one hiccup of a good array would then make a full backup read all of its holes.

## How it is tested

The simulator's checker holds each map against the guests' writes, and against all that was read of the two images. A hole counts as a read of zeros. Each calm of a random run ends with a backup of every disk that has had one.
1,500 seeds compared 343 pairs of images, and the ordinary seeds find the loss of either of two rules. Each of the six rules has a story that fails without it.

## `tandem backup`

| way to copy | why, or why not |
| --- | --- |
| `qemu-img convert` with `x-dirty-bitmap` | Not built. The option is unstable, it shows dirty blocks as holes, and `qemu-img` asks for one extent at a time. |
| `qemu-io` with copy-on-read, as the first version's script did | It read one extent at a time. |
| Chosen: libnbd, with 16 blocking readers and one connection to `qemu-nbd` | One path for full and incremental images, and no qcow2 code of ours. |

The folder has no state file. An image is named after its job, and is that job's checkpoint, so any finished run is a correct base.
At first a run rested on the last one that had any of its disks, and runs could overlap. Two guests could then share a folder, and deleting what came before one's full run broke the other's chain.
Now an image rests only on the folder's last run, and one lock on the folder has replaced a lock for each run. That alone would make two guests' runs all full ones, so a run of other disks is refused.
The test that kills runs passed, but left two `qemu-nbd` processes that had been started and never connected to. They now die with their parent.

These times are of the tests' build, with the whole cluster on three cores of a machine with a load of 50, and an array that takes 4 ms.

| case | time |
| --- | --- |
| First backup of an empty 1 TiB disk | 9.6 s |
| The next, after 1,000 scattered writes of 4 KiB | 2.9 s, for 62.5 MiB |
| `nbdcopy` of 1 GiB that is only on the array, to `null:` | 15.1, 16.1, 23.1 s |
| A full backup of the same, alternately | 12.2, 15.9, 17.3 s |

So the copy keeps up with `nbdcopy`, but the export gave both only 44 to 84 MiB/s there. An image's 16 reads at once would allow about 250 MiB/s. We have not found out whether the rest is the loaded machine or the window for misses.

### Long chains, and images that were cut short

A run that followed the manual alone found two faults. Every run failed from the 116th on, because QEMU joins each `../backup-…/` without resolving it and the path outgrew 4,096 bytes. The check of the last image passed, and only the new one could not be opened.
And a run built on an image that had been cut short, so its own image restored 8.7 MB of zeros with no error.

A chain now ends at 90 images. Absolute paths would have lifted that limit, but the folders could then not be moved. Each run has `qemu-img check` read every image of the chain.
That tool overlooks a cut of less than a cluster, so a finished image is padded to whole clusters and any other length counts as a cut. A list of sizes in each folder would be quicker, but would not see damaged tables, and `qemu-img rebase` would outdate it.

## When everything is marked, and what tracking costs

The manual of 0.6.0 leaves these details out.

| everything is marked if | because |
| --- | --- |
| The earlier job is unknown. | A disk remembers seven checkpoints, counting the new one. At 1 TiB it has room for six, and from 1.6 TiB on for three. It first forgets those that were made without `--since`, and then the oldest, but never the one that the new checkpoint names. |
| The earlier checkpoint was made without `--since`, while the array did not answer for two seconds. | It was not kept waiting for a map of its own. |
| The disk was detached. | Anything may have written to its volume. |
| etcd was recovered, a loss was accepted, or the volume went back in time. | The disk may have changed without a write. |
| The disk had the write-through policy, or a takeover found no free flash. | Those writes to the volume are not tracked. |
| The array refused to write the map, as when its pool is full, or a sector of the map is damaged. A host's death in the middle of a resize can do that too. | A map counts only if it is whole. |
| The array journal had frames in the maps' place when the disk's first checkpoint was made. | The next checkpoint tries again, and succeeds once those have been destaged. |
| The earlier checkpoint is from before `tandem upgrade commit`. | Tandem 0.5.0 tracks nothing. Until the commit, `--since` is refused. |

- Changes are marked in chunks of 64 KiB. Disks of up to 128 MiB have smaller chunks. Above 2 TiB a chunk doubles as the disk does, to 2 MiB at 64 TiB.
- The maps are on the volume. A disk's first checkpoint takes a fifth of its array journal for them, for good. Its owner keeps up to 4 MiB in memory for each TiB.
- A mirrored write waits for nothing more. A write that goes through to the array waits for one more write there, if its chunk is not marked yet.

Every checkpoint's export offers `base:allocation` too, so `nbdcopy` and `qemu-img` skip what reads as zeros. Its holes are what the guest has trimmed or zeroed, and each 64 KiB that the array has not allocated.
A LUN is asked only if it is thin and promises zeros there, and LIO does not answer. A host asks a LUN for at most a fifth of the time, and less if its answers are slow, as tgt's are for a file with very many holes.
What it has not learnt within a second counts as data. tgt serves nobody during one answer, which takes about 0.3 s for a file with 262,000 extents, and longer if its machine is short of CPU. `nbdcopy --no-extents` asks nothing.
