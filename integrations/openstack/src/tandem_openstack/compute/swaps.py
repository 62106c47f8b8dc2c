"""Storing a volume's new address as soon as the guest has switched to it.

Nova first has Cinder detach the old copy and complete the migration. If either failed, or
`nova-compute` ended meanwhile, the server's next boot would silently have the old copy.
"""

import json
from collections.abc import Callable
from typing import Any

from nova import objects

from ..api import Json
from .hooks import with_cinder_calls


def storing_early(stock: Callable[..., Any]) -> Callable[..., Any]:
    """Wraps `ComputeManager._swap_volume`, which runs on a copy of the service that has two hooks."""

    def swap(
        service: Any,
        context: Any,
        instance: Any,
        bdm: Any,
        connector: Json,
        old_id: str,
        new_volume: Json,
        resize_to: int,
        new_attachment: str | None,
        is_migration: bool,
    ) -> Any:
        new_connection: Json = {}

        def connect(*args: Any) -> Any:
            old, new = service._init_volume_connection(*args)
            nonlocal new_connection
            new_connection = new  # Nova's driver adds to it.
            return old, new

        def store() -> None:
            # Nova still needs the old attachment's id from its own copy of the record.
            stored = objects.BlockDeviceMapping.get_by_volume_and_instance(
                context, old_id, instance.uuid
            )
            # A migrated volume keeps its id.
            stored.volume_id = old_id if is_migration else new_volume["id"]
            stored.connection_info = json.dumps(new_connection | {"serial": stored.volume_id})
            stored.attachment_id = new_attachment
            stored.save()

        def delete_attachment(context: Any, attachment: str) -> None:
            if attachment == bdm.attachment_id:  # Nova can no longer undo the swap.
                store()
            service.volume_api.attachment_delete(context, attachment)

        hooked = with_cinder_calls(service, attachment_delete=delete_attachment)
        hooked._init_volume_connection = connect
        swapped = old_id, new_volume, resize_to, new_attachment, is_migration
        return stock(hooked, context, instance, bdm, connector, *swapped)

    return swap
