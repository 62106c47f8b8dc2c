# `migrate --finish` was undone by an earlier command, or finished a later migration

## How it showed

A migration from h1 to h2 was prepared. h1 was cut off from etcd, `disk attach --host h1 --force` was interrupted, and the closing of its connection was lost. `disk migrate --finish` then exited with 0.
h1 got etcd back and took the disk, and the guest at h2 got errors.

In a second case the request of an interrupted `--finish` was held up in the network. `--abort` and a new `--to h2` succeeded. The request then arrived, 50 ms before the closing of its connection, and moved the disk.
The guest still ran at h1, and got errors. Both showed on real processes, and neither lost data.

Found by a tester of [the fix for a late attach](late-attach-undoes-the-next.md#attack).

## Cause

`--finish` was the one command that decides where a disk is and had no part in the count of decisions. It did not move the count, and it sent none.

## Fix

It now does as [a detach](late-detach-undoes-the-next.md) does. Its caller counts it once, and sends the count that it has read. The destination begins no handover unless the entry still has that count (`Rule::LastMoveDecides`),
and a caller that is still there asks again.

## Test

`an_interrupted_attach_does_not_undo_a_finished_migration` and `an_interrupted_finish_does_not_finish_the_next_migration` in `lab/e2e/tests/commands.rs`.

On real processes, 109 migrations each met three runs of `--finish` at once. In half of them a `disk set` ran too, and every command succeeded. In the others three rival commands did. None took over 0.4 s, and no write was lost.

## Cost

`--finish` makes one more write to etcd, before the handover, and even if the disk has moved already. So does the libvirt hook when it finishes a migration. A guest's own first write at the destination is not a command, and is not counted.

## Attack

Both cases were run again on real processes, and the late request was refused. 30 migrations were finished beside three loops of `disk set` that never paused. None took over 0.4 s, each source's next write failed, and each destination read the last one.
Under libvirt, a guest could migrate on after its source's daemon had been killed, stopped or paused. Nothing was found.
