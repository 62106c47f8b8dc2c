# What a write costs in the protocol and on its way to flash

Every record was one flash write and one acknowledgement on each host, and a commit copied the large writes that it made room
for before its own answers could leave. With several data threads on one flash file, `pwrite` would also have made them wait for
each other. All figures are from a 32-core virtual machine that was busy with other work, so they compare costs and say nothing of tails.

## Flash in memory is mapped

A small C program wrote records to a 3 GiB file on tmpfs, each thread in its own part, and read them at random. Means, in µs:

| | 4.5 KiB, one thread | three threads | 32.5 KiB, one thread | three threads |
| --- | ---: | ---: | ---: | ---: |
| `pwrite` | 1.8 | 4.6 | 5.3 | 14.9 |
| `memcpy` into a shared mapping (chosen) | 0.3 | 0.3 | 1.7 | 1.8 |
| non-temporal stores into it | 0.4 | 0.4 | 2.1 | 2.3 |
| `pread` | 3.0 | 2.7 | 6.4 | 4.8 |
| `memcpy` out of the mapping (chosen) | 1.0 | 1.1 | 3.7 | 3.9 |

Non-temporal stores were slower. What they might save in the processor's cache was not measured.

The mapping has two costs. Filling in its page tables takes 95 ms a GiB when asked for reading, and 240 when asked for writing, so a
thread asks for reading while the daemon starts. Unmapping takes 55 ms a GiB, and a process that is killed does that before its sockets close.
So with flash on tmpfs, peers learn of a killed daemon that much later, or from its silence. Real devices are not mapped.

If the file is cut short, the handler for SIGBUS puts private memory in the mapping's place. That operation and all later ones then use
system calls, which report the error.

With io_uring each thread has a ring. A drive has one cache, so the rings share the count of failed syncs, and a write fails if that
count rose while it was under way. A failure that its own ring had not yet reaped was not seen by the others, which was [a bug](bugs/write-outruns-a-failed-sync.md).

## A record joins a write that the driver has not taken

Gathering records in a list, and flushing it when the driver asks for actions, would have given a record a new state between
"placed" and "being written", which a failing device and a closing segment would both have to know. So a record's write is queued at once
as before, and later records extend that action while it is still in the outbox. They must follow it in the log and share its
completion. A batch stops at 72 KiB, because its first record waits for its last.

The acknowledgement names the batch's range, and echoes the earliest of its times. The latest would be safe too, since the seal is
checked after all of them, but it would understate the round trip that hedging depends on.

The simulator used to take actions after every event, so a mirror never formed a batch. Its hosts are now sometimes busy for up to
200 µs, and then take all events first. With a panic put where two acknowledgements join, 33 of 100 seeds failed.

## Allocations

`crates/protocol/tests/write_path.rs` runs an owner and a mirror with no I/O. The figures are for both hosts and that driver together,
and include building the record and verifying it, but no encryption and no copy to flash. Each time is the best of seven, in two runs.

| | before: µs | allocations | after: µs | allocations |
| --- | ---: | ---: | ---: | ---: |
| 4 KiB, one in a turn | 2.2 to 2.3 | 6.7 | 1.7 to 1.8 | 0.05 |
| 4 KiB, eight in a turn | 2.0 to 2.1 | 6.7 | 1.0 to 1.1 | 0.3 |
| 256 KiB | 29 to 31 | 55 | 27 to 28 | 2.2 |

What remains is the opening of segments, and one list of buffers for each batch on each host.

We expected the protocol to be a large part of a write's cost, and it is about a microsecond on each host. The first test of allocations
was too short, and passed while one write in five still allocated: the store removed and inserted an item in two B-trees for each
write, which merges and splits nodes only once a tree has several. The run and the segment that are growing now stay outside the trees.

Copying and checksums are now a quarter of the profile, and no other function in the write path has more than 3%. So the alarm's timer,
the replica map's insertion, the repeated `pressure()` and the size of `Action` were left as they are.

## Large writes are admitted in steps

A small write is admitted as it arrives. Anything else is admitted by a task, 32 KiB at a time. Small writes go first, unless writes
are being held back: then strict priority would starve the large ones, so the oldest goes first.

In `bench bandwidth`, with two hosts of one core each, three runs wrote 1,073 to 1,155 MB/s. With admission inside the commit they
wrote 373 to 1,053, and that spread is the machine's. The window of uncommitted large bytes is unchanged.
