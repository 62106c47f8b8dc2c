"""Changes one call of Nova's, and none that runs beside it."""

import copy
from collections.abc import Callable
from typing import Any


def with_cinder_calls(service: Any, **calls: Callable[..., Any]) -> Any:
    """A copy of the compute service that makes these calls in place of its own to Cinder."""
    hooked = copy.copy(service)
    hooked.volume_api = copy.copy(service.volume_api)
    vars(hooked.volume_api).update(calls)
    return hooked
