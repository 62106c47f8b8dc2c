"""Cinder's RBD driver over the test array's files, whose journal stands for the room of a stamp."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from cinder import db, objects
from cinder.image import image_utils
from cinder.volume import volume_utils
from cinder.volume.drivers import rbd as cinder_rbd
from file_cloud import BLOCK, JOURNAL_BYTES, Cloud, Guest
from os_brick.initiator import linuxrbd

from tandem_openstack.api import TandemError
from tandem_openstack.volume import rbd
from tandem_openstack.volume.cached import GIB

HEADER_BYTES = 2 << 20


def copy_file(source: Path, target: Path | str) -> None:
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


class Image:
    """What the driver asks of librbd."""

    ioctx = None

    def __init__(self, driver: Any, name: str, **_: Any) -> None:
        self.folder, self.volume = driver.folder, self
        self.path: Path = self.folder / f"{name}.raw"

    def __enter__(self) -> "Image":
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def size(self) -> int:
        return self.path.stat().st_size

    def resize(self, size: int) -> None:
        os.truncate(self.path, size)

    def read(self, offset: int, length: int) -> bytes:
        with self.path.open("rb") as file:
            return os.pread(file.fileno(), length, offset)

    def write(self, data: bytes, offset: int) -> None:
        with self.path.open("r+b") as file:
            os.pwrite(file.fileno(), data, offset)

    def copy(self, _: None, name: str) -> None:
        copy_file(self.path, self.folder / f"{name}.raw")

    def create_snap(self, name: str) -> None:
        self.copy(None, name)

    def rollback_to_snap(self, name: str) -> None:
        copy_file(self.folder / f"{name}.raw", self.path)

    def ignore(self, *_: object) -> None:
        pass

    protect_snap = require_not_closed = flush = close = ignore


class Driver(rbd.Driver):
    folder: Path
    header_bytes = 0

    def create_volume(self, volume: Any) -> None:
        (image := Image(self, volume.name)).path.touch()
        image.resize(volume.size * GIB + self.header_bytes + JOURNAL_BYTES)

    def _prepare_for_tandem(self, volume: Any) -> dict[str, Any]:
        return {"volume": f"{volume.name}.raw", "size": volume.size * GIB + self.header_bytes}

    def _clone(self, volume: Any, _pool: str, _image: str, snapshot: str) -> dict[str, Any]:
        Image(self, snapshot).copy(None, volume.name)
        return {}

    def _show_msg_check_clone_v2_api(self, _: str) -> None:
        pass

    def _try_execute(self, *words: str) -> None:
        assert words[:3] == ("rbd", "export", "--pool")
        copy_file(Image(self, words[4]).path, words[5])


@pytest.fixture
def ceph_cloud(make_cloud: Any, monkeypatch: pytest.MonkeyPatch) -> Cloud:
    cloud: Cloud = make_cloud("nbd")
    files, cloud.driver = cloud.driver, Driver(configuration=cloud.driver.configuration)
    cloud.driver.folder = files.folder
    monkeypatch.setattr(cloud.driver.configuration, "rbd_max_clone_depth", 0, raising=False)
    monkeypatch.setattr(cinder_rbd, "RBDVolumeProxy", Image)
    return cloud


def used_volume(cloud: Cloud) -> Any:
    volume = cloud.volume()
    attachment = cloud.attach(volume, "h1")
    assert Guest(attachment).write(b"a")
    cloud.detach(volume, attachment)
    return volume


@pytest.mark.parametrize("header_bytes", [0, HEADER_BYTES])
def test_no_copy_has_what_lies_past_the_disk(ceph_cloud: Cloud, header_bytes: int) -> None:
    cloud, driver = ceph_cloud, ceph_cloud.driver
    driver.header_bytes = header_bytes
    if header_bytes:
        db.volume_type_encryption_create(cloud.context, cloud.type_id, {"provider": "luks"})
    volume, disk_bytes = used_volume(cloud), GIB + header_bytes
    snapshot = cloud.snapshot_record(volume)
    snapshot.update(driver.create_snapshot(snapshot))
    assert any(Image(driver, snapshot.name).read(disk_bytes, JOURNAL_BYTES))

    key = cloud.server if header_bytes else None
    makers = [(driver.create_cloned_volume, volume), (driver.create_volume_from_snapshot, snapshot)]
    for size in 1, 2:
        for make, source in makers:
            fields = {"volume_type_id": cloud.type_id, "encryption_key_id": key}
            copy = cloud.create(objects.Volume, size=size, **fields)
            make(copy, source)
            image = Image(driver, copy.name)
            assert image.size() == size * GIB + header_bytes
            assert image.read(0, BLOCK) == b"a" * BLOCK
            assert not image.read(disk_bytes, JOURNAL_BYTES).strip(b"\0")

    driver.revert_to_snapshot(cloud.context, volume, snapshot)
    assert Image(driver, volume.name).size() == disk_bytes


@pytest.mark.parametrize("disk_format", ["raw", "qcow2"])
def test_an_upload_ends_with_the_disk(
    ceph_cloud: Cloud, disk_format: str, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    cloud, sizes = ceph_cloud, []
    volume = used_volume(cloud)
    image = linuxrbd.RBDImageMetadata(Image(cloud.driver, volume.name), "", "", "")
    connector = SimpleNamespace(_get_rbd_handle=lambda _: linuxrbd.RBDVolumeIOWrapper(image))

    def upload(*arguments: Any, volume_fd: Any = None) -> None:
        if volume_fd:
            volume_fd.seek(GIB - BLOCK)
        sizes.append(
            GIB - BLOCK + len(volume_fd.read()) if volume_fd else os.path.getsize(arguments[3])
        )

    monkeypatch.setattr(cinder_rbd.RBDDriver, "initialize_connection", lambda *_: {"data": {}})
    monkeypatch.setattr(volume_utils, "brick_get_connector", lambda _: connector)
    monkeypatch.setattr(volume_utils, "image_conversion_dir", lambda: str(tmp_path))
    monkeypatch.setattr(volume_utils, "upload_volume", upload)
    meta = {"id": "image", "disk_format": disk_format}
    cloud.driver.copy_volume_to_image(cloud.context, volume, None, meta)
    assert sizes == [GIB]


def test_a_removal_waits_for_a_flatten_and_leaves_no_room(ceph_cloud: Cloud, setting: Any) -> None:
    cloud, driver = ceph_cloud, ceph_cloud.driver
    volume = used_volume(cloud)
    cloud.tandem("disk", "detach", volume.id)
    setting("tandem_attach_timeout", 5)
    flatten = driver._between_flattens(volume.name)
    with flatten, ThreadPoolExecutor() as other, pytest.raises(TandemError, match="flattening"):
        other.submit(driver._leave_tandem, volume, in_a_hurry=True).result()
    assert cloud.disk(volume)
    driver._leave_tandem(volume)
    assert Image(driver, volume.name).size() == GIB


def test_a_removal_cuts_off_no_extend_that_etcd_lacks(ceph_cloud: Cloud) -> None:
    volume = used_volume(ceph_cloud)
    (image := Image(ceph_cloud.driver, volume.name)).resize(2 * GIB)
    ceph_cloud.driver._leave_tandem(volume)
    assert image.size() == 2 * GIB


def test_no_copy_cuts_off_a_room_that_guests_have_had(ceph_cloud: Cloud) -> None:
    cloud, volume = ceph_cloud, ceph_cloud.volume()
    with pytest.raises(TandemError, match="extend the volume to 2 GiB"):
        cloud.driver.before_volume_copy(cloud.context, volume, None)
    cloud.driver.extend_volume(volume, 2)
    assert Image(cloud.driver, volume.name).size() == 2 * GIB
    volume.size = 2
    cloud.driver.before_volume_copy(cloud.context, volume, None)


def test_no_migration_cuts_off_the_end_of_an_encrypted_volume(ceph_cloud: Cloud) -> None:
    cloud, driver = ceph_cloud, ceph_cloud.driver
    driver.header_bytes = HEADER_BYTES
    volume = used_volume(cloud)
    volume.encryption_key_id = cloud.server
    driver.before_volume_copy(cloud.context, volume, None)
    Image(driver, volume.name).write(b"a", GIB + HEADER_BYTES - 1)
    with pytest.raises(TandemError, match="extend it to 2 GiB"):
        driver.before_volume_copy(cloud.context, volume, None)
    driver.extend_volume(volume, 2)
    volume.size = 2
    driver.before_volume_copy(cloud.context, volume, None)


def test_a_reimage_keeps_an_image_that_has_snapshots(
    ceph_cloud: Cloud, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    def fetch(*arguments: Any, **_: object) -> None:
        Path(arguments[3]).write_bytes(bytes(rbd.CHUNK_BYTES) + b"i")

    cloud, volume = ceph_cloud, used_volume(ceph_cloud)
    cloud.snapshot(volume)
    monkeypatch.setattr(image_utils, "fetch_to_raw", fetch)
    monkeypatch.setattr(image_utils.CONF, "image_conversion_dir", str(tmp_path))
    monkeypatch.setattr(cloud.driver, "delete_volume", None)
    monkeypatch.setattr(cloud.driver, "_delete_backup_snaps", lambda _: None)
    cloud.driver.copy_image_to_volume(cloud.context, volume, None, "image", disable_sparse=True)
    image = Image(cloud.driver, volume.name)
    assert image.size() == GIB and not cloud.disk(volume)
    assert image.read(0, rbd.CHUNK_BYTES + 2) == bytes(rbd.CHUNK_BYTES) + b"i\0"
