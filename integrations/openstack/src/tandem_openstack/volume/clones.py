"""Keeps Cinder's flattens from damaging clones of clones.

librbd opens an image's ancestors once, and does not hear that one of them has been flattened. That
can delete the snapshot behind it, which the clone then reads as zeros, and a flatten, an upload or
a backup of the clone keeps those. So only an image that has no clones is ever flattened.
"""

import contextlib
from typing import Any

from cinder.objects.volume import Volume
from cinder.volume.drivers import rbd

from ..api import Deadline
from .locks import lock


class ClonesFirst(rbd.RBDDriver):
    def _between_flattens(
        self, image: str, pool: str | None = None, deadline: Deadline | None = None
    ) -> contextlib.AbstractContextManager[None]:
        """Take this after a disk's locks, and a parent's before its clone's."""
        name = f"tandem-flattening-{pool or self.configuration.rbd_pool}-{image}"
        return lock(name, deadline or Deadline())

    def _clones_to_flatten_first(self, pool: str, name: str) -> set[tuple[str, str]] | None:
        """None if the image is gone or has no parent, so that it needs no flatten."""
        try:
            with rbd.RBDVolumeProxy(self, name, pool=pool, read_only=True) as image:
                image.parent_info()
                return set(image.list_children())
        except self.rbd.ImageNotFound:
            return None

    def _flatten(self, pool: str, volume_name: str) -> None:
        done: set[tuple[str, str]] = set()
        with self._between_flattens(volume_name, pool):
            # A deletion can rename a clone. One that lacks `deep-flatten` can stay in the list.
            while (clones := self._clones_to_flatten_first(pool, volume_name)) is not None:
                if clones <= done:
                    super()._flatten(pool, volume_name)
                    return
                for clone in clones - done:
                    self._flatten(*clone)
                done |= clones

    def _clone(self, volume: Volume, src_pool: str, src_image: str, src_snap: str) -> Any:
        with self._between_flattens(src_image, src_pool):
            return super()._clone(volume, src_pool, src_image, src_snap)

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> Any:
        with self._between_flattens(src_vref.name):
            return super().create_cloned_volume(volume, src_vref)

    def _delete_volume(self, volume: Volume, client: Any) -> None:
        """A flatten would make the image busy."""
        with self._between_flattens(volume.name):
            super()._delete_volume(volume, client)
