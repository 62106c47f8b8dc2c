# A recovery took a disk from its guest

## How it showed

A host claimed a disk and fenced its volume, and waited for holders that were down. Its flash was then lost with etcd. `tandem recover` brought the disk back detached, and the guest
that had been running on it got errors.

## Cause

The fence was above every epoch that was found, so some claim had been forgotten. It might have been a forced attach whose guest had been served, and the guest that it had forced
out must then never write again. Nothing ruled that out: if the array refused the superblock, an epoch served on the word of its own host's ledger.

## Fix

`Rule::PeerRecordsRefusedOpening`: such an epoch also waits until another host's ledger has its opening. So every epoch that has served is in the superblock, or in two ledgers.

If the superblock is whole and this disk's, at most one host's ledger is missing, and the recovery has no other doubt, then it has found every epoch that has served. A claim above those
has served nobody, and no command that made it has succeeded. The recovery then keeps the newest attachment that it has found. It fences the volume and reads the superblock again
before it decides, as before, so a write that was on its way is seen.

Otherwise the disk still comes back detached. With two ledgers lost or a slot damaged, the same evidence is left by a forced attach that has served, so no recovery could keep the guest
safely. A disk that was migrating is detached too, since its guest may have moved without being served. The proof takes the volume and the ledgers that answer not to have gone back in time, as
the rest of a recovery does.

## Test

`a_guest_keeps_its_disk_although_a_claim_that_never_served_is_lost_with_the_registry` in `lab/sim/tests/ledgers.rs`, `a_recovery_brings_back_a_guest_that_was_forced_out` in
`lab/sim/tests/rules`, and `a_forgotten_claim_that_is_proved_not_to_have_served_ends_no_attachment` in `recovery/tests.rs`.

The story for `Rule::LedgerBeforeAcknowledging` relied on a refused opening that only its owner had recorded, which can no longer serve. It is still played as it was, and then again with a third host, which
records the opening in the mirror's place and later loses that record. Without its rule, that breaks the same promise as before.

## Cost

A host that reaches no peer cannot open a disk while the array refuses that disk's superblock. `status` says so. A forced attach that had not finished when etcd was lost is undone, and must be repeated.
