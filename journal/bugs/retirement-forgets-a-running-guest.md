# `host retire --keep-key` forgot a forced-out guest that still ran

## How it showed

A tester of the operator's tools forced a disk off a host whose QEMU ran on. That host's flash was then retired and replaced, as the runbook says. A plain `disk migrate --to` let the old guest in, and it overwrote its successor's write.

## Cause

To [spare a repeat after a recovery](recover-forgets-a-retirement.md), a retirement took its host off every disk's list of forced-out hosts at once. But a retirement gives up flash, and says nothing of the machine's guests. No release had this.

## Fix

That change is undone. The disk's next attach or migration asks the host, if it is back by then. Unlisting only when the key is revoked too was not chosen, since that machine can return with a new key.

## Test

`a_host_that_a_recovery_has_forgotten…` in `lab/e2e/tests/recover.rs` now requires the host to stay listed after its retirement.

## Cost

If etcd is lost between a retirement and the disk's next attach or migration, and the host has left the config, the operator must repeat `host retire --keep-key`.

## What is left

An attach or a migration of the disk while the host is retired and down still takes it off the list, as [the manual](../../docs/front-ends.md) says. Otherwise a host that is gone for good would hold up every later migration by hand.
