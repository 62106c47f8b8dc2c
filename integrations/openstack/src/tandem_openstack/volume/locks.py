"""Cinder's locks, which every process of a back end shares."""

import contextlib
import math
from collections.abc import Iterator
from contextvars import ContextVar

from cinder import coordination

from ..api import Deadline, TandemError

_HELD: ContextVar[tuple[str, ...]] = ContextVar("held", default=())


@contextlib.contextmanager
def lock(name: str, deadline: Deadline) -> Iterator[None]:
    """Its holder may take it again, because the array's driver calls methods that Tandem's wraps."""
    if name in _HELD.get():
        yield
        return
    shared, seconds = coordination.COORDINATOR.get_lock(name), deadline.seconds_left
    if not shared.acquire(blocking=True if math.isinf(seconds) else max(seconds, 0.1)):
        raise TandemError("timed-out", f"another request holds {name}: try again when it has ended")
    before = _HELD.set((*_HELD.get(), name))
    try:
        yield
    finally:
        _HELD.reset(before)
        shared.release()
