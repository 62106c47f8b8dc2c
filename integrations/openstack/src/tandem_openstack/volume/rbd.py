"""Tandem in front of Ceph: `volume_driver = tandem_openstack.volume.rbd.Driver`."""

from typing import Any

from cinder.objects.volume import Volume
from cinder.volume import configuration, volume_utils
from cinder.volume.drivers import rbd
from oslo_config import cfg

from ..api import Json
from .cached import GIB, Cached
from .records import users_of

OPTIONS = [
    cfg.StrOpt(
        "tandem_ceph_conf",
        default="/etc/ceph/ceph.conf",
        help="The path of Ceph's configuration file on Tandem's hosts.",
    ),
    cfg.StrOpt("tandem_ceph_user", default="tandem", help="The Ceph user of Tandem's hosts."),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)


class Driver(Cached, rbd.RBDDriver):
    def __init__(self, *args: Any, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self.configuration.append_config_values(OPTIONS)

    def _prepare_for_tandem(self, volume: Volume) -> Json:
        settings = self.configuration
        query = f"conf={settings.tandem_ceph_conf}&id={settings.tandem_ceph_user}"
        return {"volume": f"rbd://{settings.rbd_pool}/{volume.name}?{query}"}

    def _size_past_tandem(self, volume: Volume) -> int:
        with rbd.RBDVolumeProxy(self, volume.name, read_only=True) as image:
            return int(image.size()) // GIB

    def get_backup_device(self, context: Any, backup: Any) -> Any:
        """Ceph's backup driver reads the volume itself, even if it is offered a clone. It is refused
        when it connects, because an error here would leave the volume `backing-up` for ever."""
        volume = Volume.get_by_id(context, backup.volume_id)
        if not backup.snapshot_id and "backup.drivers.ceph" in backup.service and users_of(volume):
            return volume, False
        return super().get_backup_device(context, backup)

    def _get_rbd_handle(self, volume: Volume) -> Any:
        """An upload only reads, so its connection must not take the volume out of Tandem."""
        connection = rbd.RBDDriver.initialize_connection(self, volume, {})
        return volume_utils.brick_get_connector("rbd")._get_rbd_handle(connection["data"])
