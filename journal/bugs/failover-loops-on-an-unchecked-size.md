# A fail-over never ended if one disk always failed its check of size

Found by reading. A host checks the size of a disk that has no stamp before it takes it. For a disk in no group, a failure counted as a missed try, so `host failover` tried until its time limit, and never printed where the other disks had gone.

The host now declines such a disk, as it does a group. After three rounds the command lists it with that reason. Before an upgrade from 0.3.0 is committed, it still waits.

The test is `a_disk_whose_size_no_host_can_check…` in `lab/e2e/tests/failover.rs`.

The fix is in a command, and adds nothing to a guest's requests.
