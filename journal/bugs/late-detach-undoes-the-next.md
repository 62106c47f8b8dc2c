# A detach that was draining ended an attachment which a later attach had confirmed

## How it showed

`disk detach` was interrupted while the array held up its drain, and the closing of its connection was lost. `disk attach` to the same host then exited with 0. When the array went on, the disk was detached.
After `detach --force`, the guest that had connected meanwhile got errors. Both showed on real processes, with [the count of decisions](late-attach-undoes-the-next.md) in place.

Found by a tester of [the fix for a late attach](late-attach-undoes-the-next.md#attack).

## Cause

A detach sent no count. It went on for as long as its host believed that the caller was there, and the later attach found nothing to change.

## Fix

`disk detach` now sends the count that it has read. Its host compares that wherever it looks for clients: at the start, after the first drain, and in the swap that ends the attachment (`Rule::LastMoveDecides`).
A caller that is still there asks again.

The command is counted once, by its caller. If the host counted each try too, two detaches of a disk could overtake each other for ever.

## Test

`a_detach_that_is_draining_does_not_undo_a_later_attach` in `lab/e2e/tests/commands.rs`.

## Cost

A detach of a dirty disk makes one write to etcd fewer, and reads the entry once more. It drains again if an attach, a resize, a `disk set` or another detach of its disk begins meanwhile, so a stream of those can keep it from ending.
If one comes during the last drain, the host opens a new epoch first. A caller of the API that sends no count has no guard.

## Attack

On real processes, forced detaches ran beside each other, `migrate --finish`, `--abort`, `--to` and forced attaches, six commands at a time for 54 rounds. Each succeeded, or was refused because of a migration. None took over 0.4 s, and no write was lost.
A detach also succeeded after etcd had been restored or emptied, and recovered. A detach that is refused has been counted all the same, so a script that repeated one [kept a fail-over from ending](failover-is-always-overtaken.md). That is fixed.

## What is left

A detach now ends the attachment before it drains, so only a command between its read of the entry and its swap overtakes it. No test shows reliably that a stream of those keeps it from ending.
With etcd on the same machine, a detach ended within 7 s beside four loops of `disk set`, or beside ten of those a second. With etcd 100 ms away and ten a second, it took about 5 s, 9 s and over 15 s in three runs, and about 3 s if they named another disk.
The `disk set` commands themselves then piled up, and the last ended 30 s or more after the detach.
