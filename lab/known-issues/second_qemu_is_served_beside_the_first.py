"""Two real guests are given one disk that is not `--shared`. Both are served, and each mounts its
ext4 and syncs a file. Afterwards one of those files is gone. It shows in two set-ups: each QEMU is
handed its connected vhost-user socket by the root process that starts it (which front-ends.md
allows), or each QEMU reaches NBD through a proxy, here socat.

Breaks: V6, and promises.md, "One QEMU at a time has a disk, unless that is set `--shared`". The
same page admits it as a limit, but known-issues.md lacks it (INS12).

Cause: the daemon tells a guest from a tool only by the command line of the process that called
connect() (crates/frontend/src/frontends/recogniser.rs), and tools are always served.

Remedy: count every vhost-user client as a guest, as is done for one that /proc does not show, or
look at the sender of its messages. Over NBD, let only one process write at a time, unless told
otherwise.
"""
# needs: seconds=500 cores=2 gib=2

import contextlib
import os
import subprocess

import shell_guest
from cluster import Cluster
from common import finish, say, wait
from shell_guest import QEMU, Guest, vhost

LAUNCHER = """#!/usr/bin/env python3
import os, socket, subprocess, sys
s = socket.socket(socket.AF_UNIX); s.connect(os.environ["DISK_SOCKET"]); os.dup2(s.fileno(), 50)
sys.exit(subprocess.run(["setpriv", "--pdeathsig", "KILL", os.environ["EMULATOR"], *open("arguments").read().split("\\0")], pass_fds=[50]).returncode)
"""


def nbd(path):
    return f"-drive id=disk,if=none,format=raw,file=nbd+unix:///d?socket={path} -device virtio-blk-pci,drive=disk,write-cache=off"


def boot(c, how, name, addresses):
    shell_guest.QEMU, devices = QEMU, vhost(addresses["vhost_user"])
    if how == "handed its socket":
        (c.dir / "manager").write_text(LAUNCHER)
        shell_guest.QEMU = start = c.dir / "start"
        start.write_text(
            f'#!/bin/bash\nprintf "%s\\0" "$@" | head -c -1 >arguments; exec python3 {c.dir}/manager\n'
        )
        start.chmod(0o755)
        os.environ.update(DISK_SOCKET=addresses["vhost_user"], EMULATOR=QEMU)
        devices = (
            "-chardev socket,id=disk,fd=50 -device vhost-user-blk-pci,chardev=disk,num-queues=2"
        )
    if how == "behind a proxy":
        proxy = c.dir / f"{name}.proxy"
        devices = nbd(proxy)
        subprocess.Popen(
            [
                "setpriv",
                "--pdeathsig",
                "KILL",
                "socat",
                f"UNIX-LISTEN:{proxy},fork",
                "UNIX-CONNECT:" + addresses["nbd"].split("socket=")[1],
            ]
        )
        assert wait(10, proxy.exists)
    with contextlib.suppress(AssertionError, OSError, ValueError):
        guest = Guest(c, name, devices)
        if (
            wait(
                200,
                lambda: guest.p.poll() is not None or "job control turned off" in guest.console(),
            )
            and guest.p.poll() is None
        ):
            return guest


def lost_files(how):
    with Cluster(hosts=2, flash_size="128M") as c:
        c.run("disk", "create", "d", "--size", "32M")
        addresses = c.run("disk", "attach", "d", "--host", "h1")
        with boot(c, how, "first", addresses) as first:
            assert (
                first.sh("mkfs.ext4 -q /dev/vda && mount /dev/vda /mnt && sync && echo done", 60)
                == "done"
            )
            if not (second := boot(c, how, "second", addresses)):
                return say(how, "- the second QEMU is refused")
            with second:
                if (
                    second.sh("mount /dev/vda /mnt && ls /mnt >/dev/null && echo done", 60)
                    != "done"
                ):
                    return
                synced = [
                    name
                    for name, it in (("first", first), ("second", second))
                    if it.sh(f"echo data >/mnt/{name} && sync && echo done", 60) == "done"
                ]
                for it in first, second:
                    it.sh("umount /mnt", 60)
        c.run("disk", "detach", "d", "--force")
        found = subprocess.run(
            ["debugfs", "-c", "-R", "ls", c.raw("d")], capture_output=True, text=True
        )
        listing = found.stdout
        assert "lost+found" in listing, found
        say(how, "- synced:", synced, "on the disk:", listing.split())
        return [name for name in synced if name not in listing]


assert not lost_files("connecting by itself")
shown = [how for how in ("handed its socket", "behind a proxy") if lost_files(how)]
finish(
    shown,
    f"two QEMUs wrote to one disk that is not shared, and a synced file is gone, with each QEMU {' or '.join(shown)}",
)
