"""Keeps threads free for attaches while copies wait for their drains."""

import contextlib
import threading
from collections.abc import Iterator

from oslo_config import cfg
from oslo_messaging import server

from ..api import TandemError

# Cinder serves each request in one of 64 green threads, and a copy can keep its thread for hours.
DEFAULT_THREADS = 4096


class Threads:
    """Make this before the back end's RPC server starts, which is when that reads its setting."""

    def __init__(self) -> None:
        cfg.CONF.register_opts(server._pool_opts)
        cfg.CONF.set_default("executor_thread_pool_size", DEFAULT_THREADS)
        self._most_copies = max(1, cfg.CONF.executor_thread_pool_size * 3 // 4)
        self._copies = threading.Semaphore(self._most_copies)

    @contextlib.contextmanager
    def for_a_copy(self) -> Iterator[None]:
        """A revert, a migration or a backup that waits for a drain counts as a copy too."""
        if not self._copies.acquire(blocking=False):
            raise TandemError(
                "unavailable",
                f"this back end is making {self._most_copies} copies already: "
                "ask again later, or raise executor_thread_pool_size in cinder.conf",
            )
        try:
            yield
        finally:
            self._copies.release()
