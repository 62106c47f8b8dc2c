"""Bringing a server's volumes back from the destination of a live migration that Nova has forgotten.

Nova stores the destination's attachment before it migrates, and only the memory of the source's
`nova-compute` has the one to go back to. Tandem's addresses hold on one host only.
"""

import contextlib
import logging
from collections.abc import Iterator, Sequence
from typing import Any

from nova import exception, objects
from nova.virt import block_device
from nova.volume import cinder

from .. import HOST_KEY
from ..api import Json

LOG = logging.getLogger(__name__)


def _host_of(connection_info: Json | None) -> str | None:
    """Other drivers' connections name no host, and nor do those that 0.4.0 made."""
    host: str | None = (connection_info or {}).get("data", {}).get(HOST_KEY)
    return host


def _is_elsewhere(connection_info: Json | None, here: str) -> bool:
    return _host_of(connection_info) not in (None, here)


def _connections(service: Any, context: Any, instance: Any, volume: str) -> dict[str, Json]:
    """By attachment. Nova's own calls give one for each server, or only the caller's project's."""
    listed = cinder.cinderclient(context).volumes.get(volume).attachments
    ids = [it["attachment_id"] for it in listed if it["server_id"] == instance.uuid]
    return {it: service.volume_api.attachment_get(context, it)["connection_info"] for it in ids}


@contextlib.contextmanager
def ending_forgotten(
    service: Any, context: Any, instance: Any, mappings: Sequence[Any]
) -> Iterator[None]:
    """Wraps a step that deletes the stored attachments, and then deletes the source's as well.

    Those must stay until the step has succeeded, since a guest may refuse to give up its disk.
    """
    forgotten: list[str] = []
    for device in block_device.convert_all_volumes(*mappings):
        host = _host_of(device["connection_info"])
        # An evacuation runs on another host than the server's, and so always has to look.
        if host and (host != service.driver.tandem_host or instance.host != service.host):
            connections = _connections(service, context, instance, device.volume_id)
            forgotten += [it for it in connections if _is_elsewhere(connections[it], host)]
    yield
    for it in forgotten:
        try:
            service.volume_api.attachment_delete(context, it)
        except Exception:
            # Nova has yet to store its next attachment, and would otherwise forget the volume.
            LOG.exception("cannot delete attachment %s of server %s", it, instance.uuid)


def bring_back(service: Any, context: Any, instance: Any) -> None:
    """Call this only before a boot, since the address may be a new one, which old memory must not get."""
    mappings = objects.BlockDeviceMappingList.get_by_instance_uuid(context, instance.uuid)
    for device in block_device.convert_all_volumes(*mappings):
        if _is_elsewhere(device["connection_info"], service.driver.tandem_host):
            _reattach(service, context, instance, device)


def _reattach(service: Any, context: Any, instance: Any, device: Any) -> None:
    api, volume = service.volume_api, device.volume_id
    connections = _connections(service, context, instance, volume)
    own = [
        it for it in connections if not _is_elsewhere(connections[it], service.driver.tandem_host)
    ]
    # A request can reach this host late, when the server has been evacuated.
    if not own or objects.Instance.get_by_uuid(context, instance.uuid).host != service.host:
        why = f"volume {volume} is attached on another host: cold-migrate its server"
        raise exception.InvalidVolume(reason=why)

    # Nova forgets a volume whose stored attachment is gone, so that one must exist at every step.
    device["attachment_id"] = own[0]
    device.save()
    for it in connections:
        if it not in own:
            api.attachment_delete(context, it)
    # This gives the old address if the disk never left, so a guest that runs here keeps it.
    connector = service.driver.get_volume_connector(instance)
    new = api.attachment_create(context, volume, instance.uuid, connector, device["mount_device"])
    api.attachment_complete(context, new["id"])
    device["attachment_id"] = new["id"]
    device.refresh_connection_info(context, instance, api, service.driver)
    for it in own:
        api.attachment_delete(context, it)
