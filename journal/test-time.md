# Making `make test` shorter

With a warm build on 32 cores, `make test` took about 24 minutes: 80 s to build, 964 s for 2,827 tests under nextest, 46 s for the upgrades and 280 s for OpenStack, one after another.
The goal was 15 minutes, with no test dropped, eased, moved or renamed.

## Where the time went

nextest was short of threads, and not of CPU time. Each test's duration, times the threads that it held, came to 854 s on each of the 32.
The other 110 s were spent waiting for tests to end: before the flood test, which runs alone, and at the end of the run.

These are the cores that a sample of tests kept busy: the CPU time of a test and all of its processes, over its duration in the whole suite. They were measured on four cores, in a build without debug information.

| tests | sampled | cores | threads before | threads now |
| --- | ---: | ---: | ---: | ---: |
| `keys`, `drives`, `hosts`, `commands` | 53 | 0.2 to 0.3 | 2 | 1 |
| `resize`, `recover` | 31 | 0.5 to 0.6 | 2 | 1 |
| on Ceph | 35 | 0.4 to 0.5 | 3 | 2 |
| `monitoring`, `san`, `arrays`, `chaos`, `checkpoints` | 64 | 0.5 to 0.9 | 2 | 2 |
| `guests` | 9 | 1.1 | 2 | 2 |
| on LIO | 14 | 0.7 to 1.1 | 3 | 3 |

No group now takes much more for each thread than `guests` always has. The samples of the first three rows passed with seven tests at a time on those four cores.

## What `scripts/run-tests` does

1. It builds the tests and the last release side by side. No test starts until both are built.
2. nextest runs the tests that take real time, on all threads but two. The other two are for the upgrades and then OpenStack, one cluster at a time.
   The simulator's tests, the doc tests and the audit's checker run meanwhile under `SCHED_IDLE`, since no clock limits them.
3. The flood test runs last and alone, after a sync.

A stage that fails stops no other, unless it is the build. The script ends with a verdict and a time for each. With fewer than 16 cores, the stages of step 2 run one after another.

A model that starts the recorded tests in nextest's order gives 964 s for the old arrangement, which is what it took. It gives 714 s for step 2, or 818 s with the old numbers of threads.
So I expected about 14 minutes. The first whole run took 18 from a cold start, beside other work on 16 of the 32 cores: 220 s for the builds, 841 s for the tests in real time, and 20 s for the flood.

## What was not done

| option | why not |
| --- | --- |
| Share a Ceph or a LIO between tests. | Many of those tests kill, pause or fill the server. Each test is a process, so a shared server would also need an owner outside them. |
| One thread for a test on Ceph. | Its start takes a burst of CPU time, and thirty would start together. |
| Split `seeds.rs`. | It already plays its seeds on every core, in 20 s. Under `SCHED_IDLE` it no longer takes those from other tests. |
| Build the last release beside the tests. | It takes every core and writes much to the disk, and its result is kept in `target/previous` anyway. |
| One test program for each crate. | It would move every test file, and could save only a part of the 80 s. |
