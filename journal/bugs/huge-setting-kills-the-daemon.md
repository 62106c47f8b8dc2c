# A huge tuning value killed the daemon

A tester of the commands reloaded a config with the largest `large_write_window_bytes`. The next large write added to it, and the overflow ended the daemon.

The config's check bounded only three tuning values. It now bounds every count, size and time, far above any useful value. Saturating at each use was rejected, since every new use would have to remember it.

The test is `every_number_and_time_in_the_tuning_has_a_bound`, which also fails for a new setting without one. A config that wrote "never" as more than 1024T or 100 years must be corrected, and the message gives the bound.
