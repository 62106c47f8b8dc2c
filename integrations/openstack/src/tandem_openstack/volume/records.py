"""What Cinder's database says of a volume."""

import contextlib
import uuid
from datetime import datetime
from typing import Any

from cinder import context as contexts
from cinder import db, exception, objects
from cinder.objects.volume import Volume
from oslo_utils import timeutils

from .. import CONNECTION_TYPE, HOST_KEY, NBD
from ..api import Json
from ..disk import Attachment


def disk_name(volume: Volume) -> str:
    """The name that the volume's disk has, if there is one.

    After a migration, Cinder may give the new copy the name of the old one, which it has yet to
    delete. An array's names are for one pool, but a disk's is for the whole cluster. So the record
    of the old copy gets a name that no disk has.
    """
    if volume.name_id != volume.id:
        with contextlib.suppress(exception.VolumeNotFound):
            namesake = Volume.get_by_id(contexts.get_admin_context(), volume.name_id)
            if namesake.name_id == volume.name_id:
                return f"{volume.id}-old-copy"
    return str(volume.name_id)


def check_has_not_moved(volume: Volume) -> None:
    """Fails if a migration has made another copy of the volume the real one since it was read."""
    now = Volume.get_by_id(contexts.get_admin_context(), volume.id)
    if now.host != volume.host or now.migration_status == "completing":
        why = "it is moving to another back end: ask again once its migration has ended"
        raise exception.InvalidVolume(reason=why)


def check_was_not_extended(volume: Volume) -> None:
    if Volume.get_by_id(contexts.get_admin_context(), volume.id).size > volume.size:
        raise exception.InvalidVolume(reason="it was extended after this request: ask again")


def note_move(volume: Volume) -> None:
    """Makes `check_has_not_moved` fail at once. Cinder records the new place only later."""
    volume.migration_status = "completing"
    volume.save()


def attachments_of(volume: Volume) -> list[Any]:
    """Read afresh, since the volume's own list is from before any lock was taken."""
    admin = contexts.get_admin_context()
    return list(objects.VolumeAttachmentList.get_all_by_volume_id(admin, volume.id))


def connection_type(attachment: Any) -> str | None:
    return (attachment.connection_info or {}).get("driver_volume_type")


def users_of(volume: Volume) -> list[Attachment]:
    """The attachments that have been given one of Tandem's addresses."""
    return [
        Attachment(it.id, it.connector[HOST_KEY], it.connection_info[NBD])
        for it in attachments_of(volume)
        if connection_type(it) == CONNECTION_TYPE
    ]


def _connections_ever(volume: Volume) -> list[Any]:
    """Every attachment with which a server has connected. Cinder keeps the rows of deleted ones."""
    everything = contexts.get_admin_context(read_deleted="yes")
    rows = db.volume_attachment_get_all(everything, filters={"volume_id": volume.id})
    return [it for it in rows if it.instance_uuid and it.attach_time]


def connection_ids(volume: Volume) -> set[str]:
    return {it.id for it in _connections_ever(volume)}


def was_attached_since(volume: Volume, request_time: datetime) -> bool:
    """Whether a server has connected since the request that carries this copy of the record.

    Every attach changes the volume's status. So does a mere reservation, which only the times can
    tell from it.
    """
    if Volume.get_by_id(contexts.get_admin_context(), volume.id).status == volume.status:
        return False
    since = timeutils.normalize_time(request_time)
    return any(it.attach_time >= since for it in _connections_ever(volume))


def has_several_servers(volume: Volume) -> bool:
    """The attachment that is being connected counts too, since Cinder has stored it already."""
    servers = {it.instance_uuid for it in attachments_of(volume)}
    return bool(volume.multiattach) and len(servers) > 1


def make_unique(connector: Json) -> None:
    """Cinder stores the connector after the driver's call, and a detach names nothing else."""
    connector["tandem_attachment"] = str(uuid.uuid4())


def attachment_with(volume: Volume, connector: Json) -> str | None:
    """The id of the attachment that a detach with this connector ends.

    Stored connectors need not be unique. A guess goes to an attachment that was never given an
    address, so that a guest keeps its disk until the last attachment on its host is deleted.
    """
    host = connector[HOST_KEY]
    on_host = [it for it in attachments_of(volume) if (it.connector or {}).get(HOST_KEY) == host]
    on_host.sort(key=lambda it: (it.connector != connector, bool(connection_type(it))))
    return on_host[0].id if on_host else None


def has_switched_to_new_copy(volume: Volume) -> bool:
    """Whether Nova has copied the volume for a migration, and its one server now uses that copy."""
    servers = {it.instance_uuid for it in attachments_of(volume)}
    if volume.migration_status != "migrating" or len(servers) != 1:
        return False
    admin = contexts.get_admin_context()
    return any(
        it.attach_status == "attached" and it.volume.migration_status == f"target:{volume.id}"
        for it in objects.VolumeAttachmentList.get_all_by_instance_uuid(admin, *servers)
    )


def is_awaited(volume: Volume) -> bool:
    """Whether a connection to the volume is for another service, which waits only for a minute."""
    return volume.status not in ("downloading", "reverting")


def delete_failed_destination(volume: Volume) -> None:
    """Nova never learns the id of an attachment that it failed to make, so it cannot delete it."""
    attachments = attachments_of(volume)
    servers = {it.instance_uuid for it in attachments if connection_type(it)}
    for it in attachments:
        if it.attach_status == "reserved" and it.instance_uuid in servers:
            volume.finish_detach(it.id)
