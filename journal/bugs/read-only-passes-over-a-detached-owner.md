# `disk set --read-only` returned while a detached disk's owner took writes

A tester of the core cut a disk's owner off from etcd, and the other hosts from the array. `disk detach --force` then ended the attachment in etcd, but could not end the owner's epoch.
`--read-only` succeeded at once, and the guest's next write reached the volume.

The command called the open epoch's owner only if the disk had an attachment. It now calls that owner in any case.

The test is `it_waits_for_an_owner_that_has_not_heard_of_its_detach` in `lab/e2e/tests/read_only.rs`.

The cost is that `--read-only` of a detached disk that is still draining needs an answer from the host that drains it, or waits until another has taken over.
