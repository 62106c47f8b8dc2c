# `disk detach` took a guest's disk while its daemon restarted

## How it showed

A daemon was stopped for a moment, as in an upgrade, while its guest waited. `disk detach` succeeded without `--force`, and when the daemon was back
the guest got errors for good.

Found by the review of eb67427.

## Cause

If the attached host had no lease, the command asked a caretaker or any other host. Only the attached host sees clients, so the others counted none.

## Fix

Without `--force`, only the attached host ends an attachment. Any other refuses, and names the flag. A retired host is no exception, since its guests
may be waiting while its flash is replaced. A dirty disk with no attachment still detaches.

## Test

`only_force_ends_an_attachment_whose_host_is_away` in `lab/sim/tests/clients.rs`.

## Cost

Detaching a dead host's disk takes `--force`.

## Attack

`disk detach` without `--force` was refused while the attached host was paused, while it was dead with a migration prepared, once a caretaker had had the disk, and after `host evacuate`. `disk remove` was refused too. The guest's address served again when its host was back.
