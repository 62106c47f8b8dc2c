"""Readings of this machine, its daemon and the bare network."""

import collections
import contextlib
import http.client
import os
import socket
import threading
import time
from pathlib import Path
from typing import Any

from cluster import CommandError
from diary import Diary
from fleet import ECHO_PORT, LINK_PORT
from meeting import Meeting, dial
from station import SYSTEM_TICKS, USER_TICKS, Station, stat

EVERY_SECONDS = 0.5
LINK_SECONDS = 2
TRACE_SECONDS = 8
# As the daemon counts a fair share: four fifths of the flash, of which half is for others' copies.
OWN_PART_OF_FLASH = 0.8 / 2
COUNTERS = ("hedges", "repaired_bytes", "write_throughs", "journal_bytes")


class Gauges(threading.Thread):
    def __init__(self, station: Station, diary: Diary) -> None:
        super().__init__(daemon=True)
        self.station, self.diary, self.ended = station, diary, threading.Event()
        self.array_ops = 0
        self.array_ops_by_epoch: dict[tuple[str, int], int] = {}

    def run(self) -> None:
        station = self.station
        is_host = station.me.role == "host"
        echo = is_host and dial(station.fleet.neighbour(station.me).address, ECHO_PORT, 10)
        while not self.ended.wait(EVERY_SECONDS):
            reading = self.read_machine()
            if echo:
                with contextlib.suppress(OSError):
                    reading["round_trip_us"] = round_trip_us(echo)
            if station.pid("daemon"):
                with contextlib.suppress(CommandError, OSError, http.client.HTTPException):
                    reading |= self.read_daemon(station.report(2))
            self.diary.note("reading", **reading)

    def read_machine(self) -> dict[str, Any]:
        """Times are in clock ticks, and everything counts up."""
        own = {f"cpu{it}" for it in os.sched_getaffinity(0)}
        cores = [it for it in map(str.split, Path("/proc/stat").open()) if it[0] in own]
        ticks = [sum(int(it[n]) for it in cores) for n in range(1, 9)]
        rows = [it.replace(":", " ").split() for it in Path("/proc/net/dev").open()][2:]
        # A tunnel's packets pass two interfaces, so only the busier one counts.
        received, sent = (max(int(it[n]) for it in rows if it[0] != "lo") for n in (1, 9))
        reading = {"idle": ticks[3] + ticks[4], "stolen": ticks[7], "ticks": sum(ticks)}
        for service in "daemon", "array", "etcd":
            with contextlib.suppress(OSError):
                if pid := self.station.pid(service):
                    fields = stat(pid)
                    reading["own_ticks"] = int(fields[USER_TICKS]) + int(fields[SYSTEM_TICKS])
        return reading | {"received": received, "sent": sent}

    def read_daemon(self, report: Any) -> dict[str, Any]:
        if not report["flash_bytes"]:
            return {}
        disks = {it["name"]: it["figures"] for it in report["disks"] if it["figures"]}
        fair_share = report["flash_bytes"] * OWN_PART_OF_FLASH / max(1, len(report["disks"]))
        for disk in report["disks"]:
            key, ops = (disk["name"], disk["epoch"]), (disk["figures"] or {}).get("array_write_ops")
            if ops is not None:
                self.array_ops += max(0, ops - self.array_ops_by_epoch.get(key, ops))
                self.array_ops_by_epoch[key] = ops

        def figures(name: str) -> list[float]:
            return [it[name] or 0 for it in disks.values()]

        return {
            "full": round(report["held_bytes"] / report["flash_bytes"], 4),
            "log_bytes": sum(figures("log_bytes")),
            "underprotected": sum(figures("underprotected_bytes")),
            "is_protected": is_protected(report),
            "oldest": round(max(figures("dirty_age_seconds"), default=0)),
            "array_ops": self.array_ops,
            "heavy": [name for name, it in disks.items() if (it["log_bytes"] or 0) > fair_share],
            "states": collections.Counter(it["state"] for it in report["disks"]),
            "slow": collections.Counter(
                it["slow"][0]["cause"] for it in report["disks"] if it["slow"]
            ),
            **{name: report["counters"][name] for name in COUNTERS},
        }


def is_protected(report: Any) -> bool:
    """A disk whose figure is not known is not."""
    return all((it["figures"] or {}).get("underprotected_bytes") == 0 for it in report["disks"])


def round_trip_us(echo: socket.socket) -> int:
    began, stamp = time.monotonic(), os.urandom(8)
    echo.sendall(stamp.ljust(4096))
    while echo.recv(8, socket.MSG_WAITALL) not in (stamp, b""):
        pass  # That answered a message which had been given up.
    return round((time.monotonic() - began) * 1e6)


def trace(station: Station, diary: Diary) -> None:
    """Runs beside the first seconds of an act. A host that dies meanwhile has no trace."""
    act, path = diary.act, f"/v1/trace?milliseconds={TRACE_SECONDS * 1000}"
    with contextlib.suppress(CommandError, OSError, http.client.HTTPException):
        if small := station.ask(station.me, "POST", path, TRACE_SECONDS + 10)["small"]:
            diary.note("trace", act=act, all=small["all"], slowest=small["slowest_percent"])


def measure_link(station: Station, diary: Diary, meeting: Meeting) -> None:
    """Every host sends to its neighbour at once, over plain TCP. Repair cannot beat that."""

    def send() -> None:
        with dial(station.fleet.neighbour(station.me).address, LINK_PORT, 10) as link:
            block, end = bytes(1 << 18), time.monotonic() + LINK_SECONDS
            while time.monotonic() < end:
                link.sendall(block)

    meeting.meet()
    if station.me.role != "host":
        return
    with diary.attempt("link", False), socket.create_server(("", LINK_PORT)) as listener:
        listener.settimeout(20)
        threading.Thread(target=send, daemon=True).start()
        with listener.accept()[0] as link:
            link.settimeout(20)
            began, buffer = time.monotonic(), bytearray(1 << 18)
            received = sum(iter(lambda: link.recv_into(buffer), 0))
            diary.note("link", bytes_per_second=received / (time.monotonic() - began))
