# Front ends on the data-path thread

## The problem

Waking a sleeping core costs about 25 µs, an eighth of the write budget, so a front end with threads
of its own would spend a quarter of it on hand-offs. But on the host's one thread, anything that
blocks or copies for long is felt by every disk, and the clients are tenants.

## System calls for a write

Under `strace -c`, 10,000 writes of 4 KiB over NBD took 10,004 reads and 10,006 sends, with no
`EAGAIN`. A short read is taken to mean that the socket is empty. The socket is watched for room only
while it is full; otherwise each reply that the client reads would be an event.

vhost-user needs at most one, for the interrupt, and none if the guest polls. The kick eventfd is
never read, since each signal is an edge anyway.

## How much one connection moves in a turn

fio sent 8,333 writes of 4 KiB a second to one disk, and 1 MiB writes at depth 4 to another, against
a back end that discards them. Three alternating runs, on a machine with a load of about 19 on 32
cores, so only the large differences mean anything. The times include fio's own sleep and wake-up.

| turn | small writes' p99, µs | large writes, MiB/s |
| --- | --- | --- |
| 16 KiB | 452, 464, 415 | 853, 919, 889 |
| **64 KiB** | 444, 544, 505 | 1368, 1081, 1053 |
| 256 KiB | 309, 864, 847 | 3751, 1203, 1256 |
| whole request | 774, 733, 1630 | 2734, 3190, 2603 |

Without a limit the tail is about twice as long. 16 KiB is slightly kinder than 64 KiB and a fifth
slower, but a 16 KiB write with its header would no longer arrive in one read. The options differ
only in `TURN_BYTES`.

Cutting large requests into 64 KiB ones would have been simpler, and needs no large buffers. It was
not built: the host would no longer see what the guest asked for, and `guest_writes` would overstate
how well destage merges.

## Memory

One pool for the host lets a tenant who sends headers and no data starve the rest. A fixed share for
each disk must fit a 32 MiB request, and is then mostly idle. So there is a pool, and each disk may
always hold 4 MiB or one request besides. The worst case is 1 GiB and 32 MiB for each disk.

## Two ways for an old write to land on a new one

- A client that reconnects sends its unanswered writes again, and then newer ones, while the
  originals may still be waiting in the host. So a disk takes no writes until those from closed
  connections have been answered, and what a closed connection left in its socket is dropped.
- A socket that systemd keeps has a backlog. A stale VM could wait there until the disk returns to
  its host, and be accepted under the new generation. So the generation is part of the stored
  socket's name, and a socket with another one is closed.

Both came from reasoning, not from a failure. Each has a test.

## vhost-user without `vhost-user-backend`

That crate runs the socket and the rings on threads of its own. The crates below it needed three
things added:

- `BackendReqHandler` waits for a whole message, and answers `GET_VRING_BASE` at once. Each message
  is peeked at first, and left in the socket until it is whole and, for a stop, nothing is in flight.
- `virtio-queue`'s chain iterator ends quietly on a bad descriptor, and cannot start from a recovered
  head. Chains are walked here.
- A shared file that shrinks raises SIGBUS. Demanding sealed files would shut out
  `memory-backend-file`, and `process_vm_readv` costs a system call for each access. A handler maps
  blank memory in its place, and the connection is closed before anything read from it is used.

A guest's mistake leaves the connection open. If it were closed, QEMU would reconnect every second,
and the bad request would be recovered and refused again each time.

Not solved: a hostile VMM can make the write to its interrupt eventfd block, by filling the counter
and clearing `O_NONBLOCK`, which is shared. Signalling through Linux AIO would close that hole, but not
those of FUSE-backed memory or of a lingering socket passed as a descriptor. [vhost-migration.md](vhost-migration.md)
tells how these were closed later.

## Can the guest tests fail?

A guest that checks a read at once would hardly ever notice a missing dirty log, because few reads
straddle the switch-over. Ours checks each buffer 64 reads later, without touching it meanwhile.
Against a file-backed stand-in for the host, the migration test failed when read data was left out of
the log, and the restart test when the in-flight region was not offered.
