# A slow first arrival at a host passed for a boot

Two tests of adoption showed this on a busy machine. A migration to a fresh libvirt 11.3 took 90 s to reach `prepare`, and was refused as a second start.

The hook's note of an arrival lasts only 30 s unless its tripwire is laid. That file goes in `/etc/libvirt/qemu`, which this libvirt does not make until it stores a definition. The hook now makes the folder. The fix costs nothing.

The test is `the_first_arrival_at_a_host_is_not_taken_for_a_boot_however_long_it_is_held_up` in `lab/e2e/tests/guests/libvirt.rs`.
