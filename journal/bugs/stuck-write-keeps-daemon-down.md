# One hung write kept every later daemon from starting

## How it showed

One write to flash never finished, while reads still worked. The daemon gave the flash up, and its guest carried on. After a restart, every start failed with "another
process is using it", and the host's guests hung for as long as the write did.

Found by the review of eb67427.

## Cause

The kernel keeps the old daemon's claim on the device until its last write has finished. A start took a claim that lasted 3 s for a mistake of the operator's, unless
a read hung too.

## Fix

If the flash has a superblock, and `/proc/locks` names no living process as its holder, the daemon starts without it and says why in its log. It writes nothing there. When the claim
ends, it [stops to be started with the flash](late-flash-is-never-opened.md). A device that is mounted, or that a running process has, is refused as before.

## Test

`a_claim_that_outlives_its_daemon_keeps_the_next_only_from_the_flash` in `lab/e2e/tests/hosts.rs`.

## Cost

A holder in another container cannot be seen, so a second daemon on its flash starts without flash, and is then refused by etcd or for its ports.

## Attack

Under three writers that checked their reads, one write to an owner's flash hung. The daemon was stopped, and then killed, and served without its flash after each start. The write then landed, and the daemon was started with the flash.
Every block was right after a takeover, and in another run after the loss of a mirror's flash. The flash was a file.
