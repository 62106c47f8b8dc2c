"""This machine's guests, which `tandem-lab bench-guests` plays, and where their disks are."""

import contextlib
import dataclasses
import itertools
import json
import subprocess
import threading
import time
from collections.abc import Mapping
from concurrent.futures import Future
from pathlib import Path
from typing import Any

from cluster import CommandError
from diary import Diary
from fleet import FORWARD_PORT, Disk, Machine
from station import URGENT, Station, each, insist

# Enough for the busier disks to take their share of the array, and so keep the others in debt.
LOAD_WHILE_AGEING = 0.2


def cast(path: Path, ledgers: Path, addresses: Mapping[Disk, str], age_rate: int = 0) -> Path:
    """Writes the file that tells `bench-guests` of its disks."""
    disks = []
    for disk, address in addresses.items():
        scatters = bool(age_rate and disk.aged_bytes)
        rate = (
            age_rate
            if scatters
            else disk.writes_per_second * (LOAD_WHILE_AGEING if age_rate else 1)
        )
        more = {"address": address, "scatters": scatters, "writes_per_second": rate}
        disks.append(dataclasses.asdict(disk) | more)
    path.write_text(json.dumps({"ledgers": str(ledgers), "disks": disks}))
    return path


class Tenancy:
    def __init__(self, station: Station, diary: Diary) -> None:
        self.station, self.diary = station, diary
        self.disks = station.fleet.disks(station.me)
        self.places: dict[Disk, Machine] = {}
        self.addresses: dict[Disk, str] = {}
        self.saved = station.folder / "state/addresses.json"
        known = json.loads(self.saved.read_text()) if self.saved.exists() else {}
        for disk in (it for it in self.disks if it.name in known):
            host, self.addresses[disk] = known[disk.name]
            self.places[disk] = station.fleet.named(host)
        self.process: subprocess.Popen[str] | None = None
        self.awaited: dict[int, Future[str | None]] = {}
        self.ids, self.lock = itertools.count(), threading.Lock()

    def command(self, *words: object) -> Any:
        return insist(self.station.options.patience, lambda: self.station.tandem(*words))

    def create(self) -> None:
        def one(disk: Disk) -> None:
            host = self.station.me.name
            self.command("disk", "create", disk.name, "--size", disk.hot_bytes + disk.aged_bytes)
            self.settle(disk, host, self.command("disk", "attach", disk.name, "--host", host))

        each(one, [it for it in self.disks if it not in self.places], 2)

    def settle(self, disk: Disk, name: str, sockets: Mapping[str, str]) -> str:
        """Notes that a disk is on the host of that name now, and returns the guest's way to it."""
        host = self.station.fleet.named(name)
        socket = Path(sockets["vhost_user"])
        far = f"{host.address}:{FORWARD_PORT}/{socket.with_suffix('.nbd').name}"
        with self.lock:
            self.places[disk] = host
            self.addresses[disk] = str(socket) if host == self.station.me else far
            known = {it.name: (at.name, self.addresses[it]) for it, at in self.places.items()}
            self.saved.write_text(json.dumps(known))
        return self.addresses[disk]

    def on(self, hosts: list[Machine]) -> list[Disk]:
        return [disk for disk, host in self.places.items() if host in hosts]

    def cast(self, age_rate: int = 0) -> Path:
        if len(self.places) < len(self.disks):
            raise CommandError("take the step `disks` first")
        addresses = {disk: self.addresses[disk] for disk in self.disks}
        return cast(self.station.folder / "cast.json", self.station.ledgers, addresses, age_rate)

    def start(self, age_rate: int = 0) -> None:
        if self.process or not self.disks:
            return
        argv = [*URGENT, "tandem-lab", "bench-guests", "load", str(self.cast(age_rate))]
        with open(self.station.folder / "guests.log", "a") as log:
            self.process = subprocess.Popen(
                argv,
                env=self.station.environment,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
                start_new_session=True,
            )
        self.listener = threading.Thread(target=self.listen, args=(self.process,), daemon=True)
        self.listener.start()
        self.move("mark", name="")

    def listen(self, process: subprocess.Popen[str]) -> None:
        assert process.stdout
        for line in process.stdout:
            answer = json.loads(line)
            if "id" in answer:
                self.awaited.pop(answer["id"]).set_result(answer["error"])
            else:
                self.diary.note("guests", **answer)
        if process.wait():
            last_words = (self.station.folder / "guests.log").read_text()[-400:]
            self.diary.problem(f"the guests ended with {process.returncode}: {last_words}")
        with self.lock:
            for answer in self.awaited.values():
                answer.set_result("the guests have ended")
            self.awaited.clear()

    def move(self, move: str, **fields: object) -> None:
        """See lab/bench/src/guests/moves.rs."""
        answer: Future[str | None] = Future()
        with self.lock:
            if not self.process or not self.process.stdin or self.process.poll() is not None:
                raise CommandError("the guests are not running")
            number = next(self.ids)
            self.awaited[number] = answer
            print(
                json.dumps({"id": number, "move": move, **fields}),
                file=self.process.stdin,
                flush=True,
            )
        # Every move has a deadline of its own. Giving up earlier would leave a guest stopped.
        if error := answer.result():
            raise CommandError(f"{move} {fields}: {error}")

    def end(self) -> None:
        if self.process and self.process.stdin:
            with contextlib.suppress(OSError):
                self.process.stdin.close()
            self.listener.join()
        self.process = None

    def prepare(self, disk: Disk, host: Machine) -> Any:
        return self.command("disk", "migrate", disk.name, "--to", host.name)

    def switch(self, disk: Disk, host: Machine, sockets: Mapping[str, str]) -> None:
        """Ends a prepared migration. The guest's requests fall due all the while."""
        station, path = self.station, f"/v1/disks/{disk.name}/finish-migration"
        times = [time.monotonic()]
        self.move("stop", disk=disk.name)
        times.append(time.monotonic())
        self.move("resume", disk=disk.name, address=self.settle(disk, host.name, sockets))
        times.append(time.monotonic())
        patience = station.options.patience
        insist(patience, lambda: station.ask(host, "POST", path, patience), 0.02)
        times.append(time.monotonic())
        stop, resume, finish = (round(b - a, 3) for a, b in itertools.pairwise(times))
        self.diary.note("switch", disk=disk.name, stop=stop, resume=resume, finish=finish)

    def restart(self, disk: Disk, host: str, sockets: Mapping[str, str], died: float) -> None:
        """Starts a guest afresh, where its disk has been taken over."""
        self.move("restart", disk=disk.name, address=self.settle(disk, host, sockets), died=died)
        self.diary.note("outage", disk=disk.name, began=died)
