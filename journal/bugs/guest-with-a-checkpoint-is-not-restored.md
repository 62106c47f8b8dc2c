# A guest that read a checkpoint could not be restored

A tester of the hook's fixes gave a guest a checkpoint's export as a disk, as a backup appliance might have. After a managed save, its start was refused, because "its address on this host has ended".
[The refusal of ended addresses](retried-migration-arrives-without-its-disk.md) had caused that, and no release had it.

The hook took every socket with an `@` for a printed address, and found no attachment for this one. It now leaves a checkpoint's export alone.

The test is `a_checkpoints_export_is_no_printed_address` in `crates/tandem/src/libvirt/sockets.rs`. The fix costs nothing.
