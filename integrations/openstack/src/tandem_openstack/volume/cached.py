"""Tandem in front of another Cinder driver's volumes."""

import abc
import contextlib
import functools
import math
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from cinder import context as contexts
from cinder import exception
from cinder.objects.snapshot import Snapshot
from cinder.objects.volume import Volume
from cinder.volume import configuration, driver, volume_types
from oslo_config import cfg

from .. import CAPTURED, CONNECTION_TYPE, HOST_KEY, NBD, VHOST_USER
from ..api import Api, Deadline, Json, TandemError
from ..disk import Disk, tolerating
from . import records
from .locks import lock
from .records import is_awaited, users_of
from .threads import Threads
from .uploads import ConfirmedUploads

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


def attached_during_migration(volume: Volume) -> TandemError:
    why = f"volume {volume.id} was attached during its migration, and stays where it is"
    return TandemError("attached-again", why)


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
        self._tandem_threads = Threads()
        # The ids of the volumes that the array's driver is migrating.
        self._tandem_moving: set[str] = set()
        # For each volume that Cinder is copying to another back end, its attachments until then.
        self._tandem_earlier_connections: dict[str, set[str]] = {}
        # The locks of each reimage from a snapshot, by the id of its temporary volume.
        self._tandem_reimages: dict[str, contextlib.ExitStack] = {}

    @abc.abstractmethod
    def _prepare_for_tandem(self, volume: Volume) -> Json:
        """Makes the volume fit to become a disk, and returns the fields of `disk add`."""

    @abc.abstractmethod
    def _size_past_tandem(self, volume: Volume) -> int:
        """How many GiB a copy needs, in order to have all that a guest can have written."""

    def _make_room_for_tandem(self, volume: Volume, new_size: int) -> None:
        """Grows a disk's volume before `disk resize`, on an array where Tandem cannot."""

    def _take_back_tandems_room(self, volume: Volume, removed: Json | None) -> None:
        """Gives a plain volume its size again. `removed` is its disk, if that has just gone."""

    def _alone_with_tandem(
        self, volume: Volume, deadline: Deadline
    ) -> contextlib.AbstractContextManager[None]:
        """Keeps out whatever the array does to a volume for the sake of another."""
        return contextlib.nullcontext()

    def _check_copy_past_tandem(self, volume: Volume) -> None:
        """Fails if Cinder's own copy, which has just the size that it lists, would lose data."""
        self._check_size_past_tandem(volume, volume.size)

    def _empty_past_tandem(self, volume: Volume) -> None:
        """Runs before Cinder copies over a volume, for an array where that copy leaves out zeros."""

    def _tandem_disk(self, volume: Volume, *, in_a_hurry: bool = False) -> Disk:
        seconds = self.configuration.tandem_attach_timeout if in_a_hurry else math.inf
        return Disk(self._tandem_api, lock, records.disk_name(volume), Deadline(seconds))

    def _leave_tandem(self, volume: Volume, *, in_a_hurry: bool = False) -> None:
        disk = self._tandem_disk(volume, in_a_hurry=in_a_hurry)
        with contextlib.nullcontext() if in_a_hurry else self._tandem_threads.for_a_copy():
            disk.remove(
                lambda: bool(users_of(volume)),
                functools.partial(self._alone_with_tandem, volume, disk.deadline),
                functools.partial(self._take_back_tandems_room, volume),
            )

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
            records.delete_failed_destination(volume)
            raise

    def _is_for_tandem(self, volume: Volume, connector: Json) -> bool:
        """Whether this connection gets a disk. Any other gets the array's own volume."""
        types = {records.connection_type(it) for it in records.attachments_of(volume)} - {None}
        # A guest keeps its kind of connection when it migrates. A volume can have `multiattach`
        # from before its back end had this driver, and only the array can serve several hosts.
        is_fit = types == {CONNECTION_TYPE} if types else not volume.multiattach
        return is_fit and bool(connector.get(HOST_KEY))

    def _connect_with_or_without_tandem(self, volume: Volume, connector: Json) -> Any:
        if not self._is_for_tandem(volume, connector):
            self._leave_tandem(volume, in_a_hurry=is_awaited(volume))
            if volume.status == "backing-up":
                self._check_size_past_tandem(volume, volume.size)
            return super().initialize_connection(volume, connector)
        host = connector[HOST_KEY]
        if volume.encryption_key_id and self._tandem_front_end == VHOST_USER:
            raise exception.InvalidVolume(reason="QEMU cannot decrypt a vhost-user disk: use NBD")
        addresses = self._connect_to_tandem(volume, host, connector)
        records.make_unique(connector)
        data = {NBD: addresses[NBD], VHOST_USER: addresses[VHOST_USER], "discard": True}
        data |= {"front_end": self._tandem_front_end, "volume_id": volume.id, HOST_KEY: host}
        data["enforced_qos"] = list(self._qos_for_tandem(volume))
        return {"driver_volume_type": CONNECTION_TYPE, "data": data}

    def _connect_to_tandem(self, volume: Volume, host: str, connector: Json) -> Json:
        disk = self._tandem_disk(volume, in_a_hurry=True)
        with disk.reimaging(), disk.attaching():
            users = users_of(volume)
            if users and records.has_several_servers(volume):
                why = "a server has it through Tandem: detach it there, and then attach it to both"
                raise exception.InvalidVolume(reason=why)
            # Nova deletes the old attachment before it connects the new, except in a live migration.
            if any(it.host != host for it in users):
                return disk.begin_migration(host, users)
            if users:
                return disk.run("attach", host=host)
            if not disk.show():
                records.check_has_not_moved(volume)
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
        if records.has_switched_to_new_copy(volume):
            # The migration could not end if this failed. The old copy's deletion does all of it.
            return True  # Cinder then leaves the export too.
        disk = self._tandem_disk(volume, in_a_hurry=True)
        with disk.attaching():
            if not disk.show():
                return super().terminate_connection(volume, connector, **kwargs)
            if not connector:  # an administrator's forced detach
                disk.disconnect(None, [])
            elif host := connector.get(HOST_KEY):
                ending = records.attachment_with(volume, connector)
                disk.disconnect(host, [it for it in users_of(volume) if it.id != ending])

    @contextlib.contextmanager
    def _held_still_by_tandem(
        self, volume: Volume, size: int, on_capture: Callable[[], None] = lambda: None
    ) -> Iterator[Callable[[], None]]:
        """Lets the array make a copy that Cinder lists with `size` GiB. See `Disk.holding_still`.

        An extend does not wait for this, since Cinder cannot evacuate a volume that is `extending`.
        """

        def confirm() -> None:
            self._check_size_past_tandem(volume, size)
            confirm_instant()

        with self._tandem_threads.for_a_copy():
            self._check_size_past_tandem(volume, size)
            with self._tandem_disk(volume).holding_still(on_capture) as confirm_instant:
                yield confirm

    def _copy_through_tandem(
        self,
        volume: Volume,
        size: int,
        make: Callable[[], Any],
        undo: Callable[[], object],
        on_capture: Callable[[], None] = lambda: None,
    ) -> Any:
        """For a snapshot or a clone, which Cinder lets nobody use until the driver has returned."""
        with self._held_still_by_tandem(volume, size, on_capture) as confirm:
            result = make()
            try:
                confirm()
            except Exception:
                undo()
                raise
            return result

    def _check_size_past_tandem(self, volume: Volume, size: int) -> None:
        """A guest can write to all of a volume, but Cinder keeps only the size that it lists.

        That is too small if the request is older than an extend, or a crash has interrupted one.
        """
        if (real := self._size_past_tandem(volume)) > size:
            raise TandemError(
                "wrong-size",
                f"volume {volume.id} has grown to {real} GiB, and this request is for {size}: "
                f"ask again, but first extend the volume to {real} GiB if Cinder lists it with less",
            )

    def create_snapshot(self, snapshot: Snapshot) -> Any:
        def note_capture() -> None:
            snapshot.progress = CAPTURED
            snapshot.save()

        return self._copy_through_tandem(
            snapshot.volume,
            snapshot.volume_size,
            make=functools.partial(super().create_snapshot, snapshot),
            undo=lambda: self.delete_snapshot(snapshot),
            on_capture=note_capture,
        )

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> Any:
        return self._copy_through_tandem(
            src_vref,
            min(src_vref.size, volume.size),
            make=functools.partial(super().create_cloned_volume, volume, src_vref),
            undo=lambda: self.delete_volume(volume),
        )

    def copy_volume_to_image(
        self, context: Any, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        with self._held_still_by_tandem(volume, volume.size) as confirm:
            glance = ConfirmedUploads(image_service, confirm)
            self._upload_past_tandem(context, volume, glance, image_meta)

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
            # An error here would leave the volume `backing-up`. The connection tries again.
            with tolerating("unavailable"):
                self._leave_tandem(volume)
        return super().get_backup_device(context, backup)

    def extend_volume(self, volume: Volume, new_size: int) -> None:
        disk = self._tandem_disk(volume)
        with disk.attaching():
            if not disk.show():
                self._extend_past_tandem(volume, int(new_size))
                return
            if self._tandem_front_end == NBD and users_of(volume):
                why = "QEMU cannot grow an NBD disk: detach the volume first"
                raise exception.InvalidVolume(reason=why)
            self._make_room_for_tandem(volume, new_size)
            disk.run("resize", size=int(new_size) * GIB)

    def _extend_past_tandem(self, volume: Volume, new_size: int) -> None:
        """The array's driver sets the size that it is given, even if the volume has more."""
        records.check_has_not_moved(volume)
        self._take_back_tandems_room(volume, None)
        self._check_size_past_tandem(volume, new_size)
        if self._is_short_past_tandem(volume, new_size):
            super().extend_volume(volume, new_size)

    def _is_short_past_tandem(self, volume: Volume, size: int) -> bool:
        return self._size_past_tandem(volume) < size

    def revert_to_snapshot(self, context: Any, volume: Volume, snapshot: Snapshot) -> None:
        self._leave_tandem(volume)
        super().revert_to_snapshot(context, volume, snapshot)

    @contextlib.contextmanager
    def _reimaging_past_tandem(self, context: Any, volume: Volume) -> Iterator[None]:
        """Cinder lets a volume be attached while it gets an image. Such an attach has to wait.

        Nova does not wait for a drain here. So each array's driver must discard the disk, and only
        once it has fetched the image, since a failed fetch must lose nothing. The RBD driver does
        that by calling `delete_volume`.
        """
        disk = self._tandem_disk(volume)
        with disk.reimaging():
            # Before the wait, in which a guest could write and leave.
            disk.check_not_in_use(bool(users_of(volume)))
            if records.was_attached_since(volume, context.timestamp):
                raise TandemError(
                    "attached-again",
                    f"a server has used volume {volume.id} since its reimage was asked for, so it "
                    "keeps its data: reset its state, and ask again if that data is not wanted",
                )
            with disk.copying(), disk.attaching():
                disk.check_not_in_use(bool(users_of(volume)))
                records.check_was_not_extended(volume)  # It would be made anew with its old size.
                yield

    def _create_temp_volume_from_snapshot(
        self, context: Any, volume: Volume, *args: Any, **kwargs: Any
    ) -> Any:
        """Cinder reimages a volume from a snapshot by itself, and reverts it too if the array
        cannot. It copies from a temporary volume that it marks `in-use`. The driver hears only of
        that volume's making and its deletion."""
        with contextlib.ExitStack() as locks:
            is_reimage = kwargs.get("status") == "in-use"
            if is_reimage:
                locks.enter_context(self._reimaging_past_tandem(context, volume))
                # Old data would stay past the end of Cinder's copy.
                self._check_size_past_tandem(volume, volume.size)
            source = super()._create_temp_volume_from_snapshot(context, volume, *args, **kwargs)
            if is_reimage:
                try:
                    self._empty_past_tandem(volume)
                except Exception:
                    self.delete_volume(source)
                    source.destroy()
                    raise
                self._tandem_reimages[source.id] = locks.pop_all()
            return source

    def copy_image_to_volume(self, context: Any, volume: Volume, *args: Any, **kwargs: Any) -> None:
        with self._reimaging_past_tandem(context, volume):
            super().copy_image_to_volume(context, volume, *args, **kwargs)

    def copy_image_to_encrypted_volume(
        self, context: Any, volume: Volume, *args: Any, **kwargs: Any
    ) -> None:
        with self._reimaging_past_tandem(context, volume):
            super().copy_image_to_encrypted_volume(context, volume, *args, **kwargs)

    @contextlib.contextmanager
    def _unless_back_in_tandem(self, volume: Volume) -> Iterator[None]:
        """Fails a migration whose volume has been attached since it began, and keeps guests out."""
        disk = self._tandem_disk(volume)
        with disk.attaching():
            if disk.show():
                raise attached_during_migration(volume)
            yield

    @contextlib.contextmanager
    def _unless_changed_past_tandem(self, volume: Volume) -> Iterator[None]:
        """Guards the step that gives up the old copy of a volume. An extend fails that too.

        Nothing may fail the migration afterwards, or Cinder would go on naming the old copy.
        """
        with self._unless_back_in_tandem(volume):
            self._check_size_past_tandem(volume, volume.size)
            yield
            records.note_move(volume)

    def migrate_volume(self, context: Any, volume: Volume, host: Json) -> Any:
        if users_of(volume):
            return False, None  # The array would move it without its dirty data, so Nova copies it.
        with self._tandem_disk(volume).copying():
            self._leave_tandem(volume)
            self._check_size_past_tandem(volume, volume.size)
            self._tandem_moving.add(volume.id)
            try:
                has_moved, changes = super().migrate_volume(context, volume, host)
            finally:
                self._tandem_moving.remove(volume.id)
            if has_moved and volume.migration_status != "completing":  # It is the same copy.
                with self._unless_back_in_tandem(volume):
                    records.note_move(volume)
            return has_moved, changes

    def before_volume_copy(
        self, context: Any, src_vol: Volume, dest_vol: Volume, remote: str | None = None
    ) -> None:
        self._leave_tandem(src_vol)
        self._check_copy_past_tandem(src_vol)
        self._tandem_earlier_connections[src_vol.id] = records.connection_ids(src_vol)
        super().before_volume_copy(context, src_vol, dest_vol, remote)

    def after_volume_copy(
        self, context: Any, src_vol: Volume, dest_vol: Volume, remote: str | None = None
    ) -> None:
        super().after_volume_copy(context, src_vol, dest_vol, remote)
        with self._unless_changed_past_tandem(src_vol):
            # No lock is held during Cinder's copy, so a backup may have removed a guest's disk.
            if records.connection_ids(src_vol) - self._tandem_earlier_connections.pop(src_vol.id):
                raise attached_during_migration(src_vol)

    def update_migrated_volume(
        self, ctxt: Any, volume: Volume, new_volume: Volume, original_volume_status: str
    ) -> Any:
        # A disk's volume must not be renamed. Asking Tandem could fail the migration's last step.
        if records.connection_ids(new_volume):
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
        if locks := self._tandem_reimages.pop(volume.id, None):
            locks.close()
        if volume.id in self._tandem_moving:  # The array's driver has copied it to another pool.
            with self._unless_changed_past_tandem(volume):
                return super().delete_volume(volume)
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
