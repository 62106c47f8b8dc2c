# A detached disk kept its holders

A tester of the core found the first case, and a reading of the code the others.

## How it showed

A disk was detached on a host that was being evacuated, or a detached disk was resized or given another policy. Once its former hosts were off it could be attached nowhere, although its volume had everything.

## Cause

A takeover knows that a disk was detached only by its having no holders. Six paths close an epoch, and only the end of a detach lets the holders go. When another path closed a drained disk, it was at rest, and nobody opened it again.

## Fix

Whichever path closes the epoch, a disk with holders and no attachment stays draining, so some host finishes the detach. Clearing the holders there would be wrong, since the superblock must have the detach first.
An evacuated host now finishes a detach that has nothing to drain, and a change waits until the detach's own path has closed the disk.

A disk that an earlier release left so is mended by attaching and detaching it.

## Tests

The last three tests of `lab/sim/tests/detach.rs`. Every random run now also requires that a detached disk ends without holders, unless a recovery has rebuilt its entry.

## Cost

A shutdown in the instant after a detach costs one more takeover.
