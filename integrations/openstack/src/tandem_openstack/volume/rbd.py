"""Tandem in front of Ceph: `volume_driver = tandem_openstack.volume.rbd.Driver`."""

import abc
import contextlib
import math
import os
import tempfile
from typing import Any

from cinder import context as contexts
from cinder.image import image_utils
from cinder.objects.snapshot import Snapshot, SnapshotList
from cinder.objects.volume import Volume
from cinder.volume import configuration, volume_types, volume_utils
from cinder.volume.drivers import rbd
from oslo_config import cfg

from ..api import Deadline, Json, TandemError
from .cached import GIB, Cached
from .clones import ClonesFirst
from .records import users_of

OPTIONS = [
    cfg.StrOpt(
        "tandem_ceph_conf",
        default="/etc/ceph/ceph.conf",
        help="The path of Ceph's configuration file on Tandem's hosts.",
    ),
    cfg.StrOpt("tandem_ceph_user", default="tandem", help="The Ceph user of Tandem's hosts."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)

# A snapshot's `provider_location` is this and the size of the disk, if its volume was one.
DISK_BYTES = "tandem-disk-bytes:"
CHUNK_BYTES = 4 << 20


class ShortImage:
    """An open image that seems to end where its disk does."""

    def __init__(self, image: Any, disk_bytes: int) -> None:
        self._image, self._disk_bytes = image, disk_bytes

    def size(self) -> int:
        return self._disk_bytes

    def __getattr__(self, name: str) -> Any:
        return getattr(self._image, name)


def disk_bytes_at(snapshot: Snapshot) -> int | None:
    note = snapshot.provider_location or ""
    return int(note.removeprefix(DISK_BYTES)) if note.startswith(DISK_BYTES) else None


class WithoutStamps(ClonesFirst):
    """A disk's image is larger than the disk, by the room for its stamp. This keeps that out of copies.

    The size that Cinder lists would not do, since an encrypted volume has its header on top of that.
    """

    @abc.abstractmethod
    def _bytes_in_tandem(self, volume: Volume) -> int | None:
        """The size of the volume's disk, if it is one."""

    def _cut_off_tandems_room(self, copy: Volume, disk_bytes: int | None, source_size: int) -> None:
        """A copy that is to be larger than its source is cut too, so that its new space is zeros."""
        if disk_bytes is None:
            return
        self._resize(copy, size=disk_bytes)
        if copy.size > source_size:
            header_bytes = disk_bytes - source_size * GIB if copy.encryption_key_id else 0
            self._resize(copy, size=copy.size * GIB + header_bytes)

    def _resize(self, volume: Volume, **kwargs: Any) -> None:
        with self._between_flattens(volume.name):
            super()._resize(volume, **kwargs)

    def create_snapshot(self, snapshot: Snapshot) -> Any:
        disk_bytes = self._bytes_in_tandem(snapshot.volume)
        super().create_snapshot(snapshot)
        return {"provider_location": f"{DISK_BYTES}{disk_bytes}"} if disk_bytes else None

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> Any:
        disk_bytes = self._bytes_in_tandem(src_vref)
        changes = super().create_cloned_volume(volume, src_vref)
        self._cut_off_tandems_room(volume, disk_bytes, src_vref.size)
        return changes

    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> Any:
        changes = super().create_volume_from_snapshot(volume, snapshot)
        self._cut_off_tandems_room(volume, disk_bytes_at(snapshot), snapshot.volume_size)
        return changes

    def revert_to_snapshot(self, context: Any, volume: Volume, snapshot: Snapshot) -> None:
        super().revert_to_snapshot(context, volume, snapshot)
        self._cut_off_tandems_room(volume, disk_bytes_at(snapshot), snapshot.volume_size)

    def copy_volume_to_image(
        self, context: Any, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        is_compressed = image_meta.get("container_format") == "compressed"
        is_streamed = image_meta["disk_format"] == "raw" and not is_compressed
        if is_streamed or not (disk_bytes := self._bytes_in_tandem(volume)):
            super().copy_volume_to_image(context, volume, image_service, image_meta)
            return
        with tempfile.TemporaryDirectory(dir=volume_utils.image_conversion_dir()) as folder:
            path, pool = os.path.join(folder, volume.name), self.configuration.rbd_pool
            self._try_execute(
                "rbd", "export", "--pool", pool, volume.name, path, *self._ceph_args()
            )
            os.truncate(path, disk_bytes)
            volume_utils.upload_volume(context, image_service, image_meta, path, volume)

    def _get_rbd_handle(self, volume: Volume) -> Any:
        """An upload only reads, so its connection must not take the volume out of Tandem."""
        disk_bytes = self._bytes_in_tandem(volume)
        connection = rbd.RBDDriver.initialize_connection(self, volume, {})
        handle = volume_utils.brick_get_connector("rbd")._get_rbd_handle(connection["data"])
        if disk_bytes:
            handle._rbd_volume.image = ShortImage(handle.rbd_image, disk_bytes)
        return handle


class Driver(Cached, WithoutStamps):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    def _prepare_for_tandem(self, volume: Volume) -> Json:
        settings = self.configuration
        query = f"conf={settings.tandem_ceph_conf}&id={settings.tandem_ceph_user}"
        return {"volume": f"rbd://{settings.rbd_pool}/{volume.name}?{query}"}

    def _bytes_in_tandem(self, volume: Volume) -> int | None:
        view = self._tandem_disk(volume).show()
        return int(view["size"]) if view else None

    def _bytes_past_tandem(self, volume: Volume) -> int:
        with rbd.RBDVolumeProxy(self, volume.name, read_only=True) as image:
            return int(image.size())

    def _size_past_tandem(self, volume: Volume) -> int:
        """A room that was once left in the image counts, since guests have had it since."""
        image_bytes = self._bytes_past_tandem(volume)
        # Cinder does not count an encrypted volume's header. A temporary clone has one, but no key.
        admin = contexts.get_admin_context()
        if volume.encryption_key_id or volume_types.is_encrypted(admin, volume.volume_type_id):
            return image_bytes // GIB
        guests_bytes = self._bytes_in_tandem(volume) or image_bytes
        return max(image_bytes // GIB, math.ceil(guests_bytes / GIB))

    def _check_copy_past_tandem(self, volume: Volume) -> None:
        super()._check_copy_past_tandem(volume)
        with rbd.RBDVolumeProxy(self, volume.name, read_only=True) as image:
            excess = image.size() - volume.size * GIB
            if excess > 0 and image.read(volume.size * GIB, excess).strip(b"\0"):
                raise TandemError(
                    "wrong-size",
                    f"Cinder's copy would lack the last {excess} bytes of encrypted volume "
                    f"{volume.id}: extend it to {volume.size + 1} GiB, and ask again",
                )

    def _is_short_past_tandem(self, volume: Volume, size: int) -> bool:
        return self._bytes_past_tandem(volume) < size * GIB

    def _alone_with_tandem(
        self, volume: Volume, deadline: Deadline
    ) -> contextlib.AbstractContextManager[None]:
        """A flatten has the image's lock, without which `disk remove` cannot shrink it."""
        return self._between_flattens(volume.name, deadline=deadline)

    def _take_back_tandems_room(self, volume: Volume, removed: Json | None) -> None:
        """`disk remove` has done this, unless the pool was full or another program had the lock.

        An image that reaches the next GiB has been extended, which a restored etcd may not know.
        """
        if removed:
            disk_bytes = removed["size"]
            if disk_bytes < self._bytes_past_tandem(volume) < (disk_bytes // GIB + 1) * GIB:
                self._resize(volume, size=disk_bytes)

    def _copy_image_to_volume(
        self, context: Any, volume: Volume, *source: Any, encrypted: bool = False, **kwargs: Any
    ) -> None:
        """The RBD driver would put the old image in the trash, and the volume's snapshots with it."""
        if not SnapshotList.get_all_for_volume(contexts.get_admin_context(), volume.id):
            super()._copy_image_to_volume(context, volume, *source, encrypted=encrypted, **kwargs)
            return
        with image_utils.temporary_file() as path:
            block = self.configuration.volume_dd_blocksize
            image_utils.fetch_to_raw(context, *source, path, block, size=volume.size)
            if encrypted:
                self._encrypt_image(context, volume, os.path.dirname(path), path)
            self._leave_tandem(volume)  # A discard does not make sure that the owner has let go.
            self._overwrite_past_tandem(volume, path)

    def _overwrite_past_tandem(self, volume: Volume, path: str) -> None:
        alone = self._between_flattens(volume.name)
        with alone, rbd.RBDVolumeProxy(self, volume.name) as image, open(path, "rb") as file:
            self._delete_backup_snaps(image)
            image.resize(0)
            image.resize(max(volume.size * GIB, os.path.getsize(path)))
            while chunk := file.read(CHUNK_BYTES):
                if not volume_utils.is_all_zero(chunk):
                    image.write(chunk, file.tell() - len(chunk))
            image.flush()

    def get_backup_device(self, context: Any, backup: Any) -> Any:
        """Ceph's backup driver reads the volume itself, even if it is offered a clone. It is refused
        when it connects, because an error here would leave the volume `backing-up` for ever."""
        volume = Volume.get_by_id(context, backup.volume_id)
        if not backup.snapshot_id and "backup.drivers.ceph" in backup.service and users_of(volume):
            return volume, False
        return super().get_backup_device(context, backup)
