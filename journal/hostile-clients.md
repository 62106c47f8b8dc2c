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
