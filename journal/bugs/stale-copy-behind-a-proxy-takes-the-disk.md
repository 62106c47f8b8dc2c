# A stale copy behind a proxy took the disk

A reader of 0.6.0's promises found this among the changes that Tandem cannot see.

## How it showed

A guest that was behind a proxy which speaks NBD itself was migrated by hand. Its first write at the destination took the disk from the source's copy, which was still writing.

## Cause

[Nothing tells such a guest from a tool](second-qemu-behind-another-process.md#what-is-left), and a tool's first write moves a disk. But the operator does tell them apart: the manual's first step is `disk migrate --from`, which vouches for a guest, and the entry records that.

## Options

| option | verdict |
| --- | --- |
| Require the source's word for every writer. | It is sound. But every script that moves a tool's disk would wait for `--finish`, and so would the benchmark and the audit, which measure the handover by a first write. |
| Move a tool's disk only if the source has no writer. | A source's copy can write and then quit, and a source that is cut off says nothing. It also has the first option's cost. |
| Have the protocol doubt any arrival after `--from`. | A held write must fail when its client goes, and only the front end knows which client that is. |
| After `--from`, seat an unknown program that writes at the destination as a guest. | Chosen. The rules for guests then apply as they are, also to a fail-over and through a restart. |

## Test

`after_migrate_from_an_unknown_writer_gets_the_disk_only_by_finish` in `lab/e2e/tests/addresses.rs`.
OpenStack always gives `--from`, and five tests of its drivers have a script in place of a migrating guest. They now give the word that libvirt's hook gives for a real one.

## Cost

After `--from`, a program of the user's own that writes at the destination waits for `--finish`. Known tools such as `qemu-io` do not.

## What is left

Without `--from`, such a guest is still a tool, and only the first option would close that. `--finish` also takes the operator's word while such a guest runs at the source, unless it came there by a migration.
