"""Cinder's LVM driver over the test array's files, which stand for logical volumes."""

import math
import os
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any
from unittest import mock

import pytest
from cinder import objects
from cinder.image import image_utils
from cinder.volume import configuration
from cinder.volume import driver as cinder_driver
from file_cloud import BLOCK, Cloud, Guest

from tandem_openstack.api import TandemError
from tandem_openstack.volume import lvm
from tandem_openstack.volume.cached import GIB

MIB = 1 << 20
SPOTS = [0, GIB + BLOCK, 2 * GIB - BLOCK]


class VolumeGroup:
    vg_name = "vg"
    extent = 4 * MIB

    def __init__(self, folder: Path) -> None:
        self.folder = folder

    def path(self, name: str) -> Path:
        return self.folder / f"{name}.raw"

    def resize(self, name: str, size: str) -> None:
        wanted = int(size[:-1]) * {"g": GIB, "m": MIB}[size[-1]]
        os.truncate(self.path(name), math.ceil(wanted / self.extent) * self.extent)

    def extend_volume(self, name: str, size: str) -> None:
        before = self.path(name).stat().st_size
        self.resize(name, size)
        assert self.path(name).stat().st_size > before, "lvextend refuses this"

    def create_volume(self, name: str, size: str, *_: object) -> None:
        self.path(name).touch()
        self.resize(name, size)

    def get_volume(self, name: str) -> dict[str, str]:
        return {"size": f"{self.path(name).stat().st_size / GIB:.2f}"}

    def create_lv_snapshot(self, name: str, source: str, _: str) -> None:
        subprocess.run(["cp", "--sparse=always", self.path(source), self.path(name)], check=True)

    def delete(self, name: str) -> None:
        self.path(name).unlink()

    def lv_has_snapshot(self, _: str) -> bool:
        return False

    def activate_lv(self, _: str, **__: object) -> None:
        pass

    def get_lvm_version(self, _: str) -> tuple[int, ...]:
        return (2, 3, 16)

    def execute(self, *words: str, **_: object) -> None:
        if words[0] == "lvreduce":
            self.resize(words[-1].removeprefix("vg/"), words[3])
        else:
            words = tuple(it for it in words if it != "oflag=direct")
            subprocess.run([*words, "conv=notrunc", "status=none"], check=True)


class Driver(lvm.Driver):
    def local_path(self, volume: Any, vg: None = None) -> str:
        return str(self.vg.path(volume.name))

    def _prepare_for_tandem(self, volume: Any) -> dict[str, Any]:
        return {"volume": f"{volume.name}.raw", "size": super()._prepare_for_tandem(volume)["size"]}


@pytest.fixture
def cloud(make_cloud: Any) -> Cloud:
    cloud: Cloud = make_cloud()
    vg = VolumeGroup(cloud.driver.folder)
    settings = configuration.Configuration(cinder_driver.volume_opts, config_group="files")
    cloud.driver = Driver(vg, configuration=settings, execute=vg.execute)
    target = cloud.driver.target_driver = mock.MagicMock()
    target._get_iscsi_properties.return_value = defaultdict(str, target_portals=["portal"])
    target.prepare_for_tandem.return_value = {}
    return cloud


def use(cloud: Cloud, volume: Any, spots: list[int]) -> None:
    guest = Guest(cloud.attach(volume, "h1"))
    assert all(guest.write(b"a", it) for it in spots)
    cloud.detach(volume, guest.attachment)


def outgrown_record(cloud: Cloud) -> Any:
    """A record of 1 GiB, whose volume has been extended to 2 GiB and written."""
    volume = cloud.volume()
    use(cloud, volume, [0])
    cloud.driver.extend_volume(volume, 2)
    use(cloud, volume, SPOTS)
    return volume


def check_is_plain(cloud: Cloud, volume: Any, size: int, spots: list[int]) -> None:
    with open(cloud.driver.local_path(volume), "rb") as file:
        assert os.fstat(file.fileno()).st_size == size
        assert all(os.pread(file.fileno(), BLOCK, it) == b"a" * BLOCK for it in spots)


def back_up(cloud: Cloud, volume: Any) -> None:
    backup = objects.Backup(cloud.context, volume_id=volume.id, snapshot_id=None)
    cloud.driver.get_backup_device(cloud.context, backup)


def unmanage(cloud: Cloud, volume: Any) -> None:
    cloud.driver.unmanage(volume)


def migrate(cloud: Cloud, volume: Any) -> None:
    with pytest.raises(TandemError, match="has grown to 2 GiB"):
        cloud.driver.migrate_volume(cloud.context, volume, {})


@pytest.mark.parametrize("leave", [back_up, unmanage, migrate])
@pytest.mark.parametrize("extent", [4 * MIB, GIB])
def test_a_volume_is_cut_where_its_disk_ended(cloud: Cloud, leave: Any, extent: int) -> None:
    cloud.driver.vg.extent = extent
    volume = outgrown_record(cloud)
    for _ in "a disk", "a plain volume":
        leave(cloud, volume)
        check_is_plain(cloud, volume, 2 * GIB, SPOTS)


def test_after_a_crash_only_the_room_is_cut_off(cloud: Cloud) -> None:
    volume = outgrown_record(cloud)
    cloud.tandem("disk", "detach", volume.id)
    cloud.tandem("disk", "remove", volume.id)
    back_up(cloud, volume)
    check_is_plain(cloud, volume, 2 * GIB, SPOTS)


def test_the_next_disk_has_all_of_the_volume(cloud: Cloud) -> None:
    volume = outgrown_record(cloud)
    back_up(cloud, volume)
    use(cloud, volume, [0])
    assert cloud.disk(volume)["size"] == 2 * GIB
    back_up(cloud, volume)
    check_is_plain(cloud, volume, 2 * GIB, SPOTS)


def test_a_backup_is_refused_until_an_extend_has_mended_the_record(cloud: Cloud) -> None:
    volume = outgrown_record(cloud)
    volume.status = "backing-up"
    with pytest.raises(TandemError, match="extend the volume to 2 GiB"):
        cloud.driver.initialize_connection(volume, {"host": "backup"})
    cloud.driver.extend_volume(volume, 2)
    volume.size = 2
    cloud.driver.initialize_connection(volume, {"host": "backup"})
    check_is_plain(cloud, volume, 2 * GIB, SPOTS)


def test_an_adopted_volume_keeps_its_fraction_of_a_gib(cloud: Cloud) -> None:
    volume = cloud.volume()
    cloud.driver.vg.resize(volume.name, "1092m")
    volume.size = 2
    unmanage(cloud, volume)
    check_is_plain(cloud, volume, 1092 * MIB, [])


def test_a_multiattach_volume_keeps_the_export_that_its_server_is_given(cloud: Cloud) -> None:
    volume, connector = cloud.volume(), {"tandem_host": "h1"}
    use(cloud, volume, [0])
    volume.multiattach = True
    cloud.driver.create_export(cloud.context, volume, connector)
    cloud.driver.initialize_connection(volume, connector)
    calls = [it[0] for it in cloud.driver.target_driver.method_calls]
    assert calls[-3:] == ["remove_export", "create_export", "initialize_connection"]


def test_a_revert_keeps_no_write_where_its_snapshot_has_zeros(
    cloud: Cloud, monkeypatch: pytest.MonkeyPatch
) -> None:
    driver, volume = cloud.driver, cloud.volume()
    monkeypatch.setattr(driver.configuration, "lvm_type", "thin", raising=False)
    use(cloud, volume, [0])
    snapshot = cloud.snapshot(volume)
    use(cloud, volume, [2 * MIB])
    monkeypatch.setattr(driver, "_create_temp_volume", lambda *_, **__: cloud.volume())
    with pytest.raises(NotImplementedError):
        driver.revert_to_snapshot(cloud.context, volume, snapshot)
    # Cinder then takes these steps.
    temp = driver._create_temp_volume_from_snapshot(
        cloud.context, volume, snapshot, status="in-use"
    )
    driver.create_export(cloud.context, volume, {})
    files = f"if={driver.local_path(temp)}", f"of={driver.local_path(volume)}"
    driver.vg.execute("dd", *files, "bs=1M", "count=4", "conv=sparse")
    driver.delete_volume(temp)
    guest = Guest(cloud.attach(volume, "h1"))
    assert guest.has(b"a") and guest.connection.request("read", 2 * MIB, BLOCK) == (0, bytes(BLOCK))


def test_a_reimage_of_a_plain_volume_keeps_nothing_past_the_image(
    cloud: Cloud, monkeypatch: pytest.MonkeyPatch
) -> None:
    volume = cloud.volume()
    use(cloud, volume, [2 * MIB])
    back_up(cloud, volume)
    monkeypatch.setattr(cloud.driver.configuration, "lvm_type", "thin", raising=False)
    for name in "temporary_file", "fetch_to_raw", "convert_image":
        monkeypatch.setattr(image_utils, name, mock.MagicMock())
    cloud.driver.copy_image_to_volume(cloud.context, volume, None, "empty", disable_sparse=True)
    with open(cloud.driver.local_path(volume), "rb") as file:
        assert not any(file.read(4 * MIB))
