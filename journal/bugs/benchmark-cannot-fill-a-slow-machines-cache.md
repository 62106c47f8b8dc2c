# A test of the benchmark needed a fast machine

The test suite found this. `traced_workloads_read_all_over_disks…` failed with "the cache will not stay dirty" in an overloaded VM, and later failed CI after 316 s.

The test wrote its disks from end to end, so destage drained them in whole runs, at 3.2 MB/s a host. The fill then had to outrun that with small random writes, of which three in four hit a block that was dirty already.
Its flash was on the machine's own disk, beside other tests. So the test had a hidden limit on time. With `--flash-latency 150ms`, both workloads had not ended after 330 s.

The first guess was that the fill aimed too little past its goal, and the margin was made to grow with each round. That was not reproduced first, and CI failed with it. It is undone: no margin helps a writer that is slower than destage.

Now that test sets `hold=1h`, so nothing drains during its fill, and its assertions are the same. The benchmark's tests of clusters keep their flash in memory, except the flood, which runs alone.
`a_cluster_starts_dirty…` still fills against destage, which there drains only 100 small writes a second.

A second cause showed on one starved core: a host was too slow for `status`, so the run had no figures. The benchmark now asks again.

This costs the product nothing.

## The same elsewhere

The suite was then run with its temporary folder on a disk of 40 writes a second. One more test of the benchmark failed, 13 or more of the registry, five of the set of drives, and one on LIO.
etcd, LUNs and the test array now keep their files in memory, as local clusters already did. The tests of flash stay on a real file system, which is what they test.
