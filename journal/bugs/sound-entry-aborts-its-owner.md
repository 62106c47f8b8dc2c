# An entry that passed its check could abort its owner

Found by reading. `Entry::check` allowed any number of logins and any length of name, yet writing the superblock asserts that the entry fits. It also allowed an open epoch without a write set, which the owner slices.
Logins can pile up by themselves, in a large fleet whose sessions cannot be ended. The others need a writer that is not Tandem.

The check now refuses such a name or write set. Refusing many logins would stop a sound disk, so a superblock that is too large leaves some out instead, before it drops anything about the log. etcd and the ledgers keep them all.

Tests: `too_many_logins_for_a_slot_cost_it_no_holder` and `an_open_epoch_needs_a_write_set…` in `crates/protocol`.

A forged entry can still overflow the slot, with thousands of strays or a huge initiator name. Whoever can write that has [a host's key](../exceptions.md).

The cost is that `disk add --recover` does not know of the logins that a full superblock has left out.
