"""Nova's own swap of a volume in use. Cinder and libvirt are stand-ins."""

import json
from typing import Any
from unittest import mock

import pytest
from nova import objects
from nova.compute import manager


@pytest.mark.parametrize("is_migration", [True, False])
@pytest.mark.parametrize("step", ["swap_volume", "attachment_delete"])
def test_a_failed_swap_leaves_the_address_that_the_guest_uses(
    driver: Any, monkeypatch: pytest.MonkeyPatch, is_migration: bool, step: str
) -> None:
    def load(*_: object) -> Any:
        record = objects.BlockDeviceMapping(**stored)
        record.obj_reset_changes()
        return record

    stored = {"volume_id": "old", "attachment_id": "old", "device_name": "/dev/vdb"}
    stored["connection_info"] = json.dumps({"data": "old"})
    mappings = objects.BlockDeviceMapping
    monkeypatch.setattr(mappings, "get_by_volume_and_instance", load)
    monkeypatch.setattr(mappings, "save", lambda it: stored.update(it.obj_get_changes()))
    monkeypatch.setattr(manager.compute_utils, "notify_about_volume_swap", mock.Mock())
    service = object.__new__(manager.ComputeManager)
    service.host, service.driver = "h1", mock.Mock()
    service.volume_api = api = mock.Mock()
    status = "migrating" if is_migration else None
    api.get = lambda _, it: {"id": it, "size": 1, "migration_status": status}
    api.attachment_update.return_value = {"connection_info": {"data": "new"}}
    getattr(service.driver if step == "swap_volume" else api, step).side_effect = TimeoutError

    with pytest.raises(TimeoutError):
        service._do_swap_volume(mock.Mock(), "old", "new", mock.Mock(), "new")
    in_use = "old" if step == "swap_volume" else "new"
    assert json.loads(stored["connection_info"])["data"] == stored["attachment_id"] == in_use
    assert stored["volume_id"] == ("old" if is_migration else in_use)
