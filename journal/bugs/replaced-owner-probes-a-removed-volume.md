# A replaced caretaker probed the volume of a removed disk

The simulator found this, in seed 920056226 of a build between 83cb1a02 and the next merge. It is open, and has no story yet.

Within 200 ms, a caretaker's disk was taken back, detached and removed, and etcd was emptied. The caretaker had heard of none of it, and checked its fence as it reconnected to etcd.
The simulator counts any request to such a volume as a broken promise.

The cause is only that the host could not know. A probe writes nothing, and the fence that `disk remove` leaves refuses it. So the check is probably too strict: it should let the old fence answer claims from before the removal.
That needs a second reader. It would cost nothing.
