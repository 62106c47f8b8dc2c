# A restore that gave up cost the guest its managed save

A tester of clients found this.

Under libvirt 11.3, `virsh start` met an outage of etcd or of the daemon. It printed that the guest had started, but the guest was off and its saved memory was gone. Every refusal of a restore did the same.

That libvirt takes a failure of the `restore` hook for a successful start, and deletes the file. The tests of saves ran only under libvirt 9.0.

If the guest has a managed save, `restore` now does nothing, and the packaged script does not even start the program. `prepare` makes the same checks, and libvirt keeps the file if that fails.
`prepare` knows such a restore by the image that libvirt has open. A note from `restore` would not do, since the socket folder is missing until the daemon has started. The fix costs nothing.

The search for errors that pass for absence changed four more places in the hook. An image that root cannot read may be of the guest's run. A config that cannot be looked for is not a missing one. A guest of Nova's whose QEMU cannot be found may be incoming. And a note of a run that cannot be read is an error.

The tests are `a_managed_save_outlasts_a_start_that_gives_up_or_whose_hook_is_broken` in `lab/e2e/tests/guests/libvirt.rs`, and `a_suspended_server_keeps_its_memory_when_a_newer_libvirt_is_refused_its_volume` in `nova.rs` beside it.
Nine tests of tickets now also run under libvirt 11.3, with QEMU as an ordinary user.
