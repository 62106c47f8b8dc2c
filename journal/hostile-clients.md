# Clients that take what their neighbours need

Three ways were found for a process that can open one disk's socket to harm other guests.

## A descriptor that will not close

A client can attach a lingering TCP socket to one byte, and close its own copy. Whoever drops the last reference then waits for as long as the client likes.
The report was about `read`. The same happens in closing a connection with that byte unread, in closing a listener with that connection in its
backlog, and in a read that skips an urgent byte.

| option | verdict |
| --- | --- |
| `SO_PASSRIGHTS` | Needs Linux 6.16, and vhost-user needs descriptors |
| Peek before each read | A second system call for every NBD request, and no help with the closes |
| Turn lingering off before closing | Misses a socket that is in flight inside another, and files on FUSE |
| One closing thread for the host, or one for each close | The first lets one client make every descriptor leak, and the second lets it use up the threads |
| **One for each address, while it has work** | Chosen. An address whose thread is stuck stops accepting at 256 descriptors, and stops reading at 1,024 |

A stale client at the fixed address could still block that address for its rightful successor, until [a later fix](bugs/stale-client-blocks-fixed-address.md).

## Address space

The limit of 4 TiB was for each connection, and nine disks' connections filled a process's 128 TiB. A limit from the host's RAM would refuse guests that
overcommit. A limit that shrinks with the free space still tends to nothing. So address space is shared as memory for requests is: each attachment has a reserve,
of 256 GiB, and all share 64 TiB beyond that. A VMM with 18 disks could still have a new guest of more than 256 GiB refused, which [was mended later](bugs/one-vmm-takes-all-address-space.md).

## Stale clients' requests

Clients of an ended attachment shared their disk's budget, and two that never read their replies held all of it. A budget now belongs to an attachment.

## All limits on a tenant

This is how 0.6.0 behaves, in more detail than [front-ends.md](../docs/front-ends.md) needs.

A request of up to 16 KiB is small. Small writes, small reads, large writes and large reads each have their own limits, and pass
one another. Over NBD nothing can pass a request that does not fit in memory, or a large one that is already on the socket.

| | limit |
| --- | --- |
| a disk's writes that the cache is working on | 32 small ones, and 4 MiB of large ones, which the last may exceed |
| memory for a connection | 4 MiB of small writes, 16 MiB of small reads, and 40 MiB each of large writes and large reads. A request counts as at least 16 KiB |
| memory for a disk, and for the host | twice a connection's, and 128 MiB. A disk's stale guests count as another disk |
| what a disk gets whatever its neighbours do | in each class 4 MiB, or one request of any size |
| guest memory shared over vhost-user | 4 TiB over all of a disk's connections. Each of up to 250 disks is sure of 256 GiB. All share 32 TiB for what each has between that and 1 TiB, and 32 TiB for the rest. One process gets at most three quarters of each of the three. A VMM that offers more is hung up on |
| guest memory that is being freed | A thread for each attachment unmaps and frees it. While that has over 256 GiB or 256 files to go, the attachment's VMMs wait to share more. A guest of over 256 GiB also waits while the daemon would have over 100 TiB mapped |
| taken before the next connection's turn | 16 requests of each class. Large requests' data is copied by other threads, with at most 1 MiB of a connection's queued for them |
| a disk's vhost-user connections in the relay | 16, with those that have ended but left a descriptor unread, or sent one that will not close |
| connections to a disk | 128 over NBD and 4 over vhost-user, and as many again for stale guests. One that is stuck in its handshake gives way to a new one |

No guest can hold up another's disk. An NBD client that sends a descriptor is hung up on. Such descriptors, and clients' sockets, are closed by a
thread for their address, so one whose closing never ends can block only that address. At the fixed address, stale clients have a thread apart, and block only one another. A VMM's descriptors are checked by the relay, on a thread for that
connection, and its interrupts are signalled through io_uring, which a full eventfd cannot block. Two ways remain for a
hostile process on the host that can open a socket: with `guest_memory_in_files`, sharing a file that is slow to page in, such as one on a hung NFS
mount, and a full eventfd where io_uring is forbidden. Those cost time, never data. Confine QEMU as usual, with `-sandbox on,spawn=deny`: the limit on shared memory is for each process.
