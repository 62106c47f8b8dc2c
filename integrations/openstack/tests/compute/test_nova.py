"""The Nova driver against Nova's own code, so that a release which moves any of it is noticed."""

from types import SimpleNamespace
from unittest import mock

import pytest
from lxml import etree
from nova import objects
from nova.compute import manager
from nova.virt.libvirt import config, migration
from nova.virt.libvirt import driver as libvirt
from oslo_config import cfg

VOLUME = "0c0ffee0-0000-4000-8000-000000000001"


def connection(front_end, host):
    addresses = {"vhost_user": f"/{host}/a&b.vhost", "nbd": f"nbd+unix:///d?socket=/{host}/d.nbd"}
    data = {"front_end": front_end, "discard": True, "access_mode": "ro", **addresses}
    data |= {"qos_specs": {"read_iops_sec": "9"}, "enforced_qos": ["read_iops_sec"]}
    return {"driver_volume_type": "tandem", "serial": VOLUME, "data": data}


def disk_xml(driver, front_end):
    info, place = connection(front_end, "h1"), {"type": "disk", "dev": "vda", "bus": "virtio"}
    return driver._get_volume_driver(info).get_config(info, place).to_xml()


def test_a_vhost_user_disk_has_nothing_that_libvirt_refuses(driver):
    disk = etree.fromstring(disk_xml(driver, "vhost_user"))
    assert (disk.get("type"), disk.find("source").get("path")) == ("vhostuser", "/h1/a&b.vhost")
    assert not disk.xpath("serial | iotune | readonly | driver/@cache | driver/@discard")


def test_an_nbd_disk_keeps_its_settings_and_can_be_unplugged(driver):
    disk = etree.fromstring(disk_xml(driver, "nbd"))
    assert disk.xpath("source[@name='d']/host/@socket") == ["/h1/d.nbd"]
    parsed = config.LibvirtConfigGuestDisk()
    parsed.parse_dom(disk)
    assert parsed.readonly and etree.fromstring(parsed.to_xml()).findtext("serial") == VOLUME


@pytest.mark.parametrize("front_end", ["vhost_user", "nbd"])
def test_a_migrating_guest_keeps_its_shared_memory_and_gets_the_new_address(driver, front_end):
    def volume_config(_, info, place):
        return driver._get_volume_driver(info).get_config(info, place)

    with mock.patch.object(
        libvirt.LibvirtDriver, "_get_guest_memory_backing_config", return_value=None
    ):
        memory = driver._get_guest_memory_backing_config().to_xml()
    source = f"<domain>{memory}<devices>{disk_xml(driver, front_end)}</devices></domain>"
    mapping = objects.LibvirtLiveMigrateBDMInfo(serial=VOLUME, type="disk", dev="vda", bus="virtio")
    mapping.connection_info = connection(front_end, "h2")
    moved = migration.get_updated_guest_xml(
        SimpleNamespace(flavor=SimpleNamespace(extra_specs={})),
        SimpleNamespace(get_xml_desc=lambda **_: source),
        objects.LibvirtLiveMigrateData(
            bdms=[mapping], serial_listen_addr=None, serial_listen_ports=[]
        ),
        volume_config,
    )
    assert "/h2/" in moved and "/h1/" not in moved
    backing = etree.fromstring(moved).xpath(
        "memoryBacking/source/@type | memoryBacking/access/@mode"
    )
    assert backing == ["memfd", "shared"]


@pytest.mark.parametrize(("setting", "name"), [(None, "h7"), ("other", "other")])
def test_the_connector_names_the_tandem_host(driver, setting, name):
    cfg.CONF.set_override("host", "h7.example.net")
    cfg.CONF.set_override("host", setting, "tandem")
    with mock.patch.object(libvirt.LibvirtDriver, "get_volume_connector", return_value={"ip": 1}):
        assert driver.get_volume_connector(None) == {"ip": 1, "tandem_host": name}


def test_a_frozen_guest_is_thawed_once_every_snapshots_instant_is_fixed(driver):
    answers = [("creating", "0%"), ("creating", "captured"), ("available", "100%")]
    service = manager.ComputeManager.__new__(manager.ComputeManager)
    service.driver, service.volume_api = mock.Mock(), mock.Mock()
    service.volume_api.get_snapshot.side_effect = [{"status": s, "progress": p} for s, p in answers]
    mapping = [{"source_type": "snapshot", "snapshot_id": it} for it in ("cached", "plain")]
    with mock.patch.object(objects.ImageMeta, "from_instance"):
        service.unquiesce_instance(mock.Mock(), mock.Mock(), mapping)
    asked = [call.args[1] for call in service.volume_api.get_snapshot.call_args_list]
    assert asked == ["cached", "cached", "plain"] and service.driver.unquiesce.called
