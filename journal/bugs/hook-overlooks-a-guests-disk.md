# The hook overlooked a disk whose path was spelled differently

## How it showed

A guest's definition named its disk as `/var/run/tandem/NAME.vhost`, which is the same socket as `/run/tandem/NAME.vhost`. Another gave a vhost-user
disk to QEMU in `<qemu:commandline>`. Once the disk had been attached by hand both guests ran, and nothing said that the hook ignored them.
After `attach --force`, `virsh migrate` took each to the host that had the disk. It was served there, and overwrote its successor's write.

## Cause

The hook compared the path's text with `socket_dir`, and in QEMU's arguments it looked only for words that end in `.nbd`. `tandem doctor` used the same code.

## Fix

`libvirt/sockets.rs` compares folders by device and inode, and follows a link to the socket itself. Every absolute path in QEMU's arguments is tried.

| considered | why not |
| --- | --- |
| `fs::canonicalize` on both paths | It fails on a path that does not exist. The socket is missing until the hook has attached the disk, and at an autostart the folder may be missing too. It also misses a bind mount. |
| Refuse any other path whose file name is a disk's | Another server may have a socket of that name, and a guest without Tandem's disks would need etcd to start. |

## Test

`a_disk_is_found_through_links_whether_or_not_the_daemon_has_started` in `crates/tandem/src/libvirt/sockets.rs`, and
`a_socket_is_found_in_each_of_qemus_spellings` in `domain.rs` beside it.

## Cost

A few `stat` calls for each path in a definition.
