"""A LIO target with a shell, a drive that stalls one write, and a checking load."""

import contextlib
import errno
import glob
import mmap
import os
import random
import re
import select
import shutil
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import nbd
from arrays import Valve, dying, loopback, sparse
from cluster import Cluster
from common import FaultyFile, K, M, attach, connect, wait, write
from nbd import Connection

nbd.COMMANDS["trim"] = 4
TARGET = "iqn.2026-01.example:lio"
CORE, GROUPS = "/sys/kernel/config/target/core", f"/sys/kernel/config/target/iscsi/{TARGET}"
INITIATOR = f"iqn.2026-01.invalid.tandem:{socket.gethostname().lower()}"
with contextlib.suppress(OSError, TypeError):
    INITIATOR = re.search(
        r"^InitiatorName=(.*)", Path("/etc/iscsi/initiatorname.iscsi").read_text(), re.M
    )[1]

NAMES = [INITIATOR, INITIATOR + ".second"]

INIT = """#!/bin/busybox sh
/bin/busybox --install -s /bin
mkdir -p /dev /proc /sys /mnt /var/target/pr /var/target/alua
mount -t devtmpfs none /dev; mount -t proc none /proc; mount -t sysfs none /sys
for module in virtio_pci virtio_net virtio_blk target_core_iblock target_core_file iscsi_target_mod; do modprobe $module; done
mount -t configfs none /sys/kernel/config
ip address add 10.0.2.15/24 dev eth0; ip link set eth0 up
stty -echo
echo "the guest is ready"
while :; do PS1= sh; done
"""


class Lio:
    """Linux's LIO in an emulated guest that has a shell. Each file is a LUN, from 1 on.

    `groups` has the portal group of each portal. With `names`, only those initiators are admitted.
    """

    def __init__(self, folder, files, groups=(1, 1), names=None, backstore="iblock", password=None):
        self.folder, self.files, self.groups, self.names = Path(folder), files, groups, names
        self.backstore, self.password, self.count = backstore, password, 0
        self.portals = [f"{loopback()}:{3261 + n}" for n in range(len(groups))]

    def uri(self, lun=1, portal=None):
        login = f"tandem%{self.password}@" if self.password else ""
        return f"iscsi://{login}{portal or self.portals[0]}/{TARGET}/{lun}"

    def __enter__(self):
        tools, root = Path(".tools").resolve(), self.folder / "root"
        (root / "bin").mkdir(parents=True)
        shutil.copy(tools / "guest/bin/busybox", root / "bin")
        (root / "init").write_text(INIT), (root / "init").chmod(0o755)
        modules = Path(glob.glob(f"{tools}/guest/lib/modules/*")[0])
        wanted = r"/(virtio_pci|virtio_net|virtio_blk|target_core_iblock|target_core_file|iscsi_target_mod|crc32c[-_a-z]*|md5)\.ko[.a-z]*:"
        lines = [
            it for it in (modules / "modules.dep").read_text().splitlines() if re.search(wanted, it)
        ]
        for name in {"modules.dep", *" ".join(lines).replace(":", " ").split()}:
            to = root / "lib/modules" / modules.name / name
            to.parent.mkdir(parents=True, exist_ok=True), shutil.copy(modules / name, to)
        subprocess.run(
            "find . | bin/busybox cpio -o -H newc >../initrd",
            shell=True,
            cwd=root,
            check=True,
            capture_output=True,
        )
        drives = [
            word
            for n, file in enumerate(self.files)
            for word in (
                "-drive",
                f"file={file},format=raw,if=none,id=d{n},discard=unmap,cache.no-flush=on,file.locking=off",
                "-device",
                f"virtio-blk-pci,drive=d{n}",
            )
        ]
        forwards = "".join(
            f",hostfwd=tcp:{portal}-:{3261 + n}" for n, portal in enumerate(self.portals)
        )
        self.console = self.folder / "console"
        with open(self.console, "w") as console:
            self.qemu = subprocess.Popen(
                dying(
                    tools / "bin/qemu-system-x86_64",
                    "-accel",
                    "tcg",
                    "-m",
                    512,
                    "-nodefaults",
                    "-display",
                    "none",
                    "-serial",
                    "stdio",
                    "-no-reboot",
                    "-kernel",
                    tools / "guest/vmlinuz",
                    "-initrd",
                    self.folder / "initrd",
                    "-append",
                    "console=ttyS0 loglevel=3 panic=-1 no_timer_check",
                    *drives,
                    "-netdev",
                    f"user,id=net,restrict=on{forwards}",
                    "-device",
                    "virtio-net-pci,netdev=net,romfile=",
                ),
                stdin=subprocess.PIPE,
                stdout=console,
                stderr=console,
            )
        assert wait(120, lambda: "the guest is ready" in self.console.read_text()), (
            self.console.read_text()
        )
        self._configure()
        return self

    def __exit__(self, *_):
        self.qemu.kill()
        with contextlib.suppress(
            subprocess.TimeoutExpired
        ):  # It cannot end while a write of its own is stalled.
            self.qemu.wait(3)

    def sh(self, line, seconds=60):
        """Runs a line in the target's shell, and returns its output."""
        self.count += 1
        start, end = len(self.console.read_text()), rf"done-{self.count}-(\d+)\."
        (
            self.qemu.stdin.write(f"{line}\necho done-{self.count}-$?.\n".encode()),
            self.qemu.stdin.flush(),
        )
        found = wait(seconds, lambda: re.search(end, self.console.read_text()[start:]))
        assert found and found[1] == "0", f"{line}: {self.console.read_text()[start:]}"
        return found.string[: found.start()].strip()

    def _configure(self):
        setting = {"iblock": "udev_path", "fileio": "fd_dev_name"}[self.backstore]
        devices = [f"{CORE}/{self.backstore}_0/disk{n}" for n in range(len(self.files))]
        for n, device in enumerate(devices):
            self.sh(
                f"mkdir -p {device} && cd {device} && echo {setting}=/dev/vd{chr(97 + n)} >control && echo 1 >enable && "
                f"echo abcd{n}123 >wwn/vpd_unit_serial && echo 1 >attrib/emulate_tpws && echo 1 >attrib/unmap_zeroes_data"
            )
        for group in sorted(set(self.groups)):
            self.sh(f"mkdir -p {GROUPS}/tpgt_{group} && cd {GROUPS}/tpgt_{group}")
            for n in (n for n, it in enumerate(self.groups) if it == group):
                self.sh(f"mkdir np/0.0.0.0:{3261 + n}")
            for n, device in enumerate(devices, 1):
                self.sh(f"mkdir lun/lun_{n} && ln -s {device} lun/lun_{n}/disk")
            for name in self.names or ():
                self.sh(
                    f"mkdir acls/{name} && for n in $(seq {len(devices)}); do mkdir acls/{name}/lun_$n && ln -s $PWD/lun/lun_$n acls/{name}/lun_$n/disk; done"
                )
            if not self.names:
                self.sh(
                    "echo 1 >attrib/generate_node_acls && echo 1 >attrib/cache_dynamic_acls && echo 0 >attrib/demo_mode_write_protect"
                )
            for auth in (
                [f"acls/{name}/auth" for name in self.names or ()] or ["auth"]
                if self.password
                else ()
            ):
                self.sh(f"printf tandem >{auth}/userid && printf {self.password} >{auth}/password")
            self.sh(f"echo {int(bool(self.password))} >attrib/authentication && echo 1 >enable")


class StallingFile(FaultyFile):
    """A drive in which one write stalls, while all else goes on. stall(b"ab") holds the next write whose data begins so."""

    def __init__(self, path):
        self.path, self.ctl = str(path), mmap.mmap(-1, 64)

    def stall(self, prefix):
        self.ctl[2], self.ctl[8 : 8 + len(prefix)] = len(prefix), prefix
        self.ctl[0] = 1

    def is_holding(self):
        return self.ctl[1] == 1

    def release(self):
        self.ctl[0] = 0
        assert wait(10, lambda: not self.is_holding())

    def serve(self, dev, back):
        held = None

        def handle(request):
            _, op, unique = struct.unpack_from("IIQ", request)
            error, out = 0, b""
            if op in (2, 36, 42):
                return
            if op in (15, 16):
                _, offset, size = struct.unpack_from("QQI", request, 40)
                out = (
                    os.pread(back, size, offset)
                    if op == 15
                    else struct.pack("II", os.pwrite(back, request[80:], offset), 0)
                )
            elif op == 26:
                out = struct.pack(
                    "IIIIHHIIHH32x",
                    7,
                    31,
                    0,
                    1 | 1 << 5 | 1 << 15 | 1 << 22,
                    1024,
                    1024,
                    M,
                    1,
                    256,
                    0,
                )
            elif op in (3, 4):
                size = os.fstat(back).st_size
                out = struct.pack("QII", 3600, 0, 0) + struct.pack(
                    "6Q10I", 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
                )
            elif op == 14:
                out = struct.pack("QII", 1, 1 | 1 << 6, 0)
            elif op == 17:
                out = bytes(80)
            elif op not in (18, 25):
                error = errno.ENOSYS
            with contextlib.suppress(OSError):
                os.write(dev, struct.pack("IiQ", 16 + len(out), -error, unique) + out)

        while True:
            if select.select([dev], [], [], 0.02)[0]:
                with contextlib.suppress(FileNotFoundError):
                    request = os.read(dev, M + 8192)
                    is_write = struct.unpack_from("II", request)[1] == 16
                    if (
                        is_write
                        and self.ctl[0]
                        and not held
                        and request[80:].startswith(self.ctl[8 : 8 + self.ctl[2]])
                    ):
                        held, self.ctl[1] = request, 1
                    else:
                        handle(request)
            if held and not self.ctl[0]:
                handle(held)
                held, self.ctl[1] = None, 0


class Load:
    """Writes, zeroes, trims and reads of many sizes. Each thread has its own stripes, and repeats a request until it succeeds."""

    STRIPE = 2 * M

    def __init__(self, uri, contents, lanes=3, pause=0.004):
        self.uri, self.model, self.lanes, self.pause = uri, bytearray(contents), lanes, pause
        self.wrong, self.errors, self.done, self.longest, self.on = [], 0, 0, 0.0, False

    def go(self):
        self.on = True
        self.threads = [
            threading.Thread(target=self._work, args=(n,), daemon=True) for n in range(self.lanes)
        ]
        for it in self.threads:
            it.start()

    def halt(self, seconds=90):
        self.on, end = False, time.time() + seconds
        for it in self.threads:
            it.join(max(0, end - time.time()))
        return not any(it.is_alive() for it in self.threads)

    def _work(self, lane):
        link = None
        while self.on:
            stripe = (
                random.randrange(lane, len(self.model) // self.STRIPE, self.lanes) * self.STRIPE
            )
            kind = random.choices(["write", "read", "trim", "zero"], [10, 8, 1, 1])[0]
            sizes = [512, 4 * K, 4 * K, 4 * K, 12800, 64 * K, 300 * K] + [M, 2 * M] * (
                kind in ("trim", "zero")
            )
            size = random.choice(sizes)
            at = stripe + random.randrange((self.STRIPE - size) // 512 + 1) * 512
            data = random.randbytes(16) * (size // 16) if kind == "write" else b""
            began = time.time()
            while True:
                try:
                    if not link or link.closed or link.uri != self.uri:
                        link and link.close()
                        uri = self.uri
                        link = Connection(uri)
                        link.uri = uri
                    error, got = self._request(link, kind, at, size, data)
                except OSError:
                    error, link = None, None
                if error == 0:
                    break
                self.errors += bool(error)
                link and link.close()
                time.sleep(0.1)
            if kind != "read":
                self.model[at : at + size] = data or bytes(size)
            elif got != self.model[at : at + size]:
                self.wrong.append((at, size))
            self.done, self.longest = self.done + 1, max(self.longest, time.time() - began)
            time.sleep(self.pause)
        link and link.close()

    def _request(self, link, *request):
        return link.request(*request)


@contextlib.contextmanager
def site():
    with Cluster(hosts=3, flash_size="64M", polling="never") as c:
        lun = sparse(c.dir / "lun", 96 * M)
        with StallingFile(lun) as drive, Lio(c.dir / "lio", [lun], groups=(1,), names=NAMES) as lio:
            valve = Valve(lio.portals[0])
            c.run(
                "disk",
                "add",
                "d",
                "--volume",
                lio.uri(1, valve.portal),
                "--size",
                "16M",
                timeout=90,
            )
            guest = connect(attach(c, "h1"))
            assert write(guest, 0, b"a") == 0
            c.run("disk", "drain", "d", timeout=60)
            yield c, lio, drive, valve, guest, lun


def set_depth(lio, depth, names=NAMES, in_background=False):
    for name in names:
        line = f"echo {depth} >{GROUPS}/tpgt_1/acls/{name}/cmdsn_depth"
        lio.sh(f"({line} &)" if in_background else line)
