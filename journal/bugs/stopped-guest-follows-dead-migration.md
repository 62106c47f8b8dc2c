# A guest that stops after its destination has crashed cannot start on its own host

## How it showed

A migration's destination crashes, so its hook never takes the intent back. The guest runs on at the source, and is later stopped. Its next start there is refused, because the disk is migrating. If the destination is up again by then, the disk has moved there.

The review of eb67427 had a script that shows it; who first took it for a bug was not recorded.

## Cause

The source's hook is told only `release`. libvirt 9 says the same, with the same arguments, of a guest that has moved and of one that has stopped.

## Fix

At first we found none. To allow the start, the source must know that the guest does not run at the destination, and two histories look alike from there:

1. The destination crashed, and the guest was stopped.
2. The guest moved and has not yet written. The destination was then cut off, or its daemon died.

In both, the entry has the intent, the hook has had `release`, and the destination is silent. Allowing the start in the first allows it in the second, where the guest then runs twice and the one that moved loses its disk. Each further witness that was considered has such a twin:

- The destination's lease has lapsed, or its daemon has started again. Guests outlive their daemon.
- No client is connected there. An NBD guest may be waiting to reconnect, and a paused guest need not reconnect at all.
- The intent is old. A migration can take hours, and a paused guest never writes.
- The source's libvirt knows why the guest ended. A hook must not call libvirt, and the reason is gone once it starts the guest again. Even that is no proof: a guest that is destroyed in the last moment of a migration may have been resumed at the destination.
- The destination's machine has booted since the intent was made. That is proof, but an intent does not record a boot, and it says nothing while the machine is down, which is when the start is wanted.

So in 0.3.0 the operator settled it. Since then, a start on another host has learnt to take a guest's disks. It asks the host of the attachment and that of the intent whether anything uses them. Each answers from its clients'
processes and the hook's notes, which outlive its daemon but not a reboot. A host that does not answer loses the disk by force, as in a fail-over, but only if two other fault domains find it silent and it has stopped renewing its lease.

That left a guest able to start on every host but its own. Its own host now makes the same inquiry when the disk is migrating, and ends the intent in the same swap as for a group. In the second history above, the guest that moved is
forced out, exactly as it would be had it written once before it was cut off.

We also considered having the destination's daemon abort a migration whose QEMU has gone. That does nothing while the destination is down, and would be the first daemon to end a migration unasked.

## Test

`a_start_ends_a_migration_once_its_destination_says_that_the_guest_is_gone` and `a_start_ends_a_migration_to_a_host_that_two_fault_domains_find_silent`, in `lab/e2e/tests/libvirt_hook.rs`.

## Cost

The guest's stop still holds libvirt for 15 s while the destination is down. With two fault domains, or before an upgrade is committed, the operator still runs `disk migrate --abort`, and the refusal says so.
