# Giving space back, and still reading as zeros

## The problem

A trim and a write of zeros were one kind of record, and both went to a LUN as WRITE SAME without the UNMAP bit. So `fstrim` filled a thin
LUN. Tandem promises that a trimmed range reads as zeros, and once the record has been freed only the array can keep that promise.

## In the log

| option | why not, or why |
| --- | --- |
| Unmap all zeros | A guest that preallocates with `NO_HOLE` would later find the pool full. |
| Log `NO_HOLE` zeros as data | A gibibyte of zeros would take a gibibyte of flash on two hosts. |
| **A fourth kind of record** | The summary's two bits had one value left, and the index had bits that zeros do not use. |

Destage used to write any run of zeros under 64 KiB as data, merged with its neighbours, to save operations. `fstrim` on a fragmented file system is
mostly such runs, in space that may never have been mapped. A write now neither starts nor ends with a trim. That costs a short trim an operation of its own.

## On a LUN

| option | why not, or why |
| --- | --- |
| UNMAP | It is a hint, and may leave any sector as it was. |
| WRITE SAME with the UNMAP bit, over the whole range | SBC says that this zeroes everything. LIO passes it on as a plain discard, and a device below it may skip what is not a whole granule. |
| Read the whole range back | It is certain, but reads a terabyte for a trim of a terabyte. |
| **That command over whole granules, if the LUN reports LBPME and LBPRZ, with 64 KiB read back at each end** | It costs two reads for each command. |

A ragged edge is always written, although that may allocate its granule. Skipping one that read as zeros [lost data](bugs/repeated-trim-trusts-cached-zeros.md).

The read-back is a sample. It catches a target that ignores the bit or understates its granule, unless the ends were zeros already. So the promise is [tried first](bugs/trimmed-block-stays-in-page-cache.md). `unmap=no` is for the rest.

## Unmapping in detail

This is how 0.6.0 behaves, in more detail than [san.md](../docs/san.md) needs.

The LUN must say that it is thin and that unmapped sectors read as zeros (LBPME and LBPRZ), and take WRITE SAME with the UNMAP bit. On LIO, set
`emulate_tpws`, and `unmap_zeroes_data` if the device below it does zero what it discards; on tgt, `thin_provisioning`. On any other LUN, a trim writes zeros. Only the target's whole granules are given back, and a trim
that lies between dirty blocks within 64 KiB is written with them. The ragged ends of a trim are written as zeros, which can allocate a granule at each end.

Once it has added the disk, `disk add` tries the promise on a granule of the journal, and warns and adds `unmap=no` if it fails, as it does on LIO's `fileio` over a block device. If it could not try, or was interrupted, the owner does, or else reads back all that it unmaps until it has seen data go. Until then it also writes zeros there, and unmaps them again.
In any case the host reads back both ends of what it has unmapped. If they are not zeros, it notes that in the copy of the fence, writes zeros and logs that. No host then unmaps until the disk is removed.
The same goes after a resize that moves the journal's end by exactly 64 KiB, even if it is given up at its last step, since that overwrites the note.
If the target keeps failing to unmap sectors that it can write, the host writes zeros too, and unmaps no more until its next fence.
That is only a sample, so if you see the warning, or do not trust the target's promise, add `?unmap=no` to the LUN's URI.

When the pool is full, destage waits, the disk's note in `status` says "out of space", and `TandemArrayErrors` fires. Trims still go to the array. On a disk that is writing through, they are answered only once the array takes an overwrite.
If the pool has no room for a ragged end, and the rest of that granule is zeros too, the whole granule is unmapped instead. LIO cannot say that a pool is full, so the host takes any write that a LUN refuses outright for that, if the LUN has a write cache, or has been seen to unmap data, by `disk add` or since the host logged in. The other cases are a known issue.
