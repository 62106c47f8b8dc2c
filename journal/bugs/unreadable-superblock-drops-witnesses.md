# An owner forgot its witnesses when the superblock failed

The simulator found this with seed 910010741, and a tester of the protocol showed it on real processes.

## How it showed

A mirror was cut off while the volume gave errors. The owner took a new mirror and acknowledged a write. Both went down, etcd was restored, and the old mirror served the old data without a warning.

## Cause

Before each write of the superblock, the owner replaced its witnesses with whatever it had just read. That could be nothing, or its own refused write, which the array's cache showed. The new mirror was then the only witness, and vouched for itself.
A later claim that read the cached write made the same mistake.

## Options

| option | verdict |
| --- | --- |
| Let a read only add witnesses. | It does not help the next claim, which has only the read. |
| Let witnesses stand in only once this claim has completed a write. | Sound, but every restart on a full pool would wait. |
| Keep former witnesses in the entry. | The entry does not know which of its versions were sent to the volume. Counting all would include closed epochs, which name nobody, and restarts on a full pool would wait. |
| Never overwrite the last place that has the old version. | The next claim cannot tell which place that is. |
| Have each slot list the versions that it may be hiding. | Chosen. |

## Fix

A slot lists the versions that the volume may still have if this write is lost (`ListHiddenVersions`). Once two places have taken the write, one slot is written without the list.
A read with any damage only adds witnesses (`KeepUnseenWitnesses`). A claim whose first read misses a place knows no witnesses, and waits for the array.

The first version listed every refused epoch, and four restarts on a full pool overflowed the list. It now leaves out a version that adds no host. It also left the list on a new disk's superblock for good, since both slots are written before two places have the entry.

## Tests

`a_newcomer_is_its_own_witness` and `a_restart_believes_a_refused_superblock` in `lab/sim/tests/rules` each fail without their rule.

Two older tests changed. `the_superblock_goes_bad` now also makes one place unwritable, because a new write set otherwise reaches all three.
`a_disk_that_has_never_grown_is_not_stopped_as_resized` set its scene through this bug, by attaching a disk whose slots could not be written. It now waives the rule for that one attach.
A second reader found the first stricter, and the second weaker, since nothing then judged that attach. `an_attachment_that_only_the_versions_sector…` in `lab/sim/tests/newcomers.rs` now requires it to wait, and to say why.

## Cost

A new epoch or write set costs one more write of a slot. Only the first attachment of a volume with a blank superblock waits for it.
A restart waits for the array if that refuses writes and one place of the superblock cannot be read too.
The format keeps its number, since earlier releases ignore the list. They do not write it, so a disk has this protection only once its owner is upgraded.

## Two partly refused writes

The version's sector had no list. If it alone took one write, and the cache showed a later refused write there but in neither slot, the next claim missed the first write's witnesses.
That was found by reading. A story then showed an acknowledged write lost after a restore of etcd, and showed the same for a slot of which the cache keeps only a part.

| rule | what it does | story |
| --- | --- | --- |
| `ListInVersionSector` | The sector has the list too, after the version, or a flag if that does not fit. It counts only while no slot shows that write. | `a_restart_believes_a_refused_version` |
| `DoubtTornSlot` | A claim that finds a torn slot notes that anything may be under it, and its own writes list that note. While its writes meet medium errors, no witnesses then stand in. | `a_restart_overlooks_what_is_under_a_torn_slot` |

A first try doubted the tear only once a write had failed. By then the cache showed that write in its place, and the next read forgot the doubt.
A tear is not doubted on a full pool, which tears slots all the time. That takes it that an array does not show, and later take back, a part of a write that it has refused for want of space.

The cost is that a restart waits for the array if two of the three places cannot be written and a slot is torn, or if the list did not fit. Earlier releases ignore the end of the sector, and leave zeros there, which are an empty list.
