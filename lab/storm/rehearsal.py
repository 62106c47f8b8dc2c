"""Plays a storm on this machine, with a network namespace for each of the storm's machines."""

import os
import subprocess
import sys
from pathlib import Path

from fleet import Options
from packing import pack

RUN = str(Path(__file__).with_name("run"))
ISOLATED = "TANDEM_STORM_IS_ISOLATED"
# For four cores and 16 GiB. Flash and load are a fourteenth and a thirtieth of full size.
SMALL = Options(
    rate=300,
    disks=8,
    flash_mib=1024,
    array_iops=100,
    hot_mib=96,
    aged_mib=128,
    age_rate=200,
    age_seconds=30,
    load_seconds=10,
    polling="never",
)


def isolate() -> None:
    """Starts this command again in namespaces with no route out, whose end ends all that is in them."""
    if os.getpid() != 1 or not os.environ.get(ISOLATED):
        os.environ[ISOLATED] = "1"
        unshare = "unshare --pid --net --mount-proc --kill-child".split()
        os.execvp("unshare", [*unshare, RUN, *sys.argv[1:]])


def sh(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


def rehearse(
    kit: Path,
    hosts: int,
    racks: int,
    options: Options,
    programs: tuple[Path, Path],
    steps: list[str],
) -> None:
    """Leaves the machines' files in the kit's folder `results`."""
    roles = ["etcd"] * 3 + ["array"] * 2 + [f"host rack{n % racks + 1}" for n in range(hosts)]
    pack(kit, "".join(f"m{n} {role}\n" for n, role in enumerate(roles)), options, *programs)
    for old in kit.glob("results/*.json.gz"):
        old.unlink()
    build_network(len(roles))

    def start(n: int, command: str) -> subprocess.Popen[bytes]:
        folders = [f"--dir=/run/{n}", f"--memory=/run/{n}", f"--results={kit}/results"]
        argv = [RUN, "play", f"--kit={kit}", f"--index={n}", *folders, *command.split()]
        return subprocess.Popen(
            ["nsenter", f"--net=/run/netns/m{n}", *argv], start_new_session=True
        )

    for command in " ".join(steps).split(","):
        for machine in [start(n, command) for n in range(len(roles))]:
            machine.wait()


def build_network(machines: int) -> None:
    """Also makes /run a folder in memory, whose gigabytes go with the namespace."""
    sh("mount -t tmpfs storm /run")
    addresses = [(f"192.0.2.{n + 1}", f"02:00:00:00:00:{n + 1:02x}") for n in range(machines)]
    names = "".join(f"{ip} m{n}\n" for n, (ip, _) in enumerate(addresses))
    Path("/run/hosts").write_text(f"127.0.0.1 localhost\n{names}")
    sh("mount --bind /run/hosts /etc/hosts")
    sh("ip link add switch type bridge && ip link set switch up")
    # All namespaces share the kernel's table of learned neighbours, which has room for 1,024.
    neighbours = [f"neighbour add {ip} lladdr {mac} dev eth0" for ip, mac in addresses]
    for n, (ip, mac) in enumerate(addresses):
        sh(f"ip netns add m{n}")
        sh(f"ip link add m{n} type veth peer name eth0 address {mac} netns m{n}")
        sh(f"ip link set m{n} master switch up")
        inside = [
            "link set lo up",
            "link set eth0 up",
            f"address add {ip}/24 dev eth0",
            *neighbours,
        ]
        subprocess.run(
            ["ip", "-n", f"m{n}", "-batch", "-"], input="\n".join(inside), text=True, check=True
        )
