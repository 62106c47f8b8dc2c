"""What follows a live migration that Nova has forgotten. Cinder is a stand-in."""

import json
from unittest import mock

import pytest
from nova import exception, objects
from nova.compute import manager
from nova.virt import block_device
from nova.volume import cinder
from oslo_config import cfg

SERVER = "0c0ffee0-0000-4000-8000-000000000002"


class NovaGoesOn(Exception):
    """Ends Nova's own function at its first step."""


class Cinder:
    def __init__(self):
        self.hosts = {"source": "h1", "destination": "h2"}
        self.mapping = objects.BlockDeviceMapping()
        for name, field in self.mapping.fields.items():
            if field.nullable:
                setattr(self.mapping, name, None)
        self.mapping.source_type = self.mapping.destination_type = "volume"
        self.mapping.volume_id, self.mapping.no_device = "root", False
        self.mapping.delete_on_termination = False
        self.mapping.attachment_id = "destination"
        self.mapping.connection_info = json.dumps({"data": {"tandem_host": "h2"}})

    def volume(self, _):
        listed = [{"attachment_id": it, "server_id": SERVER} for it in self.hosts]
        return mock.Mock(attachments=listed)

    def attachment_get(self, _, name):
        return {"connection_info": {"data": {"tandem_host": self.hosts[name]}}}

    def attachment_create(self, _, volume, server, connector, mountpoint):
        assert set(self.hosts.values()) == {"h1"}, "this would be a migration, or a new guest"
        self.hosts["new"] = connector["tandem_host"]
        return {"id": "new"}

    def attachment_complete(self, _, name):
        assert name in self.hosts

    def attachment_delete(self, _, name):
        assert name != self.mapping.attachment_id, "Nova would forget the volume"
        del self.hosts[name]


@pytest.fixture
def service(driver, monkeypatch):
    cfg.CONF.set_override("host", "h1", "tandem")
    api = Cinder()
    service = mock.Mock(host="h1", driver=driver, volume_api=api)
    service.network_api.get_instance_nw_info.side_effect = NovaGoesOn
    service._delete_dangling_bdms.side_effect = NovaGoesOn
    service._get_instance_block_device_info.side_effect = NovaGoesOn
    for owner, name, answer in [
        (type(driver).__base__, "get_volume_connector", {}),
        (cinder, "cinderclient", mock.Mock(volumes=mock.Mock(get=api.volume))),
        (objects.BlockDeviceMappingList, "get_by_instance_uuid", [api.mapping]),
        (objects.BlockDeviceMapping, "save", None),
        (objects.Instance, "get_by_uuid", mock.Mock(host="h1")),
    ]:
        monkeypatch.setattr(owner, name, mock.Mock(return_value=answer))
    return service


def call(service, step, *arguments):
    getattr(manager.ComputeManager, step)(service, mock.Mock(), mock.Mock(uuid=SERVER), *arguments)


@pytest.mark.parametrize(
    "step",
    [
        ("_reboot_instance", None, "HARD"),
        ("_power_on",),
        ("_resume_guests_state", None),
        ("_get_rescue_image", "image"),
    ],
)
def test_a_server_boots_with_an_attachment_of_its_own_host(service, step, monkeypatch):
    monkeypatch.setattr(objects.ImageMeta, "from_image_ref", mock.Mock(side_effect=NovaGoesOn))
    with pytest.raises(NovaGoesOn):
        call(service, *step)
    api = service.volume_api
    assert (api.hosts, api.mapping.attachment_id) == ({"new": "h1"}, "new")
    assert json.loads(api.mapping.connection_info)["data"] == {"tandem_host": "h1"}


@pytest.mark.parametrize("lost", ["server", "attachment"])
def test_a_host_that_the_server_has_left_takes_nothing(service, lost):
    if lost == "server":
        objects.Instance.get_by_uuid.return_value.host = "h2"
    else:
        del service.volume_api.hosts["source"]
    with pytest.raises(exception.InvalidVolume, match="on another host"):
        call(service, "_power_on")
    api = service.volume_api
    assert api.hosts[api.mapping.attachment_id] == "h2"


def detach(service, server_host="h1"):
    """Gives the hosts of the attachments that are left."""
    api = service.volume_api
    api.get = mock.Mock(return_value={"shared_targets": False})
    api.attachment_delete = lambda _, name: api.hosts.pop(name)
    server = mock.Mock(uuid=SERVER, host=server_host)
    with mock.patch.object(manager.compute_utils, "notify_about_volume_attach_detach"):
        manager.ComputeManager._detach_volume(service, mock.Mock(), api.mapping, server, False)
    return api.hosts


@pytest.fixture
def unplug(monkeypatch):
    monkeypatch.setattr(cfg.CONF, "host", "h1")
    monkeypatch.setattr(block_device.DriverVolumeBlockDevice, "driver_detach", mock.Mock())
    return block_device.DriverVolumeBlockDevice.driver_detach


@pytest.mark.parametrize("has_booted", [True, False])
def test_a_detach_leaves_no_attachment(service, has_booted, unplug):
    if has_booted:
        with pytest.raises(NovaGoesOn):
            call(service, "_power_on")
    assert not detach(service) and unplug.called


def test_a_guest_that_refuses_a_detach_keeps_its_attachment(service, unplug):
    unplug.side_effect = exception.DeviceDetachFailed(device="vdb", reason="it is busy")
    with pytest.raises(exception.DeviceDetachFailed):
        detach(service)
    assert "source" in service.volume_api.hosts


@pytest.mark.parametrize("new_host", ["h2", "h3"])
def test_an_evacuation_leaves_no_old_attachment(service, new_host):
    cfg.CONF.set_override("host", new_host, "tandem")
    service.host = new_host
    assert not detach(service)


def test_a_cold_migration_leaves_only_its_reservation(service):
    api, server = service.volume_api, mock.Mock(uuid=SERVER, host="h1")
    api.attachment_create = lambda *_: {"id": "reserved"}
    api.attachment_delete = lambda _, name: api.hosts.pop(name)
    disconnect = manager.ComputeManager._terminate_volume_connections
    disconnect(service, mock.Mock(), server, [api.mapping])
    assert (api.hosts, api.mapping.attachment_id) == ({}, "reserved")
