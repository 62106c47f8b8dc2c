# A disk kept recruiting an evacuated host of its copyset

`host evacuate` never finished for a host in the fixed set of a disk with three copies. The owner dropped that host and recruited it again, about 80 times a second, with a write to etcd each time.
The audit's round with seed 668012002 showed it, on nine hosts. Nothing was lost, and no release had the bug.

Partners are chosen among the hosts in service, so nothing had checked that again. The hosts of a copyset are not, because every host must deal the same sets. Candidates are now checked.
An owner also no longer drops a stand-in for a host of the set that has no lease, since it would recruit that one last. That second loop was found by reading, and has no test.

`a_host_of_the_set_stays_out_of_the_write_set_while_it_is_evacuated` in `lab/sim/tests/copysets.rs` fails without the fix.
