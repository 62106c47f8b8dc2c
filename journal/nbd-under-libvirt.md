# NBD under libvirt 9.0

## The problem

QEMU holds an NBD disk's requests through a daemon's restart only if it has `reconnect-delay`. libvirt sets that from `<reconnect>` since 9.2. Debian 12 has 9.0,
which accepts the element and drops it. Under that libvirt, a guest with the element got I/O errors when its daemon was killed.

## The options

Only the last was tried.

| option | why not |
| --- | --- |
| `error_policy='stop'` | The guest is paused instead of getting errors, and something must resume it. |
| `<qemu:override>` | It sets properties of the device, and not of the block node under it. |
| Have the relay hold NBD connections too | Every request would pass through it, or it would have to parse the stream to know where a dead daemon had got to. |
| Have the hook rewrite the domain | libvirt takes a hook's output only in a migration or a restore. |
| `-blockdev` and `-device` in `<qemu:commandline>` | libvirt does not know of the disk, so it has no statistics for it, and cannot hot-plug it. |

A guest in the last form started under libvirt 9.0 and QEMU 7.2, lived through a clean restart of its daemon, migrated, and lived through a `SIGKILL` of the other daemon, with no
error. The hook had to learn to find sockets in QEMU's arguments. Since libvirt drops the element without a word, `tandem doctor` reads each guest's XML back from libvirt, and names those at risk.
