"""Tandem in front of another Cinder driver's volumes."""

import abc
import contextlib
import functools
import math
import re
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cinder import context as contexts
from cinder import coordination, exception, objects
from cinder.objects.snapshot import Snapshot
from cinder.objects.volume import Volume
from cinder.volume import configuration, driver, volume_types
from oslo_config import cfg

from .. import CAPTURED, CONNECTION_TYPE, HOST_KEY, NBD, VHOST_USER
from ..api import Api, Deadline, Json, TandemError
from ..disk import Attachment, Disk

GIB = 1 << 30
# A virtio disk's serial number has 20 bytes, so tenants look for that much of the volume's id.
SERIAL_BYTES = 20
# Ceph lists a client that has died as a user of its image for 30 s.
BUSY_SECONDS = 90
# Cinder's QoS specs, and the limits of Tandem's that stand for them.
LIMITS = {
    "read_iops_sec": "read_limit",
    "write_iops_sec": "write_limit",
    "total_bytes_sec": "bandwidth_limit",
}

OPTIONS = [
    cfg.ListOpt(
        "tandem_hosts",
        default=[],
        help="The admin addresses, as HOST:PORT, of a few Tandem hosts. Any one that is up will do.",
    ),
    cfg.StrOpt(
        "tandem_certs",
        default="/etc/cinder/tandem",
        help="The folder that has ca.crt, control.crt and control.key.",
    ),
    cfg.StrOpt(
        "tandem_front_end",
        default="vhost-user",
        choices=["vhost-user", "nbd"],
        help="How guests reach this back end's volumes.",
    ),
    cfg.IntOpt(
        "tandem_attach_timeout",
        default=45,
        min=1,
        help="Seconds in which an attach or a detach must end. Keep it 15 below rpc_response_timeout.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


@contextlib.contextmanager
def _lock(name: str, deadline: Deadline) -> Iterator[None]:
    lock, seconds = coordination.COORDINATOR.get_lock(name), deadline.seconds_left
    if not lock.acquire(blocking=True if math.isinf(seconds) else max(seconds, 0.1)):
        raise TandemError("timed-out", f"another request holds {name}: try again when it has ended")
    try:
        yield
    finally:
        lock.release()


def _attachments(volume: Volume) -> list[Any]:
    """Read afresh, since the volume's own list is from before any lock was taken."""
    admin = contexts.get_admin_context()
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(admin, volume.id))


def _connection_type(attachment: Any) -> str | None:
    return (attachment.connection_info or {}).get("driver_volume_type")


def users_of(volume: Volume) -> list[Attachment]:
    """The attachments that have been given one of Tandem's addresses."""
    return [
        Attachment(it.id, it.connector[HOST_KEY], it.connection_info[NBD])
        for it in _attachments(volume)
        if _connection_type(it) == CONNECTION_TYPE
    ]


def is_awaited(volume: Volume) -> bool:
    """Whether a connection to the volume is for another service, which waits only for a minute."""
    return volume.status not in ("downloading", "reverting")


def _delete_failed_destination(volume: Volume) -> None:
    """Nova never learns the id of an attachment that it failed to make, so it cannot delete it."""
    attachments = _attachments(volume)
    servers = {it.instance_uuid for it in attachments if _connection_type(it)}
    for it in attachments:
        if it.attach_status == "reserved" and it.instance_uuid in servers:
            volume.finish_detach(it.id)


class Cached(driver.BaseVD):
    """Put this before the array's own driver among a class's bases.

    A volume becomes a disk when Nova first attaches it. It stays one, with its dirty data, until
    something else must write to it or it is deleted. The array's driver does everything else.
    Every name that is added here has `tandem` in it, so that it hides none of that driver's.
    """

    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)
        settings = self.configuration
        self._tandem_api = Api(settings.tandem_hosts, Path(settings.tandem_certs))
        self._tandem_front_end = NBD if settings.tandem_front_end == "nbd" else VHOST_USER

    @abc.abstractmethod
    def _prepare_for_tandem(self, volume: Volume) -> Json:
        """Makes the volume fit to become a disk, and returns the fields of `disk add`."""

    def _make_room_for_tandem(self, volume: Volume, new_size: int) -> None:
        """Grows a disk's volume before `disk resize`, on an array where Tandem cannot."""

    def _tandem_disk(self, volume: Volume, *, in_a_hurry: bool = False) -> Disk:
        seconds = self.configuration.tandem_attach_timeout if in_a_hurry else math.inf
        return Disk(self._tandem_api, _lock, volume.name_id, Deadline(seconds))

    def _leave_tandem(self, volume: Volume, *, in_a_hurry: bool = False) -> None:
        self._tandem_disk(volume, in_a_hurry=in_a_hurry).remove(lambda: bool(users_of(volume)))

    def check_for_setup_error(self) -> None:
        hosts = self.configuration.tandem_hosts
        if not hosts or not all(re.fullmatch(r"[^\s/]+:\d+", it) for it in hosts):
            why = f"tandem_hosts is {hosts}: list admin addresses, as in h1:7411,h2:7411"
            raise TandemError("config", why)
        self._tandem_api.run("host list", Deadline(self.configuration.tandem_attach_timeout))
        super().check_for_setup_error()

    def get_volume_stats(self, refresh: bool = False) -> Json:
        stats: Json = super().get_volume_stats(refresh)
        for pool in [stats, *stats.get("pools", [])]:
            pool["multiattach"] = False
            # The array would replicate a volume that lacks its dirty data.
            pool["replication_enabled"] = False
            # The scheduler then refuses such a request, and leaves the volume's status as it was.
            pool["online_extend_support"] = self._tandem_front_end != NBD
        return stats

    def initialize_connection(self, volume: Volume, connector: Json) -> Any:
        try:
            return self._connect_with_or_without_tandem(volume, connector)
        except Exception:
            _delete_failed_destination(volume)
            raise

    def _connect_with_or_without_tandem(self, volume: Volume, connector: Json) -> Any:
        host = connector.get(HOST_KEY)
        types = {_connection_type(it) for it in _attachments(volume)}
        # A guest that already uses the array directly goes on doing so when it migrates.
        if not host or types - {None, CONNECTION_TYPE}:
            self._leave_tandem(volume, in_a_hurry=is_awaited(volume))
            return super().initialize_connection(volume, connector)
        if volume.encryption_key_id and self._tandem_front_end == VHOST_USER:
            raise exception.InvalidVolume(reason="QEMU cannot decrypt a vhost-user disk: use NBD")
        addresses = self._connect_to_tandem(volume, host, connector)
        data = {NBD: addresses[NBD], VHOST_USER: addresses[VHOST_USER], "discard": True}
        data |= {"front_end": self._tandem_front_end, "volume_id": volume.id}
        data["enforced_qos"] = list(self._qos_for_tandem(volume))
        return {"driver_volume_type": CONNECTION_TYPE, "data": data}

    def _connect_to_tandem(self, volume: Volume, host: str, connector: Json) -> Json:
        disk = self._tandem_disk(volume, in_a_hurry=True)
        with disk.attaching():
            users = users_of(volume)
            # Nova deletes the old attachment before it connects the new, except in a live migration.
            if sources := [it for it in users if it.host != host]:
                return disk.begin_migration(host, sources)
            if users:
                return disk.run("attach", host=host)
            if not disk.show():
                disk.run("add", **self._prepare_for_tandem(volume))
            qos = self._qos_for_tandem(volume)
            settings: Json = {limit: qos.get(spec, 0) for spec, limit in LIMITS.items()}
            settings["serial"] = volume.id[:SERIAL_BYTES]
            settings["read_only"] = connector.get("mode") == "ro"
            return disk.attach(host, settings)

    def _qos_for_tandem(self, volume: Volume) -> dict[str, int]:
        """The front-end QoS specs that Tandem enforces, since QEMU cannot over vhost-user."""
        qos = volume_types.get_volume_type_qos_specs(volume.volume_type_id)["qos_specs"]
        if self._tandem_front_end == NBD or not qos or qos["consumer"] == "back-end":
            return {}
        return {spec: int(value) for spec, value in qos["specs"].items() if spec in LIMITS}

    def terminate_connection(self, volume: Volume, connector: Json | None, **kwargs: Any) -> Any:
        disk = self._tandem_disk(volume, in_a_hurry=True)
        with disk.attaching():
            if not disk.show():
                return super().terminate_connection(volume, connector, **kwargs)
            if not connector:  # an administrator's forced detach
                disk.disconnect(None, [])
            elif host := connector.get(HOST_KEY):
                users = users_of(volume)
                own = next((it for it in users if it.host == host), None)
                disk.disconnect(host, [it for it in users if it is not own])

    def create_snapshot(self, snapshot: Snapshot) -> Any:
        def note_capture() -> None:
            snapshot.progress = CAPTURED
            snapshot.save()

        return self._tandem_disk(snapshot.volume).copy(
            make=functools.partial(super().create_snapshot, snapshot),
            undo=lambda: self.delete_snapshot(snapshot),
            on_capture=note_capture,
        )

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> Any:
        return self._tandem_disk(src_vref).copy(
            make=functools.partial(super().create_cloned_volume, volume, src_vref),
            undo=lambda: self.delete_volume(volume),
        )

    def copy_volume_to_image(
        self, context: Any, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        self._tandem_disk(volume).copy(
            make=lambda: self._upload_past_tandem(context, volume, image_service, image_meta),
            undo=lambda: image_service.delete(context, image_meta["id"]),
        )

    def _upload_past_tandem(
        self, context: Any, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        super().copy_volume_to_image(context, volume, image_service, image_meta)

    def get_backup_device(self, context: Any, backup: Any) -> Any:
        """The backup service's connection cannot wait for a drain, but this call can."""
        volume = Volume.get_by_id(context, backup.volume_id)
        if not backup.snapshot_id:
            if users_of(volume):
                # This makes a clone. The array's driver might offer the volume itself.
                return driver.BaseVD.get_backup_device(self, context, backup)
            self._leave_tandem(volume)
        return super().get_backup_device(context, backup)

    def extend_volume(self, volume: Volume, new_size: int) -> None:
        disk = self._tandem_disk(volume)
        if not disk.show():
            super().extend_volume(volume, new_size)
            return
        if self._tandem_front_end == NBD and users_of(volume):
            why = "QEMU cannot grow an NBD disk: detach the volume first"
            raise exception.InvalidVolume(reason=why)
        self._make_room_for_tandem(volume, new_size)
        disk.run("resize", size=int(new_size) * GIB)

    def revert_to_snapshot(self, context: Any, volume: Volume, snapshot: Snapshot) -> None:
        self._leave_tandem(volume)
        super().revert_to_snapshot(context, volume, snapshot)

    def copy_image_to_volume(self, context: Any, volume: Volume, *args: Any, **kwargs: Any) -> None:
        self._leave_tandem(volume)
        super().copy_image_to_volume(context, volume, *args, **kwargs)

    def copy_image_to_encrypted_volume(
        self, context: Any, volume: Volume, *args: Any, **kwargs: Any
    ) -> None:
        self._leave_tandem(volume)
        super().copy_image_to_encrypted_volume(context, volume, *args, **kwargs)

    def migrate_volume(self, context: Any, volume: Volume, host: Json) -> Any:
        if users_of(volume):
            return False, None  # The array would move it without its dirty data, so Nova copies it.
        self._leave_tandem(volume)
        return super().migrate_volume(context, volume, host)

    def before_volume_copy(
        self, context: Any, src_vol: Volume, dest_vol: Volume, remote: str | None = None
    ) -> None:
        self._leave_tandem(src_vol)
        super().before_volume_copy(context, src_vol, dest_vol, remote)

    def update_migrated_volume(
        self, ctxt: Any, volume: Volume, new_volume: Volume, original_volume_status: str
    ) -> Any:
        if self._tandem_disk(new_volume).show():  # A disk's volume must not be renamed.
            return {
                "_name_id": new_volume.name_id,
                "provider_location": new_volume.provider_location,
            }
        return super().update_migrated_volume(ctxt, volume, new_volume, original_volume_status)

    def unmanage(self, volume: Volume) -> None:
        self._leave_tandem(volume)
        self.remove_export(contexts.get_admin_context(), volume)
        super().unmanage(volume)

    def delete_volume(self, volume: Volume) -> Any:
        if not self._tandem_disk(volume).discard():
            return super().delete_volume(volume)
        self.remove_export(contexts.get_admin_context(), volume)
        deadline = Deadline(BUSY_SECONDS)
        while True:
            # Cinder would make a busy volume available again, but this one has lost its dirty data.
            with contextlib.suppress(exception.VolumeIsBusy):
                return super().delete_volume(volume)
            why = f"the array says that {volume.name} is busy: delete it again later"
            deadline.pause_or_raise(TandemError("volume", why))
