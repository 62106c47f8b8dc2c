"""This machine: its folders, its programs, and the faults that it inflicts on its own daemon."""

import contextlib
import http.client
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

from admin_api import Api
from cluster import CommandError
from fleet import ADMIN_PORT, ARRAY_PORT, ECHO_PORT, FORWARD_PORT, MIB, PEER_PORT, Fleet, Machine

T = TypeVar("T")
R = TypeVar("R")
# The daemon runs in this group, so that the firewall can tell its packets from the guests'.
DAEMON_GROUP = 64710
TABLE = "inet tandem_storm"
# A guest that waits for a core would blame the daemon.
URGENT = ["nice", "--adjustment=-5"]
SERVICES = ("daemon", "forwarder", "echo", "array", "etcd")


def each(work: Callable[[T], R], items: Iterable[T], at_once: int = 32) -> list[R]:
    with ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(work, items))


def insist(seconds: float, attempt: Callable[[], R], pause: float = 0.3) -> R:
    """Repeats what fails, as an operator would, and in the end raises its error."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            return attempt()
        except (CommandError, OSError, http.client.HTTPException):
            if time.monotonic() > deadline:
                raise
            time.sleep(pause)


class Station:
    def __init__(self, kit: Path, index: int, folder: Path, memory: Path) -> None:
        self.kit, self.folder, self.memory = kit, folder, memory
        self.fleet = Fleet.read(kit)
        self.me, self.options = self.fleet.machines[index], self.fleet.options
        self.certs, self.ledgers = folder / "certs", folder / "ledgers"
        self.environment = os.environ | {
            "PATH": f"{kit}/bin:{os.environ['PATH']}",
            "LD_LIBRARY_PATH": str(kit / "lib"),
            "TANDEM_CONFIG": str(folder / "tandem.toml"),
            "TANDEM_FLASH_IN_MEMORY": "1",
            "STATE_DIRECTORY": str(folder / "state"),
        }
        if self.me.role == "host":
            self.environment["TANDEM_HOST"] = self.me.name
        self.apis: dict[Machine, Api] = {}
        self.children: dict[int, subprocess.Popen[bytes]] = {}
        (folder / "state").mkdir(parents=True, exist_ok=True)

    def tool(self, *words: object, seconds: float | None = None) -> str:
        argv = [str(it) for it in words]
        done = subprocess.run(
            argv, env=self.environment, capture_output=True, text=True, timeout=seconds
        )
        if done.returncode:
            raise CommandError(f"{' '.join(argv)}: {(done.stderr or done.stdout).strip()[:600]}")
        return done.stdout

    def tandem(self, *words: object, seconds: int = 0) -> Any:
        seconds = seconds or self.options.patience
        printed = self.tool("nice", "tandem", *words, "--json", "--timeout", f"{seconds}s")
        return json.loads(printed or "null")

    def ask(self, host: Machine, method: str, path: str, seconds: float = 10) -> Any:
        """Calls a host's admin API. A command would also be logged at the first hosts."""
        if host not in self.apis:
            self.apis[host] = Api.at(self.certs, f"{host.address}:{ADMIN_PORT}", "admin")
        status, answer = self.apis[host].ask(method, path, timeout=seconds)
        if status != 200:
            raise CommandError(f"{host.name} {path}: {status} {answer}")
        return answer

    def report(self, seconds: float = 10) -> Any:
        return self.ask(self.me, "GET", "/v1/status", seconds)["report"]

    def configure(self, throttled: bool = True) -> None:
        config = self.fleet.config(self.me, self.certs, self.memory, throttled)
        (self.folder / "tandem.toml").write_text(config)

    def set_up(self) -> None:
        self.memory.mkdir(parents=True, exist_ok=True)
        if not self.certs.exists():
            shutil.copytree(self.kit / "certs", self.certs)
        self.configure()
        if self.me.role == "etcd":
            self.start_etcd()
        elif self.me.role == "array":
            self.start_array()
        else:
            self.start("echo", "tandem-lab", "bench-echo", f"0.0.0.0:{ECHO_PORT}")
            listen, sockets = f"0.0.0.0:{FORWARD_PORT}", self.memory / "run"
            self.start(
                "forwarder", *URGENT, "tandem-lab", "bench-guests", "forward", listen, sockets
            )
            if self.options.cut == "firewall":
                self.tool("nft", "--check", self.rules(keeps_array=True))
            self.heal()
            self.start_daemon()

    def start_etcd(self) -> None:
        self.tandem("certs", "accept")
        text = (self.kit / f"{self.me.name}.env").read_text()
        text = text.replace("/etc/tandem/certs", str(self.certs))
        text = text.replace("/var/lib/etcd/tandem", str(self.folder / "etcd"))
        lines = [line.partition("=") for line in text.splitlines() if not line.startswith("#")]
        self.start("etcd", "etcd", variables={name: value for name, _, value in lines})

    def start_array(self) -> None:
        self.start("array", "tandem-lab", "array", "run")

    def start_daemon(self) -> None:
        flash = self.memory / "flash"
        if not flash.exists():
            if shutil.disk_usage(self.memory).free < self.options.flash_mib * MIB:
                raise CommandError(f"{self.memory} has no room for the flash")
            flash.touch()
        self.start("daemon", "tandem", "host", "run", self.me.name)

        def check() -> None:
            if not self.report()["ready"]:
                raise CommandError("the daemon is not ready")

        insist(self.options.patience, check)

    def start(self, service: str, *words: object, variables: Mapping[str, str] = {}) -> None:
        if self.pid(service):
            return
        with open(self.folder / f"{service}.log", "a") as log:
            child = subprocess.Popen(
                [str(it) for it in words],
                env={**self.environment, **variables},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                group=DAEMON_GROUP if service == "daemon" else None,
            )
        self.children[child.pid] = child
        (self.folder / f"{service}.pid").write_text(f"{child.pid} {stat(child.pid)[START]}")

    def pid(self, service: str) -> int | None:
        """If it is running. Its start time tells it from a later process with the same number."""
        with contextlib.suppress(OSError, ValueError):
            pid, started = (self.folder / f"{service}.pid").read_text().split()
            if child := self.children.get(int(pid)):
                child.poll()
            fields = stat(int(pid))
            if fields[START] == started and (fields[STATE], fields[THREADS]) != ("Z", "1"):
                return int(pid)
        return None

    def send(self, service: str, number: int) -> None:
        if pid := self.pid(service):
            os.kill(pid, number)

    def stop(self, service: str, number: int = signal.SIGKILL) -> None:
        """SIGKILL also ends its children, such as the daemon's relay, as a machine's death would."""
        if not (pid := self.pid(service)):
            return
        children = children_of(pid) if number == signal.SIGKILL else []
        for it in pid, *children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(it, number)

        def check() -> None:
            if self.pid(service):
                raise CommandError(f"the {service} does not end")

        insist(self.options.patience, check, 0.02)

    def destroy(self) -> None:
        self.stop("daemon")
        (self.memory / "flash").unlink(missing_ok=True)

    def rules(self, keeps_array: bool) -> str:
        rules = f"add table {TABLE};"
        for hook, port in ("input", "sport"), ("output", "dport"):
            rules += f"add chain {TABLE} {hook} {{ type filter hook {hook} priority 0; }};"
            rules += f"add rule {TABLE} {hook} tcp {port} {ARRAY_PORT} accept;" * keeps_array
            rules += f"add rule {TABLE} {hook} meta skgid {DAEMON_GROUP} drop;"
        return rules + f"add rule {TABLE} input tcp dport {{ {PEER_PORT}, {ADMIN_PORT} }} drop"

    def cut_off(self, keeps_array: bool) -> None:
        """The daemon loses its peers, etcd and the operator, and keeps its guests."""
        if self.options.cut == "firewall":
            self.tool("nft", self.rules(keeps_array))
        else:
            self.send("daemon", signal.SIGSTOP)

    def heal(self) -> None:
        if self.options.cut == "firewall":
            self.tool("nft", f"add table {TABLE}; delete table {TABLE}")
        self.send("daemon", signal.SIGCONT)

    def tear_down(self) -> None:
        """Leaves the results folder alone."""
        if self.me.role == "host":
            self.heal()
        for service in SERVICES:
            self.stop(service)
        (self.memory / "flash").unlink(missing_ok=True)
        folders = [self.memory / it for it in ("run", "array")]
        for folder in *folders, *(self.folder / it for it in ("certs", "ledgers", "etcd", "state")):
            shutil.rmtree(folder, ignore_errors=True)
        for pattern in "*.log", "*.pid", "diary.jsonl":
            for path in self.folder.glob(pattern):
                path.unlink()


STATE, PARENT, USER_TICKS, SYSTEM_TICKS, THREADS, START = 0, 1, 11, 12, 17, 19


def stat(pid: int) -> list[str]:
    """The fields of /proc/PID/stat that follow the program's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def children_of(parent: int) -> list[int]:
    children = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if int(stat(int(path.name))[PARENT]) == parent:
                children.append(int(path.name))
    return children
