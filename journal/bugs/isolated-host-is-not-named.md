# A host's trouble with etcd hid its other troubles

A tester of the monitoring cut a host off from the array, its peers and etcd. `status` said only `etcd-unreachable`, whose page says that disks carry on. It hid `flash-failing` in the same way.

A host had one trouble, the first in a list. It now has all that apply, and its line tells of isolation before etcd.

The test is `a_host_that_has_lost_etcd_too_is_still_named_as_isolated`. One host can now appear under several problems.
