# Reading only what is needed

## The problem

In 0.2.0 a record had one checksum, so a read of 4 KiB from a record of 32 KiB read and verified all of it. Under `mixed` the hosts
read 2.6 bytes of flash for each byte that they answered. Every read was also a task with a range lock and several maps, and a large
read was joined twice, in polls that often took longer than 15 µs.

## Where the checksums go

A read pins no segment. So a block that is read without its header must not pass for the data of an older record or of another disk.
Only the last option was built, and the others were ruled out on paper.

| option | cost of a 4 KiB read from a 32 KiB record | verdict |
| --- | --- | --- |
| records of at most 4 KiB | one operation, 4.5 KiB | A large write would take eight times the headers and summary entries. |
| a checksum beside each block, seeded with the record's identity | one operation, 4.5 KiB | Data would not be contiguous, so every large copy would be a scatter. |
| checksums in the index | one operation, 4 KiB | It adds half to the index's RAM. |
| checksums in the header, read first | two operations in turn, 4.5 KiB | It doubles a read's latency. |
| checksums in the header, read in one range up to the block | one operation, 18.5 KiB on average | It keeps over half of the waste. |
| **checksums in the header, read together with the block** | two operations at once, 4.5 KiB; one if the gap is at most 4 KiB | chosen |

The header sector had room, so a record is as long as it was, and each byte is still checksummed once.

Checksums alone are not enough. CRC-32C is linear, so a guest can give its own block the checksum of any block whose contents it can
guess, such as zeros, and a seed does not change that. A read therefore also compares the segment's reuse count before and after.

## Finding the block without the header

To ask for both at once, the reader must know where in the record a sector is. The index knew only the record's position and its
length in blocks, in three bits, and its words have no bit to spare. A reader of single blocks does not need the length, so those bits
now hold the record's first block modulo eight. That places a sector rightly if the record is aligned to blocks, or is misaligned as the
read is, which is how a guest with a misaligned partition behaves. In other cases it is a guess. The header shows when the guess was
wrong, and the reader then reads the header and the right blocks in turn.

## Results

Three hosts of one core each, flash in memory, `mixed` at 3,000 writes a second for 8 s, one run of each build. The times are from
temporary timers around each event and each poll in the protocol. They leave out the copy from flash and the front end. The machine
was heavily loaded by other work, and the later build also has the batched write path and the new front ends.

| | before | after |
| --- | ---: | ---: |
| bytes of flash read for each byte answered | 2.58 | 1.20 |
| flash operations for each read | 1.9 | 2.3 |
| time for a read of up to 16 KiB, with all flash completions charged to these, µs | 10.2 | 4.4 |
| allocations for such a read, misses included | about 8 | about 0.5 |
| time for a larger read, µs | 36 | 19 |
| polls of larger reads that took over 15 µs | 5,783 of 70,607 | 325 of 40,398 |
| time for one array write of destage, µs | 31 | 25 |
| polls of destage that took over 15 µs | 1,652 of 141,349 | 341 of 119,550 |

`bench bandwidth` reads 420 kB at a time on average. These are two runs of each build, in turn.

| | before | after |
| --- | ---: | ---: |
| MB a second on one core | 1,775 and 1,915 | 2,820 and 2,497 |
| bytes of flash read for each byte answered | 1.32 | 1.03 |
| time in the protocol for a read, µs | 93 and 90 | 35 and 43 |

## What is left, and wrong guesses

- Merging flash reads did not make large reads' polls short. While the answer was still joined into one buffer, 2,919 of 39,959 polls
  took over 15 µs. Passing the buffers to the front end as they are (`ReadData`) removed that copy.
- Removing the task was expected to make a small read's arrival nearly free. It takes 2.5 µs, as it did when it only spawned the task.
  At these rates each disk's state is probably out of the processor's cache.
- Destage was expected to be mostly copying. Of its 25 µs, joining takes 3, planning 3, settling 2 and the search 0.6. The rest is
  finding and verifying the pieces, and the task, lock, permit and timer of each write. That is 1.6% of a core at 625 operations a
  second, before the copy from flash, and would be 16% at ten times that.
- A small read that misses still builds its fill before it answers, and one poll in eleven of such reads' tasks took over 15 µs.

## The read path in detail

This is how 0.6.0 behaves, in more detail than [architecture.md](../docs/architecture.md) needs.

The array charges as much for 64 KiB as for a sector, so a miss also fetches what follows it, as far as its last operation reaches. That is cached as a
scan's data is, and a miss that it will cover waits for it. A large miss needs a permit, and so does each miss of a disk that makes over 60 a second, from a window
that its shard keeps so small that the array has almost no queue (`share/misses.rs`). So cold disks wait on their own host, and hold up nobody else.

From a record it takes an *excerpt*: the header and the 4 KiB blocks that it needs, each verified. Ranges that are near each other
on flash are fetched by one operation. A read pins no segment, and its result is refused if the segment was reused meanwhile.
Damage that a read meets starts a check of the whole segment, and that leads to repair.

A small read whose data is all on this flash is a *direct read*: plain calls, with no lock. So is one of up to 128 KiB in at most eight pieces. It falls
back to a task if a write-through or a write in doubt touches its range, or if flash does not give the data.
Larger reads have their own queues, in the executor and in front of the flash, and are verified by whichever thread has time. They are answered
from the buffers that flash filled, without being joined.

A drive may work in order, so for a millisecond after each small write, large reads are *paced* (`crates/runtime/src/flash/mod.rs`). The drive then has 32 KiB of them, or one
operation of up to 72 KiB. The next starts when that finishes, or after as long as it would take at 1 GB/s. Background operations are paced in the same way.

A guest's read that a drive has had for two heartbeats, as at a sector that is slow to fail, is raced against another holder, or
against the array if its data is clean (`owner/reader/detour.rs`). Only the reads of those records go round the flash.

A read needs a *lease* that covers its arrival: an answer from `copies - 1` members, or else from the array, to a request that was sent later.
Requests and reads are numbered from one counter (`read/proof.rs`), so no read depends on a clock.

The owner asks while it reads the data, and a drive's 80 µs usually hide the round trip. One answer covers every read that had arrived when it was asked for.
A write's acknowledgement counts too, so a read waits up to 80 µs for a write in flight before it sends anything. The owner asks only as many members as it needs: those
that answered most recently. If they are `hedge_after` late it asks all members, and after as long again it asks the array.
Without enough mirrors, as under the write-through policy, that goes to the array, and a hit is no faster than a miss.
