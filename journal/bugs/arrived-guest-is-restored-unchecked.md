# A guest of 0.4.0's that had migrated was still restored unchecked

A tester of the hook's fixes found this.

## How it showed

0.4.0 booted a guest that had only printed addresses. After the upgrade it migrated and was saved. A tool wrote to its disk, and the guest was restored over that write.

## Cause

[The allowance for such a guest](restored-guest-at-printed-address-overwrites.md#a-guest-that-040-had-saved-was-refused) went by the element `disks`, which an arrival does not add.

## Fix

It also needs a definition that names no host. An arrival names one.

## Test

`a_guest_that_an_earlier_hook_passed_by_needs_vouching_to_migrate_only_past_a_void_ticket` in `lab/e2e/tests/guests/printed.rs`.

## Cost

None.
