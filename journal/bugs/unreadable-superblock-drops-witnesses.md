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

## What is left

The version's sector has no room for a list. Suppose that it alone took one write, and the cache shows a later refused write there but in neither slot. The next claim then misses the first write's witnesses.
That matters only if etcd is also restored to just that version. No run has shown it.
