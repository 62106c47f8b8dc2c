# An interrupted command took effect after the one that took it back

## How it showed

`disk attach --host h2 --force` was interrupted while its compare-and-swap was held up in the network. `disk attach --host h1 --force` then exited with 0, the swap landed, and the guest at h1
got errors. In the same way an intent appeared after `disk migrate --abort` had said that there was none.

Found by the review of eb67427.

## Cause

A command that found the entry as it wanted it wrote nothing. So the revision that the earlier swap expected still held.

## Fix

Such a command does not succeed until the entry's revision has moved past the one that it read, and swaps the entry for itself if need be (`Rule::OvertakeLateSwaps`, `Disk::decide`). Each swap that was sent
before the command began expects that revision or an earlier one. So it has landed, and the command has judged its result, or it never will.

`detach`, `migrate --abort`, `resize` and `set` can end without asking any host. They begin with such a swap of their own (`Operator::overtake_late_swaps`).

This covers what is on its way to etcd. A request that is still on its way to a host, or waits in the socket of a paused daemon, has not begun. That host drops it once it sees that the connection is closed. For one that does not see that, the entry [now counts these commands](late-attach-undoes-the-next.md).

## Test

`an_interrupted_attach_undoes_the_next` in `lab/sim/tests/rules`, and `a_command_that_finds_nothing_to_do_lets_no_earlier_swap_land` in `lab/e2e/tests/commands.rs`.

## Cost

One more write to etcd for each of these commands, and up to three for `disk set`. So they need an etcd that takes writes, even when they change nothing: one that is over its quota will not do.

## Attack

The script still holds a swap up, and no late one landed. A change that an owner with an expired registration was still making [could follow the command that took it back](timed-out-set-is-called-off.md).
