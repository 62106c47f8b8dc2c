"""The rig's volumes, servers and hosts, as the scenario handles them."""

import contextlib
import json
import os
import re
import signal
import subprocess
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cloud import cinder, nova, until

TANDEM_FOLDER = Path(os.environ["TANDEM_CONFIG"]).parent
OTHER = {"h1": "h2", "h2": "h1"}


def run(*command: str) -> str:
    return subprocess.run(command, check=True, text=True, stdout=subprocess.PIPE).stdout


def pid_of(name: str) -> int:
    return int(json.loads((TANDEM_FOLDER / "cluster.json").read_text())["processes"][name]["pid"])


@contextlib.contextmanager
def etcd_paused() -> Iterator[None]:
    os.kill(pid_of("etcd"), signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(pid_of("etcd"), signal.SIGCONT)


def kill_daemon(host: str) -> None:
    pid = pid_of(host)
    os.kill(pid, signal.SIGKILL)
    until(lambda: not Path(f"/proc/{pid}/exe").exists())


def start_daemon(host: str) -> None:
    as_qemus_group = ["setpriv", "--regid", "libvirt-qemu", "--clear-groups"]
    run(*as_qemus_group, "tandem-lab", "local", "start", "--dir", str(TANDEM_FOLDER), host)


@contextlib.contextmanager
def daemon_dead(host: str) -> Iterator[None]:
    kill_daemon(host)
    try:
        yield
    finally:
        start_daemon(host)


class Resource:
    """A volume, a snapshot or a backup."""

    def __init__(self, kind: str, **fields: object) -> None:
        self.kind = kind
        self.id: str = cinder.post(f"/{kind}s", json={kind: fields}).json()[kind]["id"]
        self.path = f"/{kind}s/{self.id}"

    def __getitem__(self, field: str) -> Any:
        return cinder.get(self.path).json()[self.kind][field]

    def settle(self, status: str = "available") -> None:
        until(lambda: re.fullmatch(f"{status}|error.*", self["status"]))
        assert self["status"] == status, self["status"]

    def ask(self, action: str, **arguments: object) -> Any:
        return cinder.post(f"{self.path}/action", json={action: arguments})


class Volume(Resource):
    def __init__(self, volume_type: str, size: int = 1, **source: object) -> None:
        super().__init__("volume", volume_type=volume_type, size=size, **source)
        self.settle()

    def disk(self) -> Any:
        name = self["os-vol-mig-status-attr:name_id"] or self.id
        return json.loads(run("tandem", "--json", "disk", "show", name))

    def snapshot(self) -> Resource:
        return Resource("snapshot", volume_id=self.id)

    def child(self) -> "Volume":
        snapshot = self.snapshot()
        snapshot.settle()
        return Volume(self["volume_type"], snapshot_id=snapshot.id)

    def slow_its_flatten(self) -> None:
        """It then takes seconds, as that of a volume of ordinary size does."""
        setting = f"volumes/volume-{self.id}", "rbd_concurrent_management_ops", "1"
        run("rbd", "config", "image", "set", *setting)

    def begin_deletion(self) -> None:
        cinder.delete(f"{self.path}?cascade=true")

    def is_deleted(self) -> bool:
        return bool(cinder.get(self.path, raise_exc=False).status_code == 404)

    def delete(self) -> None:
        self.begin_deletion()
        until(self.is_deleted)
        assert self.id not in run("tandem", "disk", "list", "--quiet")

    @contextlib.contextmanager
    def attached(self) -> Iterator[Callable[..., str]]:
        """Attaches it as Nova does, but with no guest. Gives a function that runs `qemu-io` on it."""
        connector = {"host": "h1", "tandem_host": "h1", "initiator": "iqn.2026-01.org.example:h1"}
        fields = {
            "volume_uuid": self.id,
            "instance_uuid": str(uuid.uuid4()),
            "connector": connector,
        }
        attachment = cinder.post("/attachments", json={"attachment": fields}).json()["attachment"]
        path, uri = f"/attachments/{attachment['id']}", attachment["connection_info"]["nbd"]
        cinder.post(f"{path}/action", json={"os-complete": None})
        yield lambda *commands: run(
            "qemu-io", "-f", "raw", *[f"--cmd={it}" for it in commands], uri
        )
        cinder.delete(path)
        self.settle()

    @contextlib.contextmanager
    def slow_array(self) -> Iterator[None]:
        """Lets Ceph take so little that the guest's 90 MiB would need six minutes."""
        setting = [f"volumes/volume-{self.id}", "rbd_qos_write_bps_limit"]
        run("rbd", "config", "image", "set", *setting, str(256 << 10))
        try:
            yield
        finally:  # The image may have been deleted.
            subprocess.run(["rbd", "config", "image", "set", *setting, "0"], capture_output=True)


class Server:
    def __init__(self, root: Volume) -> None:
        self.root = root
        disk = {"uuid": root.id, "source_type": "volume", "destination_type": "volume"}
        request = {
            "name": "guest",
            "flavorRef": "small",
            "networks": "none",
            "block_device_mapping_v2": [{"boot_index": 0, **disk}],
        }
        self.id: str = nova.post("/servers", json={"server": request}).json()["server"]["id"]
        self.path = f"/servers/{self.id}"
        self.settle()

    def __getitem__(self, field: str) -> Any:
        return nova.get(self.path).json()["server"].get(field)

    @property
    def host(self) -> str:
        return str(self["OS-EXT-SRV-ATTR:host"])

    def settle(self, status: str = "ACTIVE") -> None:
        until(lambda: not self["OS-EXT-STS:task_state"] and self["status"] != "BUILD")
        assert self["status"] == status, self["fault"] or self["status"]

    def ask(self, action: str, arguments: object = None) -> None:
        nova.post(self.path + "/action", json={action: arguments})

    def console(self, host: str | None = None) -> str:
        """Read from the host's file, which outlives the guest."""
        file = Path(f"/state/{host or self.host}/var/lib/nova/instances/{self.id}/console.log")
        return file.read_text(errors="replace") if file.exists() else ""

    def count(self, disk: str = "vda", host: str | None = None) -> int:
        """The last number that the guest says it has written."""
        return int([0, *re.findall(rf"WROTE {disk} (\d+) ", self.console(host))][-1])

    def says(self, pattern: str, since: int) -> re.Match[str]:
        host = self.host
        return until(lambda: re.search(pattern, self.console(host)[since:]))

    def writes(self, disk: str = "vda") -> None:
        """Checks that the guest goes on counting, and has read nothing wrong."""
        self.says(rf"(?s)WROTE {disk}.*WROTE {disk}", since=len(self.console()))
        assert not re.search("MISMATCH|DAMAGED|FAILED vda", self.console())
        root = self.root.disk()
        assert (root["attached_to"], root["migrating_to"]) == (self.host, None)

    def booted_with(self, count: int) -> None:
        self.writes()
        assert int(re.findall(r"FOUND vda \S+ (\d+)", self.console())[-1]) >= count > 0

    def migration(self) -> Any:
        migrations = nova.get(f"/os-migrations?instance_uuid={self.id}").json()["migrations"]
        return max(migrations, key=lambda it: it["id"])

    def attach(self, volume: Volume, at_least: int = 0) -> str:
        """Returns the guest's name for the volume, which must have counted to `at_least`."""
        since, request = len(self.console()), {"volumeAttachment": {"volumeId": volume.id}}
        nova.post(self.path + "/os-volume_attachments", json=request)
        volume.settle("in-use")
        disk, count, bulk = self.says(
            rf"FOUND (\w+) {volume.id[:20]} (\d+) (\S+)\s", since
        ).groups()
        assert int(count) >= at_least and bulk != "bulk=DAMAGED", (count, at_least, bulk)
        self.found = int(count)
        return disk

    def detach(self, volume: Volume) -> None:
        nova.delete(f"{self.path}/os-volume_attachments/{volume.id}")
        volume.settle()
        until(lambda: volume.id not in nova.get(f"{self.path}/os-volume_attachments").text)

    def check_and_delete(self, volume: Volume, at_least: int) -> None:
        assert at_least > 0
        self.attach(volume, at_least)
        self.detach(volume)
        volume.delete()

    def begin_move(self) -> str:
        target = OTHER[self.host]
        self.ask("os-migrateLive", {"host": target, "block_migration": "auto"})
        return target

    def move(self) -> None:
        target = self.begin_move()
        self.settle()
        until(lambda: self.migration()["status"] in ("completed", "failed", "error"))
        assert self.host == target, self.migration()["status"]
        self.writes()

    @contextlib.contextmanager
    def evacuated(self) -> Iterator[None]:
        """Evacuates the server, and afterwards restarts the compute host that it has left."""
        source = self.host

        def service() -> Any:
            return nova.get(f"/os-services?host={source}").json()["services"][0]

        nova.put(f"/os-services/{service()['id']}", json={"forced_down": True})
        try:
            self.ask("evacuate", {})
            until(lambda: self.host != source or self["status"] == "ERROR")
            self.settle()
            self.booted_with(self.count(host=source))
            yield
        finally:
            subprocess.run(["compute", source, "kill"], capture_output=True)
            run("compute", source, "start")
            until(lambda: self.migration()["status"] != "done")
            nova.put(f"/os-services/{service()['id']}", json={"forced_down": False})
            seen = service()["updated_at"]
            until(lambda: service()["updated_at"] != seen and service()["state"] == "up")
