# A restart forgot a writer that was behind a forking proxy, or out of sight

Both were listed in 0.6.0 as having no remedy. A reader of its promises doubted that.

## How it showed

After a restart of the daemon, another client got the disk before such a writer was back. When that client had gone, the first one returned, and repeated its unanswered writes on top of the newer ones.
A guest behind a forking proxy also hung after a restart if its disk was read-only.

## Cause

A place lasts as long as its process. A forking proxy's child ends with its connection, and the daemon cannot see the end of a process in another PID namespace. So neither kept a place.

## Fix

**A forking proxy stands in for its child.** The kernel shows that a process has forked and never called `exec`. If its parent has the same name, the record of its place names that parent too.
Once the child has gone, the place lasts as long as the parent, and goes to the parent's next child that wants one. A reader does not take it, and a tool does not take a guest's.

**A writer that is out of sight is shut out once another has taken its place.** It still keeps nobody out, since nothing would end that. But its pidfd's inode names it when it returns, so the record lists the inodes of those that were displaced.
They may read, and never write again under that attachment. The record now also keeps its NBD writers when the daemon's own PID namespace changes, as it does at each start of a container.

| option | why not |
| --- | --- |
| Refuse such clients unless the disk is shared. | It takes the check of one writer from exactly those users, and needs a new step. |
| Take the parent for the client from the start. | Two writers behind one proxy would pass for one. |
| Let an unseen writer keep others out. | A guest that is destroyed while it is idle after a restart could not boot again without `detach --force`. |

## Test

`a_client_behind_a_forking_proxy_keeps_its_place…`, `a_guest_behind_a_forking_proxy_still_reads…` and `an_unseen_writer_that_has_lost_its_place…` in `lab/e2e/tests/addresses.rs`.
The two scripts that showed the proxy's bugs with real guests no longer showed them, and are gone.

## Cost

An unknown NBD client's connection costs one more read of `/proc`, or two if it has forked. If a client behind a forking proxy ends during a restart, only clients of that proxy can write until one has, or until the proxy ends.
A displaced process must be started again.

## What is left

Two clients of one proxy look the same, so another of them can still take the place. A proxy that runs a new program for each connection, or that forks out of sight, is not recognised. Before Linux 6.9 an unseen process has no inode, and is not shut out.
An unseen guest still loses its disk to whoever comes first. It now gets errors, where it used to write on.
