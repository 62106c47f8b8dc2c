"""A cluster that is installed as docs/install.md says.

Each machine has a network namespace and only its own bundle, and etcd has three members.
It needs a network namespace of its own, as lab/known-issues/run gives.
"""

import contextlib
import http.client
import json
import os
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Self

from cluster import CommandError
from common import say, wait

TANDEM = os.path.abspath(os.environ.get("TANDEM", "target/release/tandem"))
Place = str | int  # a host's name, or a machine's number


def sh(line: str) -> None:
    subprocess.run(line, shell=True, check=True)


class Site:
    """Machine N has the address 192.0.2.N, and its /etc/tandem is self.etc(N). Host hN begins on machine 10 + N, and the array is on 9."""

    def __init__(
        self,
        hosts: int = 3,
        members: Sequence[int] = (11, 12, 13),
        domains: Sequence[str] = (),
        flash: str = "256M",
        iops: int = 150000,
        tls: bool = True,
        v6: bool = False,
        tuning: Mapping[str, object] | None = None,
    ) -> None:
        self.v6, self.tls, self.members, self.iops, self.flash, self.tuning = (
            v6,
            tls,
            list(members),
            iops,
            flash,
            dict(tuning or {}),
        )
        self.hosts: dict[str, dict[str, Any]] = {
            f"h{n}": {"at": 10 + n, "domain": domains[n - 1] if domains else f"rack{n}"}
            for n in range(1, hosts + 1)
        }
        self.machines: set[int] = set()
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.etcd_extra: dict[str, str] = {}

    def number(self, place: Place) -> int:
        return int(self.hosts[place]["at"]) if isinstance(place, str) else place

    def ip(self, n: int) -> str:
        return f"2001:db8::{n}" if self.v6 else f"192.0.2.{n}"

    def address(self, n: int, port: int) -> str:
        return f"[{self.ip(n)}]:{port}" if self.v6 else f"{self.ip(n)}:{port}"

    def cidr(self, n: int) -> str:
        return self.ip(n) + ("/64 nodad" if self.v6 else "/24")

    def etc(self, n: Place) -> Path:
        return self.dir / f"m{self.number(n)}"

    def __enter__(self) -> Self:
        self.dir = Path(tempfile.mkdtemp(prefix="s", dir="/dev/shm"))
        self.config = self.dir / "tandem.toml"
        self.tag = uuid.uuid4().hex[:5]
        sh(
            f"ip link add b{self.tag} address 02:00:00:00:00:01 type bridge mcast_snooping 0; ip addr add {self.cidr(1)} dev b{self.tag}; ip link set b{self.tag} up"
        )
        self.save()
        self.distribute()
        for n in self.members:
            self.start_etcd(n)
        self.spawn("array", 9, [TANDEM + "-lab", "array", "run"])
        for host in self.hosts:
            self.start(host, wait_for=0)
        assert wait(
            60,
            lambda: all(it["up"] for it in self.run("status")["hosts"])
            and all(map(self.member, self.members)),
        ), self.t("status")[1] + self.log("h1")[-1500:] + self.log(f"etcd{self.members[0]}")[-1500:]
        return self

    def __exit__(self, *_: object) -> None:
        self.kill(*self.running)
        for n in self.machines:
            subprocess.run(f"ip link del v{self.tag}{n}; ip netns del {self.tag}m{n}", shell=True)
        sh(f"ip link del b{self.tag}")
        shutil.rmtree(self.dir, ignore_errors=True)

    def machine(self, n: int) -> list[str]:
        if n not in self.machines:
            self.machines.add(n)
            self.etc(n).mkdir()
            ns, v = f"{self.tag}m{n}", f"v{self.tag}{n}"
            sh(
                f"ip netns add {ns}; ip link add {v} type veth peer name eth0 netns {ns}; ip link set {v} master b{self.tag} up;"
                f"ip -n {ns} addr add {self.cidr(n)} dev eth0; ip -n {ns} link set eth0 up; ip -n {ns} link set lo up"
            )
        return ["nsenter", f"--net=/run/netns/{self.tag}m{n}"]

    def cable(self, n: int, state: str) -> None:
        sh(
            f"ip link set v{self.tag}{n} "
            + ("nomaster" if state == "out" else f"master b{self.tag}")
        )

    def save(self) -> None:
        text = f"tls = {json.dumps(self.tls)}\n[etcd]\nendpoints = {json.dumps([self.address(n, 2379) for n in self.members])}\n"
        text += f'[array]\naddress = "{self.address(9, 7412)}"\ndir = "array"\niops = {self.iops}\n[tuning]\n'
        text += "".join(f"{k} = {json.dumps(v)}\n" for k, v in self.tuning.items())
        for name, it in self.hosts.items():
            section = {
                "peer": self.address(it["at"], 7410),
                "admin": self.address(it["at"], 7411),
                "flash": "flash",
                "flash_size": self.flash,
                "socket_dir": "run",
                "polling": "never",
                **{k: v for k, v in it.items() if k != "at"},
            }
            text += f"[hosts.{name}]\n" + "".join(
                f"{k} = {json.dumps(v)}\n" for k, v in section.items() if v is not None
            )
        self.config.write_text(text)

    def bundle(self, name: Place) -> None:
        """For a host, or for the number of a machine that runs none."""
        n = self.number(name)
        self.machine(n)
        made = subprocess.run(
            [
                TANDEM,
                "--config",
                self.config,
                "host",
                "bundle",
                name if isinstance(name, str) else self.ip(n),
            ],
            capture_output=True,
        )
        assert made.returncode == 0, made.stderr
        subprocess.run(
            ["tar", "--no-same-owner", "-xC", self.etc(n)], input=made.stdout, check=True
        )
        if name not in self.hosts and self.tls:
            assert self.t("certs", "accept", on=n)[0] == 0

    def distribute(self) -> None:
        for host in self.hosts:
            self.bundle(host)
        for n in sorted({9, *self.members} - {h["at"] for h in self.hosts.values()}):
            self.bundle(n)

    def env(self, n: int) -> dict[str, str]:
        file = self.etc(n) / "host.env"
        return {
            **os.environ,
            "TANDEM_FLASH_IN_MEMORY": "1",
            "TANDEM_CONFIG": str(self.etc(n) / "tandem.toml"),
            **(dict([file.read_text().strip().split("=")]) if file.exists() else {}),
        }

    def spawn(self, name: str, n: int, argv: list[str], env: Mapping[str, str] = {}) -> None:
        with open(self.dir / f"{name}.log", "a") as out:
            self.running[name] = subprocess.Popen(
                self.machine(n) + argv,
                env={**self.env(n), **env},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )

    def start_etcd(self, n: int, **more: str | None) -> None:
        text = (
            (self.etc(n) / "etcd.env")
            .read_text()
            .replace("/etc/tandem", str(self.etc(n)))
            .replace("/var/lib/etcd/tandem", str(self.etc(n) / "etcd"))
        )
        env = {
            **dict(line.split("=", 1) for line in text.splitlines() if not line.startswith("#")),
            **self.etcd_extra,
            **more,
        }
        self.spawn(f"etcd{n}", n, ["etcd"], {k: v for k, v in env.items() if v is not None})

    def start(self, host: str, wait_for: float = 40) -> None:
        state = self.etc(host) / "state"
        state.mkdir(exist_ok=True)
        (self.etc(host) / "flash").touch()
        self.spawn(
            host, self.hosts[host]["at"], [TANDEM, "host", "run"], {"STATE_DIRECTORY": str(state)}
        )
        if wait_for:
            assert wait(wait_for, lambda: self.host(host)["up"]), self.log(host)[-1500:]

    def send(self, name: str, number: int) -> None:
        self.running[name].send_signal(number)

    def kill(self, *names: str, how: int = signal.SIGKILL) -> None:
        for name in names:
            self.send(name, how)
        for name in names:
            self.running[name].wait(40)

    def stop(self, *names: str) -> None:
        self.kill(*names, how=signal.SIGTERM)

    def alive(self, name: str) -> bool:
        return self.running[name].poll() is None

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text()

    def t(self, *args: object, on: Place | None = None) -> tuple[int, str]:
        """A command as typed where the cluster is administered from, or `on` a host or a machine.

        Returns its exit status and all of its output.
        """
        n = self.number(on or 0)
        env = self.env(n) if on else {**os.environ, "TANDEM_CONFIG": str(self.config)}
        done = subprocess.run(
            (self.machine(n) if on else []) + [TANDEM, *map(str, args)],
            env=env,
            text=True,
            stdin=subprocess.DEVNULL,
            capture_output=True,
        )
        return done.returncode, (
            done.stdout + ("" if "--json" in args and not done.returncode else done.stderr)
        ).strip()

    def run(self, *args: object, on: Place | None = None, timeout: int = 30) -> Any:
        code, text = self.t(*args, "--json", "--timeout", f"{timeout}s", on=on)
        if code:
            raise CommandError(f"{args}: {text}")
        return json.loads(text or "null")

    def tell(self, *args: object, on: Place | None = None) -> tuple[int, str]:
        began = time.time()
        code, text = self.t(*args, on=on)
        say(
            f"{on or 'admin'}$ tandem {' '.join(map(str, args))} -> {code} in {time.time() - began:.1f} s\n    "
            + text.replace("\n", "\n    ")
        )
        return code, text

    def host(self, name: str) -> Any:
        return next(it for it in self.run("status")["hosts"] if it["name"] == name)

    def problems(self, on: Place | None = None) -> list[str]:
        return [it["code"] for it in self.run("status", on=on)["problems"]]

    def settled(self, seconds: float = 40) -> bool:
        harmless = {"slow-array", "slow-flash", "slow-link", "maintenance", "settings-differ"}
        return bool(wait(seconds, lambda: set(self.problems()) <= harmless))

    def etcdctl(self, *args: str, at: Sequence[int] = ()) -> tuple[int, str]:
        certs = self.dir / "certs"
        ends = ",".join(
            f"http{'s' * self.tls}://{self.address(n, 2379)}" for n in at or self.members
        )
        keys = [
            f"--cacert={certs}/ca.crt",
            f"--cert={certs}/admin.crt",
            f"--key={certs}/admin.key",
        ] * self.tls
        done = subprocess.run(
            ["etcdctl", f"--endpoints={ends}", *keys, *args], capture_output=True, text=True
        )
        return done.returncode, done.stdout + done.stderr * bool(done.returncode)

    def member(self, n: int) -> Any:
        code, text = self.etcdctl("endpoint", "status", "-w", "json", at=[n])
        return None if code else json.loads(text)[0]["Status"]

    def leader(self) -> int | None:
        return next(
            (
                n
                for n in self.members
                if self.alive(f"etcd{n}")
                and (it := self.member(n))
                and it.get("leader") == it["header"]["member_id"]
            ),
            None,
        )

    def https(
        self,
        n: int,
        port: int,
        method: str,
        path: str,
        body: Any = None,
        key: str | None = "admin",
        certs: Path | None = None,
        timeout: float = 40,
    ) -> tuple[int, str]:
        certs = certs or self.dir / "certs"
        tls = ssl.create_default_context(cafile=certs / "ca.crt")
        if key:
            tls.load_cert_chain(certs / f"{key}.crt", certs / f"{key}.key")
        with contextlib.closing(
            http.client.HTTPSConnection(self.ip(n), port, context=tls, timeout=timeout)
        ) as link:
            link.request(
                method, path, body and json.dumps(body), {"content-type": "application/json"}
            )
            answer = link.getresponse()
            return answer.status, answer.read().decode()

    def disk(self, name: str, host: str, size: str = "64M", *flags: str) -> str:
        self.run("disk", "create", name, "--size", size, *flags)
        return str(self.run("disk", "attach", name, "--host", host)["nbd"])
