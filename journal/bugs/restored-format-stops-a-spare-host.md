# A restore of etcd stopped an unused host that had two drives

A tester of the core upgraded a cluster from 0.4.0, committed, and restored etcd from before the commit. A host with two drives that had never held a disk then exited at every start, and `tandem recover` waited for it.

Flash without records takes the format of the cluster that it joins. That code dated from when only format 1 was older, so it refused any host with several drives, although format 2 allows those.
It now refuses only a cluster of format 1, and lowers the drives to the cluster's format. It used to lower them to format 1 first, which 0.3.0 would have opened.

The test is `an_unused_host_with_two_drives_joins…` in `lab/e2e/tests/upgrade.rs`. The fix adds nothing to a guest's requests.
