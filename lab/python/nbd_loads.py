"""NBD clients that keep disks busy from threads of their own."""

import random
import struct
import threading
import time

from common import K, connect
from nbd import Connection


class CheckingClient:
    """Each thread has blocks of its own.

    A read must give the last acknowledged write, or one that was sent later and never answered.
    """

    def __init__(
        self, uri: str, blocks: int = 4096, threads: int = 2, pause: float = 0.002, stride: int = 1
    ) -> None:
        self.uri, self.pause, self.stride, self.salt = uri, pause, stride, random.getrandbits(60)
        self.may = [{0} for _ in range(blocks)]
        self.wrong: list[object] = []
        self.errors: list[int] = []
        self.done, self.longest, self.lanes = 0, 0.0, threads
        self.go()

    def contents(self, block: int, version: int) -> bytes:
        return struct.pack("QII", self.salt, block, version) * 256 if version else bytes(4 * K)

    def go(self, uri: str | None = None) -> None:
        self.uri, self.on = uri or self.uri, True
        self.threads = [
            threading.Thread(target=self.work, args=(n,), daemon=True) for n in range(self.lanes)
        ]
        for it in self.threads:
            it.start()

    def halt(self, seconds: float = 60) -> None:
        self.on = False
        for it in self.threads:
            it.join(seconds)
        assert not any(it.is_alive() for it in self.threads), "a request is still unanswered"

    def judge(self, block: int, data: bytes) -> None:
        if not any(data == self.contents(block, v) for v in self.may[block]):
            self.wrong.append((block, set(self.may[block]), struct.unpack_from("QII", data)[1:]))

    def work(self, lane: int) -> None:
        link = None
        while self.on:
            if not link or link.closed:
                try:
                    link = Connection(self.uri)
                except OSError:
                    time.sleep(0.1)
                    continue
            block, began = random.randrange(lane, len(self.may), self.lanes), time.time()
            at = block * 4 * K * self.stride
            if (dice := random.random()) < 0.7:
                version = random.getrandbits(31) + 1 if dice < 0.67 else 0
                self.may[block].add(version)
                error = (
                    link.request("write", at, 4 * K, self.contents(block, version))[0]
                    if version
                    else link.request("zero", at, 4 * K)[0]
                )
                if error == 0:
                    self.may[block] = {version}
            else:
                error, data = link.request("read", at, 4 * K)
                if error == 0:
                    self.judge(block, data)
            if error:
                self.errors.append(error)
                time.sleep(0.1)
            self.done += error == 0
            self.longest = max(self.longest, time.time() - began)
            time.sleep(self.pause)
        if link:
            link.close()

    def verify(self, uri: str | None = None) -> bool:
        link = connect(uri or self.uri)

        def lane(n: int) -> None:
            for block in range(n, len(self.may), 16):
                error, data = link.request("read", block * 4 * K * self.stride, 4 * K)
                self.judge(block, data) if error == 0 else self.errors.append(error)

        threads = [threading.Thread(target=lane, args=(n,), daemon=True) for n in range(16)]
        for it in threads:
            it.start()
        end = time.time() + 90
        for it in threads:
            it.join(max(0, end - time.time()))
        assert not any(it.is_alive() for it in threads), "a read is still unanswered"
        link.close()
        return self.is_well()

    def is_well(self) -> bool:
        return not self.wrong and not self.errors
