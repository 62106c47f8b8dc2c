# A recovery exited with 0 although etcd was empty and no host had answered

A new test ran `tandem recover --yes` just after starting the daemons, and in five runs of ten went on with an empty etcd. A script that runs after a power cut would do the same.

Only a host's ledger can show that etcd has lost something, and silent hosts were an error only once that had been shown. They are now an error too if neither etcd nor any host names a cluster.

The test is `a_recovery_of_an_empty_etcd_fails…` in `lab/e2e/tests/recover.rs`. The command now also fails on a new site whose hosts have never run.
