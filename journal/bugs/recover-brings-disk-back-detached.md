# A recovery took a disk from its guest

## How it showed

A host claimed a disk and fenced its volume, and waited for holders that were down. Its flash was then lost with etcd. `tandem recover` brought the disk back detached, and the guest
that had been running on it got errors.

The review of eb67427 listed it from the project's own documents; who first found it was not recorded.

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

## Attack

Stories that were aimed at the rule found two ways to bring back a guest that had been forced out, and a hang. In each the array refused the taker's superblock. They are in `lab/sim/tests/ledgers.rs`, and each failed before its fix.

- **A peer vouched for an entry without the opening.** It recorded whatever etcd had, and etcd had been restored since the opening. The forced attach succeeded, its host's flash was lost, and the recovery gave the disk back
  to the old guest. The request now names the epoch, and a peer says that it is done only if its ledger has that run's opening of it. Wire version 6 has a new request.
  Test: `a_peer_that_reads_a_restored_registry_does_not_vouch_for_an_opening`.
- **Two lost ledgers were counted as none.** New flash joins a restored etcd under the cluster's own id, and then looked like flash that had never heard of the opening. A host now also counts as missing if it has had other flash,
  unless that was retired before the newest entry. So a fleet that has replaced two devices without `host retire` gets such a disk back detached, as it did before the rule.
  Test: `new_flash_that_has_joined_a_restored_registry_is_no_witness_against_an_opening`.
- **A disk waited for ever for its own mirror,** whose ledger had the opening but no more room for peers' disks, and which therefore said that it was full. A host with a role in the disk now answers from its ledger.
  Test: `a_mirror_records_a_refused_opening_although_it_has_no_more_room_for_peers_disks`.

A second loss of etcd does not bring back a guest that the first recovery has shut out: `a_second_recovery_does_not_bring_back_a_guest_that_the_first_has_shut_out`.
The proof still takes it that some record names each host that is lost, and each device that was replaced.
