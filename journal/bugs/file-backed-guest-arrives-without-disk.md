# A guest whose memory is a file can migrate to a host that refuses it

This is fixed under libvirt, and open for migrations by hand.

## How it showed

On QEMU 7.2, a guest with its memory in a file migrated from a host with `guest_memory_in_files` to one without. The migration completed and the guest ran, but its write waited. The destination's log named the setting.
When that was set and the daemon was restarted, the write completed. Nothing was lost.

Who found it was not recorded.

## Cause

It came with [the refusal of such memory](hung-guest-memory-stops-shard.md). QEMU shares memory only as it starts the guest, after the switch-over, and runs the guest even if its back end hangs up.

## Fix

libvirt's hook refuses the arrival of a vhost-user guest whose memory is neither a memfd nor huge pages, if its present host has the setting and this one does not. Refusing every such guest would have stopped those whose file is on tmpfs, which work without it.

By hand there is no definition to look at. The relay could hold such a guest, as it holds one with incomplete memory. But it cannot tell an arrival from a boot without reading that memory, so it would also hang every QEMU that boots with it.
`tandem disk migrate` could refuse, if the source reported what memory its guest has. Until then, hosts that share guests need the same setting.

## Test

`a_guest_whose_memory_is_a_file…` in `lab/e2e/tests/libvirt_hook.rs`. `lab/known-issues/file_backed_guest_arrives_without_disk.py` shows what is left.

## Cost

None.
