# A command with nothing to do overtook a resize that had timed out

## How it showed

By reading, and then in the simulator. A resize was waiting for its host to open the disk again. A later command asked for what the disk had already, and succeeded. The disk then grew.

Who found it was not recorded.

## Cause

A resize that times out goes on, under each new claim of its host. The next command waited only for a change that an owner was making at that moment, and between two claims there is none.

## Fix

A host's commands for one disk's size, copies or policy take turns. So a `disk resize` to the old size now waits, and is then refused as a shrink.

Turns order only the commands that reach one host. [A later fix](late-change-undoes-the-next.md) deals with the others.

## Test

`a_command_with_nothing_to_do_waits_for_a_resize_that_is_between_two_claims` in `lab/sim/tests/changes.rs`.

## Cost

None was found. The later command had to wait for the disk to be served in any case.

## Attack

A resize that waited at a host which then fell silent [was still made](late-change-undoes-the-next.md) after a later one had kept the old size, also on an attached disk. And a change of a detached disk [waited for ever](change-waits-for-host-without-path.md) at a host that had no path to the volume. Both are fixed.
