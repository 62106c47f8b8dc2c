"""Keeps an upload incomplete until its data is known to be of one instant.

Glance makes an image active with its last byte, and may refuse to delete it afterwards.
"""

import io
from collections.abc import Callable
from typing import Any


class _HeldBack(io.RawIOBase):
    """Reads one chunk ahead, and so gives the last chunk only once `confirm` has returned."""

    def __init__(self, source: Any, confirm: Callable[[], None]) -> None:
        self._source, self._confirm = source, confirm
        self._ahead, self._is_confirmed = b"", False

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        size = len(buffer)
        while size and len(self._ahead) <= size and not self._is_confirmed:
            if more := self._source.read(size):
                self._ahead += more
            else:
                self._confirm()
                self._is_confirmed = True
        chunk, self._ahead = self._ahead[:size], self._ahead[size:]
        buffer[: len(chunk)] = chunk
        return len(chunk)


class ConfirmedUploads:
    """Cinder's image service, for one upload. If `confirm` raises, the upload is broken off."""

    def __init__(self, service: Any, confirm: Callable[[], None]) -> None:
        self._service, self._confirm = service, confirm

    def update(self, context: Any, image_id: str, meta: Any, data: Any, **kwargs: Any) -> Any:
        held_back = _HeldBack(data, self._confirm)
        return self._service.update(context, image_id, meta, held_back, **kwargs)
