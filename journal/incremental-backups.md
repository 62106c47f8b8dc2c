# Incremental backups

## The problem

A checkpoint said nothing of what had changed, so every night's backup read every disk whole. The log knows what was written only until the watermark passes it, and a write-through may never be in the log.
A block that a map misses is lost from every later backup, and nobody notices until a restore. So we wanted few states, and a full backup after anything doubtful.

## The invariant

Every chunk that has been written since the last checkpoint is in the stored map, or has a record above the watermark. A commit therefore only sets a bit in memory. A new owner walks its index once, and so needs nothing from
the last one. Migration, fail-over and restart are the same case. A new checkpoint is that case too, which saves splitting the marks at the checkpoint's instant.

## Where the map is kept

### First try: in the entry

The commit "Tell a backup what has changed since an earlier checkpoint" has this design, and the next one replaces it. The map went into the swap that raises the watermark, so it could not be torn or late. A resize did not have to move it,
and any host could answer from its copy of the entry. It passed its stories, the week of backups on real processes, and 1,000 seeds.

The wrong guess was that a bound of 4 KiB a map would make it cheap. Every disk of a fleet is backed up, so every entry grows. These costs were worked out, and not measured:

| cost | size |
| --- | --- |
| An entry with its maps, in base64 | up to 12 KB, from 1 KB |
| etcd's traffic at 1,900 swaps a second, with three watchers each | 23 MB/s in, and 70 MB/s out |
| A page of 1,000 entries | 12 MB, where gRPC allows 4 MiB |
| A ledger, which must hold every entry that its host has a role in | room for a twelfth as many disks, and a full ledger makes its host write through |
| A disk of 1 TiB with over 3,200 scattered changes | chunks of 32 MiB, so a backup of 2% reads 15% |
| A write-through to a new chunk | a swap, or else a fallback to the journal after a second |

### Chosen: on the volume

A map takes 35 KB for each TiB at 4 MiB a chunk, whatever has changed. The entry only lists the maps, in about 50 bytes each. The costs are these:

- Each stamp is preceded by one more write, if a new chunk has been marked.
- A write-through to a new chunk takes one more round trip, which those in flight share.
- A checkpoint now waits for the array, where it used to need only etcd. It must complete the last map and have it stamped. Its position is fixed first, so the guest does not wait.
- The journal's ring is a sixteenth shorter.

Finding the room was the hard part, since the journal takes all that Tandem has of a volume. Only the last of these was built.

| way | why, or why not |
| --- | --- |
| Shorten the ring when a disk is added, or at a takeover that finds it empty. | A disk that runs through an upgrade would get no map until its next epoch. |
| Leave the ring alone, put the maps just behind its head, and give them up when the journal comes round. | Some 12 MiB of writes without mirrors would cost a full backup. |
| Shorten it at the first checkpoint, counting from the start of the present lap. | Both lengths put every live frame in the same place, so it does not matter when the swap lands. A frame waits only if it would reach the part on which they differ. |

## What needs care

**What an owner has only read does not count as stored.** A target's cache can show a write that has failed. So a claim writes the whole map once before it relies on any bit, and again after each login.

**It must read the map again after each login too.** At first it read it once. A volume that went back under its sessions, and was put right before the next login, would then have had its map replaced by the old one.
A second reading of the code found that, and `Rule::ReadMapAgain` has the story.

**The map is written before the stamp is tried, and not as a part of it.** At first it shared the stamp's permit, after the read of the superblock. But the watermark goes on after three refused stamps, and a refused read skipped the map.
The same reading found that. No test makes the array refuse only that read.

**`disk add` took the maps for data.** It knows an old journal by frames in their right places, and a shorter ring has other places. An existing test found that.

## How it is tested

The simulator's checker holds each answer of an export against the guests' writes, and against all that was read of the two images. At first only 29 pairs of images were compared in 1,000 seeds, because few storms last for
two checkpoints. So each calm now ends with a backup of every disk that has had one. Each of the five rules has a story that fails without it.

`lab/e2e/tests/backups.rs` runs the manual's script for seven nights, with trims, a drain, a migration, a fail-over, a resize, and write-throughs followed by the death of every host. It restores each night's image.

These times are of the tests' build, on four cores of a machine with a load of about 180, and an array that takes 4 ms. They show only that the disk's size matters little. Each round wrote 4 KiB to 1% of the chunks, at random.

| disk | first checkpoint | with `--since` | the same command again | `nbdinfo --map` | marked |
| --- | --- | --- | --- | --- | --- |
| 1 GiB | 81 ms | 106, 150, 184 ms | 65, 87, 146 ms | 27, 30, 51 ms | exactly the 41 chunks |
| 1 TiB | 85 ms | 196, 247, 173 ms | 99, 229, 79 ms | 61, 180, 49 ms | exactly the 2,621 chunks |

## Attack

The manual's script ran for 16 nights on each of the test array, a thin tgt LUN and Ceph, and every image was restored and compared. Between the nights came writes, zeroing, and one of these:

- a migration, a fail-over, a clean restart, or the death of all hosts;
- a resize, also with its host killed at a random moment;
- write-throughs, with etcd and without, followed by the host's death;
- another job's checkpoint, which moved, was resized, broke, or lost its host while it was being made;
- the loss of etcd, and its recovery.

All 48 images were right. Only the first and the one after the recovery were full.

On tgt, the journal then went more than twice round its shorter ring. Its host was killed 24 times with frames in it, the disk grew twice, and etcd was lost once. Every read was right. Two things did not hold:

- [A first map overwrote frames that a recovery needed](bugs/first-map-cuts-old-journal.md).
- `disk add` refused the volume afterwards. It expected a frame to wrap at the whole ring's end, and so took the rest of one for somebody's data.

## What guests pay

These runs used the release build, two hosts and fio over NBD, with 4 KiB writes in a Zipf distribution. The machine's 32 cores had a load of 30 to 60, so its noise is far above the effects that we looked for.
The two sides of each pair ran alternately.

| case | p50, µs | p99, µs | longest, ms |
| --- | --- | --- | --- |
| 5,000 writes a second to a 1 TiB disk without a map | 114, 124, 127 | 946, 1,237, 1,352 | 6.7, 6.3, 6.7 |
| The same with a map | 112, 109, 129 | 1,466, 733, 1,044 | 16.3, 4.9, 6.2 |
| 5,000 a second, and no checkpoints | 118, 118, 117 | 799, 1,352, 1,335 | 10.6, 7.5, 6.0 |
| The same during 8 or 9 checkpoints of a group of eight disks | 109, 117, 108 | 1,057, 1,663, 1,221 | 6.6, 8.9, 6.0 |
| 2,000 a second, while a checkpoint is held | 144, 131, 148 | 1,597, 3,981, 3,162 | 12.1, 6.5, 8.1 |
| The same while its changes are copied | 167, 144, 140 | 3,293, 2,507, 4,882 | 8.7, 16.3, 9.9 |

A map has no cost that shows here, and none of the 26 checkpoints of the group held a write for 10 ms. The aim that a backup raises the p99 by under a fifth is neither shown nor refuted: it changed by +106%, −37% and +54%, and by +12% in an earlier pair.

With 2,621 chunks of the 1 TiB changed, exactly those were marked. The script's way of copying, one extent at a time, reached only 40 to 65 MiB/s from an array that takes 4 ms. We have not found out why.

## What is left

- A guest's p99 during a backup has yet to be measured on a quiet machine.
- A refused checkpoint is in the metrics and the alerts, but not in `tandem status`.
- `base:allocation` reports data everywhere, so a first backup reads a thin volume whole. Holes would need a new request to each kind of array.
- Above about 15 TiB, chunks are larger than 4 MiB, because each of the eight slots has 512 KiB.
- A journal whose tail rests in the last 4.3 MiB of its ring cannot be shortened until it moves on. That disk's backups are full ones meanwhile.
- A new owner cannot tell data that was only logged again, and marks it. The owner that logged it does not.
- On a thin LUN that `disk add` has not seen unmap, a login tries that in the ring's last granule, unless the granule has data. A map can now be there, and large trims are then read back until a resize tries again.
