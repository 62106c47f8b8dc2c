# Hosts stayed with a member of etcd whose disk had hung

A tester of the installed system hung one follower's disk. The hosts that used that member had no etcd for as long as that lasted, so they freed no flash and their guests stopped.

A host keeps a member that times out if it has served anything within 6 s, since moving every host would keep a busy etcd busy. A renewal of the lease counted, and a member passes those on without its disk.
Renewals and new watches no longer count. The audit's read every 2 s now does, so an idle host is as patient as before.

The test is `a_host_leaves_a_member_whose_disk_hangs…` in the registry's tests. A host leaves such a member at its first timeout after those 6 s.
