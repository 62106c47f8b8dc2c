# Clean index entries kept a host writing through

## How it showed

Two disks that only read migrated to one host, with the indexes of their read caches. Together those were over the host's budget, and every disk there wrote through for good.

Found by the review of eb67427.

## Cause

Short memory made a disk drop its clean entries only after its own watermark had risen. A disk that logs nothing never has that happen, and once the host writes through, none logs anything.

## Fix

Each disk also walks its index once whenever memory has become short.

## Test

`disks_that_only_read_give_up_their_clean_index_when_memory_is_short` in `lab/sim/tests/scarcity.rs`.

## Cost

Those disks lose their read cache at each shortage, as disks that write always did.

## Attack

Fills go on during a shortage, so a reader might take the memory that a writer's destage frees, and keep it. A reader and a writer shared a budget of 1.2 MB for two minutes. The index reached 84% of it, the writer was throttled but never wrote through,
and the index fell to 53% once the writer stopped, though the reader went on.
