# An index is loaded by radix sort

## The problem

A host with 400 GB dirty should serve again within 10 s of a crash. That is 100 million records, so 100 ns each for
everything. `make full-size` runs the production host over made-up summaries. The machine was busy throughout, and these
are CPU times of single runs.

| | reading the flash | all disks open |
| --- | --- | --- |
| each record applied to the index (last at `988144e`) | 5.9 s | 170 s |
| appended to its chunk, each chunk sorted at the end | 5.9 s | 42 s |
| appended to one of 70 regions, each split into chunks at the end; a usual summary in one read | 3.0 s | 15 s |
| **the same, with batches of outlines that stay in the CPU's cache** | 2.4 s | 11 s |

Later, with the machine less loaded, the last took 5.8 to 6.7 s.

## Why

The guess was that moving words within a chunk's vector was the cost, so the second try only appended. But 21 disks have
385,000 chunks, and merely finding the end of one misses the cache twice: about 200 ns. The ends of 1,500 regions fit in
the cache, and so does one region's worth of chunks.

## What is left

Parts of blocks, zeros and notes are still applied one at a time, after the blocks. A log full of those loads many times
more slowly, and was not measured. All disks load together and open together; loading the smallest first would serve
most guests sooner.
