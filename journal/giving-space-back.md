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
