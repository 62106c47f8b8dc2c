"""Letting a rebuild wait for the drains that its root volume needs."""

import json
import time
from collections.abc import Callable
from typing import Any

from nova.compute import utils
from nova.volume import cinder

from .. import CONNECTION_TYPE
from .hooks import with_cinder_calls


def _is_being_copied(context: Any, volume: str) -> bool:
    client, pending = cinder.cinderclient(context), {"status": "creating", "all_tenants": True}
    snapshots = client.volume_snapshots.list(search_opts=pending | {"volume_id": volume})
    volumes = client.volumes.list(search_opts=pending)
    return bool(snapshots) or any(it.source_volid == volume for it in volumes)


def patiently(stock: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps `ComputeManager._rebuild_volume_backed_instance`."""

    def rebuild(service: Any, context: Any, instance: Any, bdms: Any, image_id: str) -> None:
        def reimage(context: Any, volume: str, *args: Any, **kwargs: Any) -> None:
            """Nova's limit of 20 s for each GiB of the image begins when this returns."""
            service.volume_api.reimage_volume(context, volume, *args, **kwargs)
            while service.volume_api.get(context, volume)["status"] == "downloading":
                time.sleep(1)

        root = utils.get_root_bdm(context, instance, bdms)
        if json.loads(root.connection_info).get("driver_volume_type") != CONNECTION_TYPE:
            stock(service, context, instance, bdms, image_id)
            return
        # The detach would fail such a copy, and the reimage would then discard its data.
        while _is_being_copied(context, root.volume_id):
            time.sleep(1)
        stock(with_cinder_calls(service, reimage_volume=reimage), context, instance, bdms, image_id)

    return rebuild
