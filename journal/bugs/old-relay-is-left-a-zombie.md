# A daemon that started afresh left its old relay as a zombie

## How it showed

It was found by reading. After a daemon had [replaced itself to join another cluster](empty-host-exits-to-rejoin.md), it had two children: its relay, and a zombie.

Who found it was not recorded.

## Cause

The new run keeps the pid, and so the old relay is still its child, but it did not know of it. A relay that had been killed could stay a zombie too, if it had not quite ended when the daemon looked, because the daemon looked only once.

## Fix

Before it starts its relay, the daemon lists the children that it has already, and a thread waits for each. A thread also waits for a relay that is replaced.

## Test

`a_host_that_never_had_a_disk_outlives_a_cluster_that_blank_flash_founds`, in `lab/e2e/tests/recover.rs`, now also waits until the daemon has one child. Without the fix it found the zombie.

## Cost

None. The list needs a kernel with `CONFIG_PROC_CHILDREN`, and without it the zombie stays.
