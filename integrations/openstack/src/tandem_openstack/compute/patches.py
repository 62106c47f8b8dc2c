"""The parts of Nova that no subclass can reach, and that are therefore replaced at start."""

import logging
import time
from collections.abc import Callable
from typing import Any

from nova.compute import manager
from nova.virt.libvirt import config, driver, migration

from .. import CAPTURED, CONNECTION_TYPE
from ..api import Json
from . import attachments, disks, rebuilds, swaps

LOG = logging.getLogger(__name__)

_stock_destination_xml = migration.get_updated_guest_xml
_stock_parse_disk = config.LibvirtConfigGuestDisk.parse_dom
_stock_boot_with_host = manager.ComputeManager._resume_guests_state
_stock_detach = manager.ComputeManager._detach_volume
_stock_disconnect = manager.ComputeManager._terminate_volume_connections


def _destination_xml(
    instance: Any, guest: Any, migrate_data: Any, *args: Any, **kwargs: Any
) -> str:
    stock = _stock_destination_xml(instance, guest, migrate_data, *args, **kwargs)
    return disks.mend_for_destination(guest.get_xml_desc(), stock, migrate_data.bdms)


def _parse_disk(self: Any, element: Any) -> None:
    """To unplug a disk, Nova parses it and prints it again, which fails for a unix socket."""
    _stock_parse_disk(self, element)
    if None in self.source_hosts:
        self.source_hosts = []


def _wait_before_thawing(self: Any, context: Any, mapping: list[Json]) -> None:
    """Nova would keep a quiesced guest frozen until its snapshots exist, which takes a drain."""

    def is_pending(snapshot_id: str) -> bool:
        snapshot = self.volume_api.get_snapshot(context, snapshot_id)
        return bool(snapshot["status"] == "creating" and snapshot["progress"] != CAPTURED)

    for device in mapping:
        while device.get("source_type") == "snapshot" and is_pending(device["snapshot_id"]):
            time.sleep(0.5)


def _with_volumes_here(stock: Callable[..., Any]) -> Callable[..., Any]:
    def step(self: Any, context: Any, instance: Any, *args: Any, **kwargs: Any) -> Any:
        attachments.bring_back(self, context, instance)
        return stock(self, context, instance, *args, **kwargs)

    return step


def _boot_with_host(self: Any, context: Any, instance: Any, net_info: Any) -> None:
    """An exception from here would stop `nova-compute`."""
    try:
        attachments.bring_back(self, context, instance)
    except Exception:
        LOG.exception("cannot attach the volumes of server %s here", instance.uuid)
        self._set_instance_obj_error_state(instance)
    else:
        _stock_boot_with_host(self, context, instance, net_info)


def _detach(self: Any, context: Any, bdm: Any, instance: Any, *args: Any, **kwargs: Any) -> None:
    """An evacuation and a rebuild call this too."""
    with attachments.ending_forgotten(self, context, instance, [bdm]):
        _stock_detach(self, context, bdm, instance, *args, **kwargs)


def _disconnect(self: Any, context: Any, instance: Any, bdms: Any) -> None:
    """A cold migration and a shelve call this once the guest is off."""
    with attachments.ending_forgotten(self, context, instance, bdms):
        _stock_disconnect(self, context, instance, bdms)


def apply() -> None:
    driver.VOLUME_DRIVERS[CONNECTION_TYPE] = f"{disks.__name__}.Volumes"
    migration.get_updated_guest_xml = _destination_xml
    config.LibvirtConfigGuestDisk.parse_dom = _parse_disk
    manager.ComputeManager._wait_for_snapshots_completion = _wait_before_thawing
    manager.ComputeManager._resume_guests_state = _boot_with_host
    manager.ComputeManager._detach_volume = _detach
    manager.ComputeManager._terminate_volume_connections = _disconnect
    rebuild = manager.ComputeManager._rebuild_volume_backed_instance
    manager.ComputeManager._rebuild_volume_backed_instance = rebuilds.patiently(rebuild)
    manager.ComputeManager._swap_volume = swaps.storing_early(manager.ComputeManager._swap_volume)
    # Each other way to boot a server where it is calls one of these before it reads its volumes.
    for name in ("_reboot_instance", "_power_on", "_get_rescue_image"):
        stock = getattr(manager.ComputeManager, name)
        setattr(manager.ComputeManager, name, _with_volumes_here(stock))
