# A guest at a printed address could not migrate after the upgrade

A tester of the operator's tools found this.

## How it showed

0.4.0 had started a guest whose disk was at a printed address. Before that boot the disk had been forced, or had had another guest's ticket. After the upgrade, the guest's migration was refused as if it were stale.

## Cause

0.4.0's hook gave such a guest neither the disk's ticket nor its count of forces. [The allowance for that](restored-guest-at-printed-address-overwrites.md#a-guest-that-040-had-saved-was-refused) covered only a restore.

## Fix

It covers an arrival too, unless the entry lists a host whose forced-out guest may still run, which 0.4.0 refused as well. Another guest's valid ticket still refuses it.
The earlier allowance had also admitted a forced-out guest that migrated to its taker's own address. That is now refused too.
The arrival gives the disk a ticket and the definition a host's name, so the next migration is checked in full.

## Test

The two tests named `a_guest_that_an_earlier_hook_passed_by…` in `lab/e2e/tests/guests/printed.rs`, and `a_guest_that_no_hook_has_checked_migrates_past_a_void_ticket_only_if_vouched_for` in the simulator.

## Cost

That one migration is as unchecked as it was under 0.4.0. If the ticket was void and the source's hook does not report the departure, the guest's first write waits for `migrate --finish`.

## The allowance for a void ticket is gone

A tester of this fix found that an arrival on a void ticket passes for a guest that was stopped at its source, until the disk has followed it. If an NBD guest is saved at its destination before its first write, its restore is refused until `migrate --finish`.
A void ticket now [admits nobody](saved-guest-resumes-on-another-disk.md#every-restore-needs-a-ticket), so such a guest migrates with `--from`, which never had that fault.

The arrival could vouch for its own intent, as `--from` does. That would let a host's key do what only the operator's may, and was not tried.
