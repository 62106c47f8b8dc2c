# The benchmark could not fill the cache on a slow machine

The test suite found this: `traced_workloads_read_all_over_disks…` failed once with "the cache will not stay dirty", in an overloaded VM.

By reading, the cause is that each of the 30 rounds of the fill aimed 5% past its goal. If a round is so slow that destage takes more than that, no round gets there. The margin now grows by 3% a round.

That test is unchanged, and the failure was not reproduced. The cost is that a benchmark can start with a few percent more dirty data.
