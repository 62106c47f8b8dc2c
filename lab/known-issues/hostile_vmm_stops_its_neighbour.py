"""A host has `guest_memory_in_files`. A VMM shares a file on ext4 whose drive then hangs, and asks
for a write from a page that is not in memory. Another disk's reads then wait too. The control is the
same write while the drive works.

Cause: the thread that serves both disks waits in a page fault, and nothing tells the daemon
beforehand that a file will hang. See journal/bugs/unread-replies-stop-all-guests.md.

Remedy: copy such memory only on a thread that the guest has to itself.
"""
# needs: cores=1 gib=1

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from arrays import sparse
from cluster import Cluster
from common import FaultyFile, K, M, finish, read, within, write
from etcd_tools import new_disk
from vmm import Vmm


@contextlib.contextmanager
def file_system(folder: Path) -> Iterator[FaultyFile]:
    """Mounts ext4 on `folder`, and yields the file that is its drive."""
    image = sparse(folder.with_suffix(".ext4"), 128 * M)
    subprocess.run(["mkfs.ext4", "-q", image], check=True)
    folder.mkdir()
    with FaultyFile(image) as drive:
        subprocess.run(["mount", "-o", "loop", image, folder], check=True)
        try:
            yield drive
        finally:
            drive.set("ok")
            subprocess.run(["umount", "--lazy", folder], check=True)


with Cluster(hosts=2, flash_size="64M", polling="never", set="shards=1") as c:
    config = c.dir / "tandem.toml"
    section = "[hosts.h1]\n"
    config.write_text(
        config.read_text().replace(section, section + "guest_memory_in_files = true\n")
    )
    c.kill("h1")
    c.start("h1")
    neighbour = new_disk(c, "neighbour", "h1")
    assert write(neighbour, 0, b"A") == 0
    c.run("disk", "create", "hostile", "--size", "16M")
    address = c.run("disk", "attach", "hostile", "--host", "h1")["vhost_user"]

    with file_system(c.dir / "memory") as drive, open(c.dir / "memory/ram", "w+b") as ram:
        ram.write(bytes(64 * M))
        ram.flush()
        os.fsync(ram.fileno())
        os.posix_fadvise(ram.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        vmm = Vmm(address, os.dup(ram.fileno()))
        assert vmm.request("write", 0, 4 * K, at=24 * M) == 0
        assert within(10, read, neighbour, 0) == (0, b"A" * 4 * K), "the control failed"

        drive.set("hang")
        assert vmm.request("write", 0, 4 * K, at=56 * M, timeout=1) is None, "the page was cached"
        is_stopped = within(5, read, neighbour, 0) is None
        drive.set("ok")
        assert within(30, read, neighbour, 0) == (0, b"A" * 4 * K)
        vmm.close()
finish(is_stopped, "one VMM's memory held up the reads of another disk")
