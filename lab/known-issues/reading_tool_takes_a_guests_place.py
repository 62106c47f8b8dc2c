"""qemu-storage-daemon opens a disk only to read, and no guest can start beside it. In the control
the reader is `qemu-nbd --read-only`.

Cause: it asks for block status as a guest's QEMU does, and NBD does not show that a client means
only to read. See journal/bugs/second-qemu-behind-another-process.md.

Remedy: none is known. Start the guest first, or use qemu-nbd.
"""
# needs: cores=1 gib=1

import subprocess

from cluster import Cluster
from common import attach, finish, wait
from nbd_guests import nbd_node, qemu_can_open, socket_of


def shuts_out(c, path, line):
    """`line` ends in the option for a file that its program writes once the disk is open."""
    argv = line.split()
    ready = c.dir / f"{argv[0]}.pid"
    with subprocess.Popen([*argv, ready]) as reader:
        try:
            assert wait(20, ready.exists) and reader.poll() is None
            return not qemu_can_open(c, f"beside-{argv[0]}", path)
        finally:
            reader.terminate()


with Cluster(hosts=2, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "16M")
    path = socket_of(uri := attach(c, "h1"))
    control = f"qemu-nbd --read-only -f raw -k {c.dir}/backup {uri} --pid-file"
    assert not shuts_out(c, path, control), "the control failed"
    case = f"qemu-storage-daemon --blockdev {nbd_node(path)},read-only=on --pidfile"
    is_shut_out = shuts_out(c, path, case)
    assert qemu_can_open(c, "alone", path)
finish(is_shut_out, "a tool that only reads kept a guest from its disk")
