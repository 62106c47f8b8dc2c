# One disk aborted host after host

**Found by** a tester of arrays, with [an image in `rbd migration`](migrating-rbd-image-aborts-daemons.md).

**How it showed.** Three hosts of five aborted one after another, and again after each restart.

**Cause.** Nothing kept a caretaker, or a restarted host, from the disk of which its last takers had died.

**Fix, cost and tests.** See [crashing-disks.md](../crashing-disks.md).
