"""Nova's own rebuild of a server's root volume. Cinder and libvirt are stand-ins."""

import contextlib
import json
from collections.abc import Iterator
from typing import Any
from unittest import mock

import pytest
from nova.compute import manager
from nova.volume import cinder

from tandem_openstack import CONNECTION_TYPE
from tandem_openstack.compute import rebuilds


@pytest.mark.parametrize("connection, looks", [(CONNECTION_TYPE, 3), ("rbd", 0)])
@pytest.mark.parametrize("end", ["reserved", "error"])
def test_a_rebuild_waits_for_copies_and_then_for_its_reimage(
    driver: Any, monkeypatch: pytest.MonkeyPatch, connection: str, looks: int, end: str
) -> None:
    @contextlib.contextmanager
    def wait_for_event(*_: object, **__: object) -> Iterator[None]:
        yield
        seen.append(api.get.call_count)  # Nova's time limit begins here.

    seen: list[int] = []
    root = mock.Mock(connection_info=json.dumps({"driver_volume_type": connection}))
    monkeypatch.setattr(manager.compute_utils, "get_root_bdm", lambda *_: root)
    monkeypatch.setattr(rebuilds.time, "sleep", lambda _: None)
    client = mock.Mock()
    client.volume_snapshots.list.side_effect = [["snapshot"], [], []]
    clones = [mock.Mock(source_volid=it) for it in (root.volume_id, "other")]
    client.volumes.list.side_effect = [[], clones, clones[1:]]
    monkeypatch.setattr(cinder, "cinderclient", lambda _: client)
    service = object.__new__(manager.ComputeManager)
    service.driver, service.image_api = mock.Mock(), mock.Mock(get=lambda *_: {"size": 1})
    service.virtapi = mock.Mock(wait_for_instance_event=wait_for_event)
    service.volume_api = api = mock.MagicMock()
    api.get.side_effect = [{"status": it} for it in ("downloading", "downloading", end)]
    api.attachment_delete.side_effect = lambda *_: seen.append(client.volumes.list.call_count)

    service._rebuild_volume_backed_instance(mock.Mock(), mock.Mock(), [root], "image")
    assert api.reimage_volume.call_count == 1 and seen == [looks, looks]
