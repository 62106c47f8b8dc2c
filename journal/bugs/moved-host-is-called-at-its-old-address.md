# A host that had moved was called at its old address

A tester of the installed system replaced a host by a machine with another address. Every operation of the API that involved it timed out until all daemons had restarted.

Daemons preferred the admin address in the config that they had started with to the one in etcd.

A daemon's operations and its call-backs now use the address that a live host has registered, and `status` with a host's key tries that too. Taking other hosts' sections in at a reload was not chosen, since the manual says that no host needs a new config.

The test is `a_host_with_a_new_address…` in `lab/e2e/tests/api.rs`. It costs no call to etcd. Other commands on the command line still go by their own config, so that they work without etcd.
