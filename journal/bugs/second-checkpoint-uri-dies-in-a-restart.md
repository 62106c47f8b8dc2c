# A checkpoint's second URI went for good in a restart

A tester of backups made a checkpoint on h1, migrated the disk to h2, got a URI there, and migrated it on. After a restart of h2 that URI never came back.

The entry named only the host that made the checkpoint. A later owner knew of its export only in memory.

Before `disk checkpoint` prints a URI on another host, it now lists that host in the entry's `checkpoint_exports`. That gives the host a role, so it finds the disk at its start.
It is written only in format 3: an older host would delete that role's key in etcd, and a newer one would then not make it again for a real role.
Listing every owner was not chosen, since most never print a URI.

The test is `a_uri_on_a_host_that_the_disk_has_passed_through…` in `lab/e2e/tests/checkpoints.rs`. It costs one swap for each such host. The list has the last 16.
