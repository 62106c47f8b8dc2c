"""Bringing a server's volumes back from the destination of a live migration that Nova has forgotten.

Nova stores the destination's attachment before it migrates, and only the memory of the source's
`nova-compute` has the one to go back to. Tandem's addresses hold on one host only.
"""

from typing import Any

from nova import exception, objects
from nova.virt import block_device
from nova.volume import cinder

from .. import HOST_KEY
from ..api import Json


def _is_elsewhere(connection_info: Json | None, here: str) -> bool:
    """Other drivers' connections name no host, and nor do those that 0.4.0 made."""
    return bool((connection_info or {}).get("data", {}).get(HOST_KEY, here) != here)


def bring_back(service: Any, context: Any, instance: Any) -> None:
    """Call this only before a boot, since the address may be a new one, which old memory must not get."""
    mappings = objects.BlockDeviceMappingList.get_by_instance_uuid(context, instance.uuid)
    for device in block_device.convert_all_volumes(*mappings):
        if _is_elsewhere(device["connection_info"], service.driver.tandem_host):
            _reattach(service, context, instance, device)


def _reattach(service: Any, context: Any, instance: Any, device: Any) -> None:
    api, volume = service.volume_api, device.volume_id
    # Nova's own calls give one attachment for each server, or only those of the caller's project.
    listed = cinder.cinderclient(context).volumes.get(volume).attachments
    ids = [it["attachment_id"] for it in listed if it["server_id"] == instance.uuid]
    connections = {it: api.attachment_get(context, it)["connection_info"] for it in ids}
    own = [it for it in ids if not _is_elsewhere(connections[it], service.driver.tandem_host)]
    # A request can reach this host late, when the server has been evacuated.
    if not own or objects.Instance.get_by_uuid(context, instance.uuid).host != service.host:
        why = f"volume {volume} is attached on another host: cold-migrate its server"
        raise exception.InvalidVolume(reason=why)

    # Nova forgets a volume whose stored attachment is gone, so that one must exist at every step.
    device["attachment_id"] = own[0]
    device.save()
    for it in ids:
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
