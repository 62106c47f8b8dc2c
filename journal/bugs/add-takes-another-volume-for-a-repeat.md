# `disk add` took another volume for a repeat

A tester of the operator's tools added an image of a second Ceph cluster, under the name of a disk that had the same pool and image in the first. The command exited with 0, and the guest wrote to the first cluster's image.

A repeat compared URIs as they are shown, which leaves out `conf`. Comparing that too would still miss a volume that was made anew at its address.

A repeat now asks the given volume for its identity, and fails with `different` unless that is the disk's. So it waits for the array, as the first run does.

The test is `an_add_is_no_repeat_if_its_address_leads_to_another_volume` in `lab/e2e/tests/volumes.rs`.
