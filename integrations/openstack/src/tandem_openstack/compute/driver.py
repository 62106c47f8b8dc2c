"""Nova's libvirt driver, with Tandem's disks: `compute_driver = tandem.Driver`."""

from typing import Any

from nova.virt.libvirt import driver
from oslo_config import cfg

from .. import CONNECTION_TYPE, HOST_KEY
from ..api import Json
from . import patches
from .disks import SharedMemory

OPTIONS = [
    cfg.StrOpt(
        "host",
        help="This machine's name in Tandem's config. The default is Nova's, up to the first dot.",
    ),
    cfg.BoolOpt(
        "share_memory",
        default=True,
        help="Start every guest with shared memory, without which it can have no vhost-user disk.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group="tandem")
patches.apply()


class Driver(driver.LibvirtDriver):
    @property
    def tandem_host(self) -> str:
        return str(cfg.CONF.tandem.host or cfg.CONF.host.partition(".")[0])

    def get_volume_connector(self, instance: Any) -> Json:
        return {**super().get_volume_connector(instance), HOST_KEY: self.tandem_host}

    def _get_guest_memory_backing_config(self, *args: Any, **kwargs: Any) -> Any:
        stock = super()._get_guest_memory_backing_config(*args, **kwargs)
        if not cfg.CONF.tandem.share_memory:
            return stock
        backing = SharedMemory()
        if stock:
            backing.__dict__.update(vars(stock))
        return backing

    def extend_volume(self, context: Any, connection_info: Json, *args: Any, **kwargs: Any) -> None:
        # Tandem's daemon has told the guest already.
        if connection_info["driver_volume_type"] != CONNECTION_TYPE:
            super().extend_volume(context, connection_info, *args, **kwargs)
