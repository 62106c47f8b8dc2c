"""The parts of Nova that no subclass can reach, and that are therefore replaced at start."""

import time
from typing import Any

from nova.compute import manager
from nova.virt.libvirt import config, driver, migration

from .. import CAPTURED, CONNECTION_TYPE
from ..api import Json
from . import disks

_stock_destination_xml = migration.get_updated_guest_xml
_stock_parse_disk = config.LibvirtConfigGuestDisk.parse_dom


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


def apply() -> None:
    driver.VOLUME_DRIVERS[CONNECTION_TYPE] = f"{disks.__name__}.Volumes"
    migration.get_updated_guest_xml = _destination_xml
    config.LibvirtConfigGuestDisk.parse_dom = _parse_disk
    manager.ComputeManager._wait_for_snapshots_completion = _wait_before_thawing
