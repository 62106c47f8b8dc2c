# A daemon with about 1,170 disks never restarted under systemd

A tester of the packages found it. With 1,200 disks every start failed with "Argument list too long". With 1,100, the data thread blocked on systemd until the host's lease lapsed.

## Cause

systemd returns the stored sockets' names in one variable, which Linux limits to 128 KiB, and a disk's four names take 112 bytes. A start also sent every socket back, from the data thread.

## Fix

- A host refuses an attach or a migration once it has 1,100 disks (`disk/places.rs`). A fail-over prefers hosts below that. It still exceeds the limit if it must, as do a force and a guest's start that moves its group, so no disk is stranded.
- The daemon counts the names, and stores no socket that would not fit. Such a disk's guest is refused during a restart and tries again, as it does without systemd. The sockets of ended attachments are no longer stored.
- A thread talks to systemd, and sends nothing that systemd has already. A daemon can now die with a removal unsent, so a start drops each inherited socket whose file no longer leads to it.

Shorter names would allow 4,000 disks. They were not chosen, because 0.6.0 would not find them after a downgrade, and guests would wait for ever in those backlogs. systemd's own work also grows with the square of the sockets.

Under systemd, on three busy cores, a host with 1,200 disks, of which 100 were forced on it, came back from a restart and from a kill, and kept 4,557 sockets. With 1,100, no thread was stuck. A restart took 13 s, against 11 s without the store.
The tests are in `crates/frontend/tests/frontend/systemd.rs`, `lab/sim/tests/host_size.rs` and `crates/admin/src/placement.rs`.
