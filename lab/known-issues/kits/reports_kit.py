"""A disk whose every byte is known, and steps that run `tandem backup` and check what it made."""

import contextlib
import json
import os
import random
import signal
import struct
import subprocess
import tempfile
import time
from pathlib import Path

from common import K, M, attach
from nbd import Connection


def begin(c, *args, before=(), binary=None):
    """Starts a command. `before` wraps it."""
    out = tempfile.TemporaryFile("w+")
    p = subprocess.Popen(
        [*map(str, before), binary or c.binary, *map(str, args)],
        env={**os.environ, "TANDEM_CONFIG": str(c.dir / "tandem.toml")},
        stdin=subprocess.DEVNULL,
        stdout=out,
        stderr=out,
        start_new_session=True,
    )
    p.out = out
    return p


def end(p, seconds=120):
    """(exit status, all output). The status is None if it had to be killed."""
    try:
        code = p.wait(seconds)
    except subprocess.TimeoutExpired:
        os.killpg(p.pid, signal.SIGKILL)
        p.wait()
        code = None
    p.out.seek(0)
    text = p.out.read().strip()
    p.out.close()
    return code, text


def cli(c, *args, seconds=90, **more):
    return end(begin(c, *args, "--timeout", f"{seconds}s", **more), seconds + 20)


def short(text, most=300):
    return " ".join(text.split())[-most:]


def sh(*argv):
    p = subprocess.run(list(map(str, argv)), capture_output=True, text=True)
    assert p.returncode == 0, (argv, p.stdout, p.stderr)
    return p.stdout


def backup(c, folder, *what, **more):
    """The report of a run that must succeed."""
    code, text = cli(c, "backup", *what, "--to", folder, "--json", **more)
    assert code == 0, text
    return json.loads(text)["disks"]


def restored(image):
    raw = f"/dev/shm/restored-{os.getpid()}.raw"
    sh("qemu-img", "convert", "-f", "qcow2", "-O", "raw", image, raw)
    try:
        return Path(raw).read_bytes()
    finally:
        os.unlink(raw)


def difference(found, wanted):
    """None, or where they first differ."""
    if found == wanted:
        return None
    if len(found) != len(wanted):
        return f"it has {len(found)} bytes, not {len(wanted)}"
    bad = [
        at
        for at in range(0, len(found), 4 * K)
        if found[at : at + 4 * K] != wanted[at : at + 4 * K]
    ]
    return f"{len(bad)} blocks differ, the first at {bad[0]}"


class Disk:
    """One client that, like QEMU, reconnects and repeats what was not answered. `bytes` is what the disk must hold."""

    def __init__(self, c, name, size, *settings, host="h1", seed=None):
        c.run("disk", "create", name, "--size", size, timeout=60)
        if settings:
            c.run("disk", "set", name, *settings)
        self.c, self.name, self.bytes, self.rng, self.link, self.longest = (
            c,
            name,
            bytearray(size),
            random.Random(seed),
            None,
            0,
        )
        self.attach(host)

    def attach(self, host, *flags):
        self.host = host
        self.move(attach(self.c, host, *flags, disk=self.name, timeout=90))

    def move(self, uri):
        self.uri = uri
        self.hang_up()

    def hang_up(self):
        if self.link:
            self.link.close()

    def ask(self, kind, at, length, data=b""):
        began = time.time()
        while True:
            if not self.link or self.link.closed:
                try:
                    self.link = Connection(self.uri)
                except (OSError, struct.error):
                    time.sleep(0.05)
                    continue
            error, answer = self.link.request(kind, at, length, data)
            assert not error, f"a {kind} of {self.name} got the error {error}"
            if error == 0:
                self.longest = max(self.longest, time.time() - began)
                return answer

    def write(self, at, length):
        for start in range(at, at + length, M):
            data = self.rng.randbytes(min(M, at + length - start))
            self.ask("write", start, len(data), data)
            self.bytes[start : start + len(data)] = data

    def clear(self, at, length, kind="trim"):
        self.ask(kind, at, length)
        self.bytes[at : at + length] = bytes(length)

    def scribble(self, count=30):
        for _ in range(count):
            length = 512 * self.rng.choice([1, 8, 8, 8, 24, 300])
            at = 512 * self.rng.randrange((len(self.bytes) - length) // 512 + 1)
            if (dice := self.rng.random()) < 0.8:
                self.write(at, length)
            else:
                self.clear(at, length, "trim" if dice < 0.9 else "zero")

    def resize(self, size):
        self.c.run("disk", "resize", self.name, "--size", size, timeout=90)
        self.bytes += bytes(size - len(self.bytes))
        self.hang_up()

    def migrate(self, host):
        uri = self.c.run("disk", "migrate", self.name, "--to", host, timeout=90)["nbd"]
        self.hang_up()
        self.c.run("disk", "migrate", self.name, "--finish", timeout=90)
        self.host = host
        self.move(uri)

    def wrong(self):
        size = len(self.bytes)
        return difference(
            b"".join(self.ask("read", at, min(4 * M, size - at)) for at in range(0, size, 4 * M)),
            self.bytes,
        )

    def wrong_in(self, report):
        return difference(restored(report[self.name]["image"]), self.bytes)

    def wrong_on_volume(self):
        self.c.run("disk", "drain", self.name, timeout=120)
        with open(self.c.raw(self.name), "rb") as f:
            return difference(f.read(len(self.bytes)), self.bytes)


@contextlib.contextmanager
def flood(uri, *options):
    """fio writes 4 KiB at random, as fast as it may."""
    p = subprocess.Popen(
        [
            "fio",
            "--name=flood",
            "--thread",
            "--ioengine=nbd",
            f"--uri={uri}",
            "--rw=randwrite",
            "--bs=4k",
            "--iodepth=16",
            "--norandommap",
            "--time_based",
            "--runtime=3600",
            *options,
        ],
        stdout=subprocess.DEVNULL,
    )
    try:
        yield p
        assert p.poll() is None, "fio has ended"
    finally:
        p.kill()
        p.wait()
