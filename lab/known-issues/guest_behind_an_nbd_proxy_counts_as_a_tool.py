"""A second guest reaches a disk through a proxy that speaks NBD itself. Both guests' writes are
acknowledged, although the disk is not `--shared`. In the control that QEMU connects directly, and
is refused.

Cause: the daemon knows a guest by its process, or by what QEMU's client asks for. Such a proxy
shows neither. See journal/bugs/second-qemu-behind-another-process.md.

Remedy: none is known, short of refusing tools' writes while a guest has the disk.
"""
# needs: cores=1 gib=1

import socket
import struct
import threading

from cluster import Cluster
from common import attach, connect, finish
from nbd_guests import qemu_can_open, socket_of
from shell_guest import Guest


def proxy(listener, disk):
    """Serves one client with the old style of handshake, and passes its requests on."""
    with listener.accept()[0] as link, link.makefile("rb") as inward:
        link.sendall(b"NBDMAGIC" + struct.pack(">QQI124x", 0x420281861253, disk.size, 1))
        while header := inward.read(28):
            _, _, command, cookie, offset, length = struct.unpack(">IHHQQI", header)
            error, data = disk.request(
                ["read", "write"][command], offset, length, inward.read(length * command)
            )
            link.sendall(struct.pack(">IIQ", 0x67446698, error, cookie) + data)


def drive(uri):
    return f"-drive id=disk,if=none,format=raw,file={uri} -device virtio-blk-pci,drive=disk"


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "16M")
    uri = attach(c, "h1")
    with Guest(c, "first", drive(uri)) as first:
        first.booted()
        assert first.disk_works()
        assert not qemu_can_open(c, "direct", socket_of(uri)), "the control failed"
        listener = socket.create_server(str(c.dir / "proxy"), family=socket.AF_UNIX)
        threading.Thread(target=proxy, args=(listener, connect(uri)), daemon=True).start()
        with Guest(c, "second", drive(f"nbd+unix:///?socket={c.dir}/proxy")) as second:
            second.booted()
            do_both_write = second.disk_works() and first.disk_works()
finish(do_both_write, "two guests write to a disk that is not shared")
