# A disk whose volume was gone could never be removed

## How it showed

A volume was deleted on the array while its disk was attached. `disk detach --force` waited for ever, `disk remove` refused, and no host that the
entry listed could be evacuated.

Found by the review of eb67427.

## Cause

Only a disk at rest could be removed, and only the array can bring a disk to rest.

## Fix

`disk remove --discard` replaces the entry by its tombstone in one compare-and-swap, on an etcd that is open. That ends the claim and frees every
record. It then tries for 5 s to raise the fence, in case the volume is there. The fence comes second, because an owner that met a fence above its
entry would take that for proof that etcd has lost data, and halt it.

## Test

`a_disk_is_discarded_with_or_without_its_volume_and_frees_its_hosts` in `lab/e2e/tests/commands.rs`.

## Cost

The flag loses dirty data by design. If the volume is only out of reach, an owner that is also cut off from etcd can go on writing to it.

## Attack

`--discard` of an entry with an impossible epoch added one to it, and fenced the volume there. It now leaves the fence alone: see
`a_disk_whose_epoch_is_impossible_is_discarded_without_a_fence` in `lab/e2e/tests/volumes.rs`.
