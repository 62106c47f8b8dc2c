"""Makes the kit: the folder with the plan, the keys and the programs that every machine needs."""

import io
import json
import random
import re
import shutil
import subprocess
import tarfile
from pathlib import Path

from fleet import Fleet, Machine, Options

ROLES = ("etcd", "array", "host")


def pack(kit: Path, machines: str, options: Options, tandem: Path, lab: Path) -> Fleet:
    """`machines` has a line for each: its address, its role and, for a host, its rack."""
    rows = [line.split() for line in machines.splitlines() if line.strip()]
    for row in rows:
        if len(row) != 2 + (row[1:2] == ["host"]) or row[1] not in ROLES:
            raise SystemExit(
                f"{' '.join(row)}: write ADDRESS etcd, ADDRESS array or ADDRESS host RACK"
            )
    if {row[1] for row in rows} != set(ROLES) or len({row[2] for row in rows if row[2:]}) < 4:
        raise SystemExit("a storm needs etcd, an array, and hosts in at least four racks")
    if options.cut not in ("firewall", "pause"):
        raise SystemExit("--cut is firewall or pause")
    for folder in "bin", "lib":
        (kit / folder).mkdir(parents=True, exist_ok=True)
    copy_programs(kit, tandem, lab, ["etcd", *["nft"] * (options.cut == "firewall")])
    count = sum(row[1] == "host" for row in rows)
    words = [str(it) for it in (lab, "bench-guests", "shares", count, options.disks)]
    shares = json.loads(subprocess.check_output(words))
    random.Random(0).shuffle(shares["hosts"])
    everyone = [
        Machine(index, row[0], row[1], row[2], shares["hosts"].pop())
        if row[1] == "host"
        else Machine(index, row[0], row[1])
        for index, row in enumerate(rows)
    ]
    fleet = Fleet(everyone, shares["disks"], options)
    fleet.save(kit)
    make_keys(kit, fleet)
    return fleet


def copy_programs(kit: Path, tandem: Path, lab: Path, tools: list[str]) -> None:
    """With their libraries, but for the C library's, so that machines need no package."""
    programs = {"tandem": str(tandem), "tandem-lab": str(lab)}
    programs |= {name: shutil.which(name) or name for name in tools}
    for name, path in programs.items():
        (kit / "bin" / name).unlink(missing_ok=True)
        subprocess.run(["strip", "--strip-debug", "-o", kit / "bin" / name, path], check=True)
        for library in re.findall(r"=> (/\S+)", subprocess.check_output(["ldd", path], text=True)):
            if not re.search(r"/lib(c|m|dl|rt|pthread|gcc_s)\.so", library):
                shutil.copy(library, kit / "lib")


def make_keys(kit: Path, fleet: Fleet) -> None:
    """Also takes each etcd member's settings from its bundle."""
    config = kit / "tandem.toml"
    config.write_text(fleet.config(fleet.hosts[0], Path("certs"), Path("/nowhere")))
    shutil.rmtree(kit / "certs", ignore_errors=True)
    tandem = [str(kit / "bin/tandem"), "--config", str(config)]
    subprocess.check_output([*tandem, "certs"])
    for member in fleet.with_role("etcd"):
        bundle = subprocess.check_output([*tandem, "host", "bundle", member.address])
        with tarfile.open(fileobj=io.BytesIO(bundle)) as archive:
            settings = archive.extractfile("etcd.env")
            assert settings
            (kit / f"{member.name}.env").write_bytes(settings.read())
