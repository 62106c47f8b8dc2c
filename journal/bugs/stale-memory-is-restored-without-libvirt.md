# Stale memory was restored without libvirt

## How it showed

It was known from the design of the tickets, and a script showed it. A guest's memory was saved to a file, a tool wrote to its disk, and the restored guest overwrote that write.

## Cause

A QEMU with `-incoming` was refused only after a force. Without libvirt no ticket travels with the memory, so it was otherwise believed.

## Options

| option | verdict |
| --- | --- |
| Refuse it only if somebody has written since the last QEMU left. | It misses a second restore of one file, and a guest that has booted and stopped in between. |
| Put a ticket in the guest's rings. | It misses NBD, and a stopped device. |
| Refuse it unless a migration or the operator accounts for it. | Chosen. |

## Fix

In format 3, an attachment refuses a new incoming QEMU that libvirt has not started, until `disk attach --resume`. The next write uses that up. An intent still takes one.

## Test

`saved_memory_is_restored_by_hand_only_if_the_operator_has_vouched_since_the_last_write` in `lab/e2e/tests/guests/stale.rs`.

## Cost

Each restore by hand needs one more command for each disk. So does a hot-plug into a guest that was migrated by hand, if the disk was attached before that guest's QEMU started.

## What is left, and why

A shared disk is exempt, since its guests expect others' writes. And a source's QEMU that was left running after a migration by hand can be migrated again without `--from`.
Listing each source like a forced-out host would refuse the rightful guest's next migration whenever its last host is switched off, which is the usual state in maintenance.

Two more ways were weighed, and neither was built.

| way | verdict |
| --- | --- |
| Check a shared disk too. | Its other guests write while one is saved, so the check would refuse every rightful restore, and their next write would use `--resume` up. A guest that is only paused overwrites the same write, with no restore to refuse. Only the guests' own locking can order their writes. |
| Require `--from` for every migration by hand. | It only checks an address that the operator types, since [no daemon sees where a guest comes from](forced-out-guest-migrates-back.md#what-is-left-and-why). The loss needs an operator who takes the leftover QEMU for the guest. A script gets the present address from `disk attach`, and passes with it. A fixed address is the same for both QEMUs, so such a guest could not migrate at all. It would help only where the address is read from the QEMU that is sent, and `--from` does that already for whoever gives it. Every script of 0.4.0 that leaves it out would break. |
