"""Stand-ins for real hardware: a drive that fails and loses power, and clusters whose array is an iSCSI target or Ceph."""
import contextlib
import errno
import heapq
import json
import mmap
import os
import random
import select
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.append(str(Path(__file__).resolve().parent.parent / "python"))
from arrays import Ceph  # noqa: E402
from common import Cluster, CommandError, Connection, FaultyFile  # noqa: E402, F401


class Drive(FaultyFile):
    """A FUSE file with a volatile cache. When it is `off`, each 4 KiB that was written since the last sync keeps any of its versions.

    While it is `ok` it may still have a flaw, at some `places`, which are ranges of bytes:
      unreadable   reads of them fail, after `seconds`
      unwritable   writes to them fail, and what else they cover is written
      dead         both
      lossy        writes to them succeed. The next sync, whoever asks for it, fails and takes them back, as in Linux's page cache
      full         writes to them fail for want of space
      slow         each read and write of them takes `seconds`
      unsyncable   one sync in five fails, as does a rare write that syncs itself, and loses some of what had not been synced
      lagging      a sync of LAGGING_BLOCKS or more waits until the flaw or the power is gone
    """
    MODES = ["ok", "eio", "hang", "off"]
    LAGGING_BLOCKS = 16  # enough that a power cut is all but sure to lose one

    def __init__(self, path, is_thin=False):
        super().__init__(path)
        self.is_thin = is_thin
        self._flaw, self._met = mmap.mmap(-1, 1024), memoryview(mmap.mmap(-1, 8)).cast("Q")
        self.set_flaw(None)

    def set_flaw(self, kind, places=(), seconds=0):
        self._flaw[:] = json.dumps([kind, places, seconds]).encode().ljust(1024)

    def flaws_met(self):
        return self._met[0]

    def blocks_lost(self):
        return struct.unpack("Q", self.ctl[8:16])[0]

    def mode(self):
        return self.MODES[self.ctl[0]]

    def set(self, mode):
        self.ctl[0] = self.MODES.index(mode)

    def serve(self, dev, back):
        FORGET, GETATTR, SETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT, INTERRUPT, BATCH_FORGET = 2, 3, 4, 14, 15, 16, 17, 18, 20, 25, 26, 36, 42
        FALLOCATE, PUNCH_HOLE, ZERO_RANGE = 43, 2, 16
        size, waiting, unsynced, rng = os.fstat(back).st_size, [], {}, random.Random()  # unsynced: a block's offset -> what it has had
        attributes = struct.pack("QII6Q10I", 3600, 0, 0, 1, size, size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
        fixed = {INIT: struct.pack("IIIIHHIIHH32x", 7, 31, 0, 1 | 1 << 5 | 1 << 15 | 1 << 22, 1024, 1024, 1 << 20, 1, 256, 0), GETATTR: attributes,
                 SETATTR: attributes, OPEN: struct.pack("QII", 1, 1 | 1 << 6, 0), STATFS: bytes(80), RELEASE: b"", FLUSH: b""}

        def reply(request, body=b"", error=0):
            with contextlib.suppress(OSError):
                os.write(dev, struct.pack("Ii", 16 + len(body), -error) + request[8:16] + body)

        def carry_out(op, request):
            offset, length = struct.unpack_from("QI", request + bytes(8) if op == FSYNC else request, 48)
            if op == WRITE:
                syncs_itself = struct.unpack_from("I", request, 72)[0] & os.O_DSYNC
                for block in range(offset // 4096 * 4096, offset + length, 4096):
                    unsynced.pop(block, None) if syncs_itself else unsynced.setdefault(block, []).append(os.pread(back, 4096, block))
                return reply(request, struct.pack("II", os.pwrite(back, request[80:], offset), 0))
            if op == FALLOCATE and struct.unpack_from("I", request, 64)[0] & (PUNCH_HOLE | ZERO_RANGE):
                for block in range(offset // 4096 * 4096, offset + length, 4096):
                    if (had := os.pread(back, 4096, block)) != bytes(4096):
                        unsynced.setdefault(block, []).append(had)
                        os.pwrite(back, bytes(min(block + 4096, offset + length) - max(block, offset)), max(block, offset))
            if op == FSYNC:
                unsynced.clear()
            reply(request, os.pread(back, length, offset) if op == READ else b"")

        late, doomed, flaw = [], {}, [None, (), 0]  # late: (when, request, error). doomed: a lossy place's offset -> what it has on the medium

        def fail(request, error=errno.EIO, seconds=0):
            self._met[0] += 1
            heapq.heappush(late, (time.time() + seconds, request, error))

        def current_flaw():
            with contextlib.suppress(ValueError):  # It is being changed.
                flaw[:] = json.loads(self._flaw[:])
            return flaw

        def meet_flaw(op, request):
            """Returns whether the flaw has taken the request."""
            kind, places, seconds = current_flaw()
            offset, length = struct.unpack_from("QI", request + bytes(8), 48)
            syncs = op == FSYNC or op == WRITE and struct.unpack_from("I", request, 72)[0] & os.O_DSYNC
            met = [(max(start, offset), min(end, offset + length)) for start, end in places if op != FSYNC and start < offset + length and offset < end]
            if met and (kind == "slow" or op == READ and kind in ("unreadable", "dead")):
                return fail(request, errno.EIO * (kind != "slow"), seconds) or True
            if met and op == WRITE and kind == "full":
                return fail(request, errno.ENOSPC) or True
            if met and op != READ and kind in ("unwritable", "dead"):
                if op == WRITE:
                    os.pwrite(back, request[80:80 + min(met)[0] - offset], offset)
                return fail(request) or True
            for start, end in places if met and op != READ and kind == "lossy" else ():
                if start < offset + length and offset < end:
                    doomed.setdefault(start, os.pread(back, end - start, start))
            if syncs and doomed:
                while doomed:
                    start, had = doomed.popitem()
                    os.pwrite(back, had, start)
                return fail(request) or True
            if syncs and kind == "unsyncable" and rng.random() < (0.2 if op == FSYNC else 0.005):
                lose_unsynced()
                return fail(request) or True

        def lose_unsynced():
            while unsynced:
                block, versions = unsynced.popitem()
                if rng.random() < 0.6:
                    os.pwrite(back, rng.choice(versions), block)
                    self.ctl[8:16] = struct.pack("Q", self.blocks_lost() + 1)

        while True:
            while late and (late[0][0] <= time.time() or self.ctl[0]):
                _, request, error = heapq.heappop(late)
                reply(request, error=error or errno.EIO) if error or self.ctl[0] else carry_out(struct.unpack_from("I", request, 4)[0], request)
            if select.select([dev], [], [], 0 if waiting and not self.ctl[0] else 0.01)[0]:
                with contextlib.suppress(FileNotFoundError):
                    request = os.read(dev, (1 << 20) + 8192)
                    op = struct.unpack_from("I", request, 4)[0]
                    if op in (READ, WRITE, FSYNC) or op == FALLOCATE and self.is_thin:
                        waiting.append((op, request))
                    elif op not in (FORGET, INTERRUPT, BATCH_FORGET):
                        reply(request, fixed.get(op, b""), errno.ENOSYS * (op not in fixed))
            mode = self.mode()
            if mode == "off":
                lose_unsynced()
            if waiting and mode != "hang":
                op, request = waiting.pop(0)
                if op == FSYNC and mode == "ok":  # It takes a while, so that most power cuts find one under way.
                    time.sleep(0.001)
                    lags = current_flaw()[0] == "lagging" and len(unsynced) >= self.LAGGING_BLOCKS
                    self._met[0] += lags
                    if self.ctl[0] or lags:
                        waiting.append((op, request))
                        continue
                if mode != "ok":
                    reply(request, error=errno.EIO)
                elif not meet_flaw(op, request):
                    carry_out(op, request)


class RealArrayCluster(Cluster):
    """Its process `array` is a `server` that the audit starts, in the test array's namespace."""
    server = None

    def alive(self, name, wait=0):
        if name != "array" or not self.server:
            return super().alive(name, wait)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.server.wait(wait)
        return self.server.returncode is None

    def _signal(self, name, number):
        self.server.send_signal(number) if name == "array" and self.server else super()._signal(name, number)


class SanCluster(RealArrayCluster):
    """Its process `array` is a tgtd, which forgets its reservations when it restarts.

    tgt cannot abort a fenced owner's writes (X9). With one thread for each LUN it keeps them in order, so none can land late.
    With more `threads`, one command can take another's error.
    """
    TARGET, LUNS, LUN_BYTES, threads = "iqn.2026-01.example:audit", 3, 4400 << 20, 1

    def volume(self, number, _):
        """The flags of `disk add`."""
        return ["--volume", f"iscsi://{self.processes['array']['address']}:3260/{self.TARGET}/{number}", "--allow-preempt-without-abort"]

    def __enter__(self):
        super().__enter__()
        try:
            for number in range(1, self.LUNS + 1):
                with open(self.raw(f"d{number}"), "wb") as file:
                    file.truncate(self.LUN_BYTES)
            self.start("array")
        except BaseException:
            self.__exit__()
            raise
        return self

    def start(self, name, timeout=30):
        if name != "array":
            return super().start(name, timeout)
        env, end = os.environ | {"TGT_IPC_SOCKET": str(self.dir / "tgt")}, time.time() + timeout
        with open(self.processes[name]["log"], "a") as log:
            self.server = subprocess.Popen(["nsenter", f"--net=/run/netns/{self.processes[name]['netns']}", "tgtd", "-f", "-t", str(self.threads)], env=env, stdout=log, stderr=log)
        lines = [f"--mode target --op new --targetname {self.TARGET}"]
        for number in range(1, self.LUNS + 1):
            lines += [f"--mode logicalunit --op new --lun {number} --backing-store {self.raw(f'd{number}')}",
                      f"--mode logicalunit --op update --lun {number} --params thin_provisioning={number % 2}"]
        for line in [*lines, "--mode target --op bind --initiator-address ALL"]:
            while subprocess.run(["tgtadm", "--lld", "iscsi", "--tid", "1", *line.split()], env=env, capture_output=True).returncode:
                if time.time() > end:
                    raise RuntimeError(f"tgtadm {line} fails")
                time.sleep(0.05)


class CephCluster(RealArrayCluster):
    """Its process `array` is Ceph's only OSD. The monitor shares its network, and is never stopped."""
    ceph = None

    def __enter__(self):
        super().__enter__()
        try:
            self.ceph = Ceph(beside=self).__enter__()
            self.server = self.ceph.daemons["osd.0"]
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        try:
            super().__exit__()
        finally:
            self.ceph and self.ceph.__exit__()

    def volume(self, number, mib):
        """The flags of `disk add`."""
        return ["--volume", self.ceph.image(f"d{number}", f"{mib}M")]

    def added(self, disk, mib):
        """The image grows behind its disk's back, and gets garbage there, which a resize must not show."""
        end, extra = mib << 20, 4 << 20
        (diff := self.dir / "diff").write_bytes(b"rbd diff v1\n" + struct.pack("<cQcQQ", b"s", end + extra, b"w", end, extra) + os.urandom(extra) + b"e")
        self.ceph.run(f"rbd import-diff --no-progress {diff} {disk}")

    def raw(self, disk):
        """A copy of the image, as it is now."""
        (file := self.dir / f"{disk}.export").unlink(missing_ok=True)
        self.ceph.run(f"rbd export --no-progress {disk} {file}")
        return file

    def start(self, name, timeout=30):
        if name != "array":
            return super().start(name, timeout)
        # It would die with the thread that started it, so that one stays.
        started = threading.Event()
        threading.Thread(target=lambda: (self.ceph._daemon("osd", 0), started.set(), threading.Event().wait()), daemon=True).start()
        started.wait()
        self.server = self.ceph.daemons["osd.0"]
