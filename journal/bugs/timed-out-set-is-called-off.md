# A change of copies that timed out was called off, or came after the command that took it back

## How it showed

With the array paused, `disk set --copies 3 --timeout 3s` gave up. On eb67427 the disk had three copies once the array was back. After [the fix that lets a resize be called off](resize-cannot-be-called-off.md)
it kept two, although a command that times out is promised to have only stopped waiting.

On eb67427 the change could also come too late. Its owner was paused until its registration had expired. `disk set --copies 2` then exited 0, the owner woke, and the disk got three copies.

Found by a tester of [the fix for calling off a resize](resize-cannot-be-called-off.md#attack).

## Cause

Every change ended with its caller's connection, and the host kept only a resize alive past a timeout.

A command that found the entry as it wanted it did not ask an owner whose registration had expired. That owner's claim still stood, and so did its change.

## Fix

Only a resize is called off, since only that cannot be undone. Any other change goes on for as long as its claim lasts. The host does not keep the whole command alive, as it does for a resize: that tries again under each new claim, and so could undo a later command.

While an epoch is open under the newest claim, a command asks its owner, registered or not. Once another host has claimed the disk, the old owner can change nothing.

## Test

`a_change_of_copies_goes_on_without_its_caller_and_the_next_waits_for_it` in `lab/sim/tests/changes.rs`, and `a_set_that_finds_nothing_to_do_waits_for_an_owner_that_may_be_making_another` in `lab/e2e/tests/resize.rs`.

## Cost

Interrupting a change of copies or policy does not call it off, as on eb67427. A resize or a change that finds nothing to do on a dead host's disk waits until a caretaker has claimed it.

## Attack

In [61 rounds of commands that were killed or timed out](late-change-undoes-the-next.md#attack) while a host, etcd or the array was away, no change of copies or policy came after the command that took it back.
