# A force on a group's own host ended only one disk

A tester of groups forced a disk to the host that had it. The old guest went on writing to its other disk. At a migration's source, only the named disk's intent ended. The audit found that a repeated force printed no addresses for the others.

The command treated a disk that was already on the named host as if it had no group.

A force for each disk in turn would have been the smallest fix. But an interrupted command would leave half of them, and its repeat could not tell which. The host now renews every attachment, or ends every intent, in the one transaction that moves a group.
The named disk decides whether the force is a repeat. A host of the last release changes nothing on that request, and the command then forces the disks one by one.

The tests are `a_force_on_its_own_host…` and `a_force_at_the_source…` in `lab/e2e/tests/groups.rs`. Such a force costs one more request, to ask which disks are in use.
