# A replaced caretaker probed the volume of a removed disk

The simulator found this, in seed 920056226 of a build between 83cb1a02 and the next merge.

Within 200 ms, a caretaker's disk was taken back, detached and removed, and etcd was emptied. The caretaker had heard of none of it, and checked its fence as it reconnected to etcd.
The simulator counts any request to such a volume as a broken promise.

The cause is only that the host could not know. A probe writes nothing, and the fence that `disk remove` leaves refuses it. So the check was too strict.

The simulated array now refuses a probe from a claim that had logged in before the removal, and that claim's next login for as long as the removal's fence stands. Any other request still breaks the promise.
`an_owner_that_has_slept_through_a_removal_only_probes_the_volume` in `lab/sim/tests/recovery.rs` sends both. The product is unchanged.
