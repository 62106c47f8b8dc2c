"""Tandem's disks in a guest's libvirt definition."""

from typing import Any
from urllib.parse import parse_qs, urlsplit

from lxml import etree
from nova.virt.libvirt import config
from nova.virt.libvirt.volume import volume

from .. import NBD, VHOST_USER
from ..api import Json

# For this long QEMU holds a guest's requests while Tandem's daemon is away, and then fails them.
NBD_RECONNECT_SECONDS = 3600


class GuestDisk(config.LibvirtConfigGuestDisk):
    def __init__(self, stock: Any, data: Json) -> None:
        self.__dict__.update(vars(stock))
        self._data = data
        if data["front_end"] == VHOST_USER:
            self.source_type = "vhostuser"
            # libvirt refuses these here. Tandem itself has the serial number, and refuses writes.
            self.serial = self.driver_discard = None
            self.driver_cache: str | None = None
            self.readonly = False
            for spec in data["enforced_qos"]:
                setattr(self, f"disk_{spec}", None)
        else:
            # Every write is durable when it is answered, so the guest need send no flushes.
            self.source_type, self.driver_cache = "network", "directsync"

    def format_dom(self) -> Any:
        disk = super().format_dom()
        if self.source_type == "vhostuser":
            source = etree.SubElement(disk, "source", type="unix", path=self._data[VHOST_USER])
            etree.SubElement(source, "reconnect", enabled="yes", timeout="1")
        else:
            uri = urlsplit(self._data[NBD])
            socket = parse_qs(uri.query)["socket"][0]
            source = etree.SubElement(disk, "source", protocol="nbd", name=uri.path.lstrip("/"))
            etree.SubElement(source, "host", transport="unix", socket=socket)
            etree.SubElement(source, "reconnect", delay=str(NBD_RECONNECT_SECONDS))
        return disk


class Volumes(volume.LibvirtBaseVolumeDriver):
    def __init__(self, host: Any) -> None:
        super().__init__(host, is_block_dev=False)

    def get_config(self, connection_info: Json, disk_info: Json) -> GuestDisk:
        return GuestDisk(super().get_config(connection_info, disk_info), connection_info["data"])


def share_memory(backing: Any) -> Any:
    """A vhost-user disk needs a guest whose memory Tandem's daemon can map."""
    if backing.find("source") is None and backing.find("hugepages") is None:
        etree.SubElement(backing, "source", type="memfd")
    if backing.find("access") is None:
        etree.SubElement(backing, "access", mode="shared")
    return backing


class SharedMemory(config.LibvirtConfigGuestMemoryBacking):
    def format_dom(self) -> Any:
        return share_memory(super().format_dom())


def mend_for_destination(source_xml: str, destination_xml: str, mappings: Any) -> str:
    """Nova strips a migrating guest's shared memory, and skips disks that have no serial number."""
    domain = etree.fromstring(destination_xml)
    if etree.fromstring(source_xml).find("memoryBacking/access[@mode='shared']") is not None:
        share_memory(domain.find("memoryBacking"))
    sources = "devices/disk[@type='vhostuser'][alias/@name=$alias]/source"
    for mapping in mappings:
        for source in domain.xpath(sources, alias=config.make_libvirt_device_alias(mapping.serial)):
            source.set("path", mapping.connection_info["data"][VHOST_USER])
    return str(etree.tostring(domain, encoding="unicode"))
