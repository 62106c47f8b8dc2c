# A guest that stops after its destination has crashed cannot start on its own host

This is open.

## How it showed

A migration's destination crashes, so its hook never takes the intent back. The guest runs on at the source, and is later stopped. Its next start there is refused, because the disk is migrating. If the destination is up again by then, the disk has moved there.

The review of eb67427 had a script that shows it; who first took it for a bug was not recorded.

## Cause

The source's hook is told only `release`. libvirt 9 says the same, with the same arguments, of a guest that has moved and of one that has stopped.

## Fix

None. To allow the start, the source must know that the guest does not run at the destination, and two histories look alike from there:

1. The destination crashed, and the guest was stopped.
2. The guest moved and has not yet written. The destination was then cut off, or its daemon died.

In both, the entry has the intent, the hook has had `release`, and the destination is silent. Allowing the start in the first allows it in the second, where the guest then runs twice and the one that moved loses its disk. Each further witness that was considered has such a twin:

- The destination's lease has lapsed, or its daemon has started again. Guests outlive their daemon.
- No client is connected there. An NBD guest may be waiting to reconnect, and a paused guest need not reconnect at all.
- The intent is old. A migration can take hours, and a paused guest never writes.
- The source's libvirt knows why the guest ended. A hook must not call libvirt, and the reason is gone once it starts the guest again. Even that is no proof: a guest that is destroyed in the last moment of a migration may have been resumed at the destination.
- The destination's machine has booted since the intent was made. That is proof, but an intent does not record a boot, and it says nothing while the machine is down, which is when the start is wanted.

So the operator, who can look, settles it. `tandem disk migrate --abort` is enough while the disk has not moved, and needs no force. `docs/runbook.md` has the steps.

## Test

`lab/known-issues/stopped_guest_follows_dead_migration.py`, which is expected to fail.

## Cost

One command from the operator, after a crash in the middle of a migration.
