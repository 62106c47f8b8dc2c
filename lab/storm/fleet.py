"""The plan of a run, which every machine has: who is who, the disks, and whom the faults strike."""

import dataclasses
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

MIB = 1 << 20
ETCD_PORT, PEER_PORT, ADMIN_PORT, ARRAY_PORT = 2379, 7410, 7411, 7412
ECHO_PORT, FORWARD_PORT, MEETING_PORT, LEDGER_PORT, LINK_PORT = range(7420, 7425)
LEAST_HOT_MIB = 2


def option(default: Any, meaning: str) -> Any:
    return field(default=default, metadata={"help": meaning})


@dataclass
class Options:
    """The defaults are for hosts with five cores and 20 GiB, on a round trip of a few ms."""

    rate: int = option(8333, "writes a second for an average host")
    disks: int = option(21, "disks on each host")
    flash_mib: int = option(14336, "each host's flash, in memory")
    array_iops: int = option(625, "the array's operations a second, for each host")
    hot_mib: int = option(384, "what a host's load lands on; with more, its flash is fuller")
    aged_mib: int = option(512, "what each of the quieter half of the disks is aged on")
    age_rate: int = option(250, "writes a second with which such a disk is aged")
    age_seconds: int = option(100, "how long that takes")
    pause_ms: int = option(22, "how long daemons stop meanwhile: several round trips")
    load_seconds: int = option(30, "how long `load` lasts")
    wave_racks: int = option(2, "the racks that `wave` goes through")
    cut: str = option("firewall", "how a stale owner is made: firewall or pause")
    polling: str = option("adaptive", "the hosts' setting")
    patience: int = option(120, "seconds that a repair, an evacuation or a command may take")


@dataclass(frozen=True)
class Machine:
    index: int
    address: str
    role: str
    rack: str = ""
    share: float = 0.0  # of the load, as a multiple of the mean

    @property
    def name(self) -> str:
        return f"{self.role[0]}{self.index}"


@dataclass(frozen=True)
class Disk:
    name: str
    number: int
    rank: int
    hot_bytes: int
    aged_bytes: int
    writes_per_second: float


@dataclass
class Fleet:
    machines: list[Machine]
    disk_shares: list[float]
    options: Options

    @classmethod
    def read(cls, kit: Path) -> Self:
        plan = json.loads((kit / "fleet.json").read_text())
        machines = [Machine(**it) for it in plan["machines"]]
        return cls(machines, plan["disk_shares"], Options(**plan["options"]))

    def save(self, kit: Path) -> None:
        (kit / "fleet.json").write_text(json.dumps(dataclasses.asdict(self)))

    def with_role(self, role: str) -> list[Machine]:
        return [it for it in self.machines if it.role == role]

    @property
    def hosts(self) -> list[Machine]:
        return self.with_role("host")

    @property
    def racks(self) -> list[str]:
        return list(dict.fromkeys(it.rack for it in self.hosts))

    def rack(self, rack: str) -> list[Machine]:
        return [it for it in self.hosts if it.rack == rack]

    def named(self, name: str) -> Machine:
        return self.machines[int(name[1:])]

    def array_of(self, machine: Machine) -> Machine:
        arrays = self.with_role("array")
        return machine if machine in arrays else arrays[machine.index % len(arrays)]

    def hosts_of(self, array: Machine) -> list[Machine]:
        return [it for it in self.hosts if self.array_of(it) == array]

    def neighbour(self, host: Machine) -> Machine:
        """The host to which it measures the bare network."""
        hosts = self.hosts
        return hosts[(hosts.index(host) + 1) % len(hosts)]

    def disks(self, host: Machine) -> list[Disk]:
        """Those whose guests this machine plays, wherever they are attached."""
        options = self.options
        return [
            Disk(
                name=f"{host.name}-d{rank}",
                number=host.index * options.disks + rank,
                rank=rank,
                hot_bytes=max(LEAST_HOT_MIB, round(options.hot_mib * share)) * MIB,
                aged_bytes=options.aged_mib * MIB if rank >= options.disks // 2 else 0,
                writes_per_second=options.rate * host.share * share,
            )
            for rank, share in enumerate(self.disk_shares if host.role == "host" else [])
        ]

    @property
    def doomed_host(self) -> Machine:
        return min(self.rack(self.racks[0]), key=lambda it: abs(it.share - 1))

    @property
    def doomed_rack(self) -> list[Machine]:
        return self.rack(self.racks[-1])

    @property
    def wave(self) -> list[str]:
        return [*self.racks[1:-1], self.racks[0]][: self.options.wave_racks]

    def config(self, machine: Machine, certs: Path, memory: Path, throttled: bool = True) -> str:
        """Machines' configs differ in their folders, and in the array that they make disks on."""
        array, options = self.array_of(machine), self.options
        iops = options.array_iops * len(self.hosts_of(array)) if throttled else 1_000_000
        sections: dict[str, dict[str, object]] = {
            "etcd": {"endpoints": [f"{it.address}:{ETCD_PORT}" for it in self.with_role("etcd")]},
            "array": {
                "address": f"{array.address}:{ARRAY_PORT}",
                "dir": str(memory / "array"),
                "iops": iops,
            },
        }
        for host in self.hosts:
            sections[f"hosts.{host.name}"] = {
                "domain": host.rack,
                "peer": f"{host.address}:{PEER_PORT}",
                "admin": f"{host.address}:{ADMIN_PORT}",
                "flash": str(memory / "flash"),
                "flash_size": options.flash_mib * MIB,
                "flash_latency": "20us",
                "socket_dir": str(memory / "run"),
                "polling": options.polling,
            }
        lines = [f"certs = {json.dumps(str(certs))}"]
        for name, settings in sections.items():
            lines += [f"[{name}]", *(f"{key} = {json.dumps(it)}" for key, it in settings.items())]
        return "\n".join(lines) + "\n"
