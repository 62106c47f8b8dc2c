# A guest could boot on a host that could be switched off

A tester of 0.5.0 attached a disk to a host after `host evacuate` had returned.

## Cause

Only the choice of mirrors and `host failover` looked at whether a host was in service.

## Fix

The host refuses an attach, a migration and a guest's start that would bring it a disk. It does not say that it has heard of its evacuation while an attach that it has admitted is under way, so the evacuation finds that disk. A force is not refused, and neither is a start that takes its disks from a dead host, so no fail-over is blocked. The host asks etcd before it refuses, because it may not have heard of `host resume` yet.

The first version checked again after the attach. A tester found that 16 of 20 attaches which raced an evacuation were then refused, and had taken effect all the same.
A caller that hangs up in mid-attach still ends the wait early.

## Test

`an_evacuation_does_not_end_beside_an_attach_that_it_has_overtaken` and `an_evacuated_host_takes_a_disk_only_by_force_until_it_is_resumed` in `lab/e2e/tests/hosts.rs`, and `a_guest_starts_on_an_evacuated_host_only_if_its_own_is_dead` in `libvirt_hook.rs`.
