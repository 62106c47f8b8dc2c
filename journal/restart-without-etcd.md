# A restart while etcd has no quorum

Running disks go on without etcd, but a daemon that restarts serves nobody until etcd is back. This is the argument so far. Nothing of it is built.

The ledger has the entry. If every member answers as its listed run and has seen no later claim, and the volume's fence and superblock are still this epoch's, then no successor has served. That is as much as a running owner knows.
The next fence token can be read from the volume. Three things stand in the way.

**Positions.** The flash may be an old copy, and the newer one may come back, with uncommitted records that no mirror has. So the new run must skip positions, and every later takeover must know of the void.

| where the void is kept | trouble |
| --- | --- |
| in the superblock's entry | A superblock that is ahead of etcd is the evidence that etcd was restored, and stops the disk. |
| nowhere: write through only | A write-through over the log needs an invalidation record, and so a position. A drain first needs the watermark in etcd. |
| in the log: a first record at a fixed far position, which names the last run's end | Seems sound, if it commits on every member. Every takeover and recovery must look for it, so it is a second way to open an epoch. |

**A detach.** `disk detach --no-wait` at the owner is confirmed once that host's ledger has it. With old flash, and mirrors whose watch was late, the restarted daemon would serve the detached guest. The detach would have to wait for a member's ledger too.

**The host's name.** Only etcd stops two daemons from running under one name, as with a cloned flash. Both would resume, with the same token. The members would have to admit one run alone.
