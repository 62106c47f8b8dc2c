# A machine that had joined as a new host used its old key

A tester of the installed system retired a host, and later let its machine join under another name. `status` there called etcd and every host down.

A bundle deletes nothing, and commands took the first host of the config whose key was there, which was the revoked one.

Among several hosts' keys, commands now take one that is not revoked, and of those the newest. Reading `host.env` was not chosen, since it can be overridden in a file that only systemd and the hook read.

The test is `a_machine_that_was_another_host…` in `crates/admin/tests/config.rs`. A machine with one key pays nothing.
