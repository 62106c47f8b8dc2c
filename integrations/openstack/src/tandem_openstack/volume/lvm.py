"""Tandem in front of thin LVM over iSCSI: `volume_driver = tandem_openstack.volume.lvm.Driver`.

A disk keeps its journal past the end of its LUN. A logical volume has that room only for as long
as it is a disk, so that no backup, image or directly attached guest ever sees it.
"""

import contextlib
import math
from pathlib import Path
from typing import Any

from cinder import context as contexts
from cinder import utils
from cinder.image import image_utils
from cinder.objects.snapshot import Snapshot
from cinder.objects.volume import Volume
from cinder.volume import volume_utils
from cinder.volume.drivers import lvm
from cinder.volume.targets import lio, tgt

from .. import HOST_KEY
from ..api import Json, TandemError
from .cached import GIB, Cached
from .records import is_awaited

# The journal and the fence take 65 MiB, and LVM's usual extent has 4.
ROOM_MIB = 68
# From this version on, lvreduce examines a volume's contents unless it is told not to.
LVM_THAT_READS_CONTENTS = (2, 3, 17)


class Tgt(tgt.TgtAdm):
    def prepare_for_tandem(self, volume: Volume, iqn: str) -> Json:
        # tgt lacks PREEMPT AND ABORT, but is known to wait for running writes: see docs/san.md.
        return {"allow_preempt_without_abort": True}

    def extend_target(self, volume: Volume) -> None:
        """A disk's volume stays exported even while it has no attachment."""
        if Path(self.volumes_dir, volume.name).exists():
            self._do_tgt_update(self.iscsi_target_prefix + volume.name, force=True)

    def _do_tgt_update(self, name: str, force: bool = False) -> None:
        """A disk knows its LUN by its identity, and tgt's default changes when it restarts."""
        file = Path(self.volumes_dir, name.split(":")[1])
        settings = file.read_text()
        if "scsi_id" not in settings:
            identity = f"    scsi_id {name[-36:]}\n</target>"
            utils.robust_file_write(file.parent, file.name, settings.replace("</target>", identity))
        super()._do_tgt_update(name, force)


class Lio(lio.LioAdm):
    def prepare_for_tandem(self, volume: Volume, iqn: str) -> Json:
        """Any host may have to drain a disk, so this admits all that know the volume's secret."""
        _, user, password = volume.provider_auth.split()
        options = ["--iqn", iqn, "--user", user, "--password", password]
        self._execute("tandem-lio-admit", *options, run_as_root=True)
        self._persist_configuration(volume.id)
        return {}


class Driver(Cached, lvm.LVMVolumeDriver):
    def do_setup(self, context: Any) -> None:
        helper = self.configuration.target_helper
        target = {"tgtadm": Tgt, "lioadm": Lio}.get(helper)
        if not target or self.configuration.target_protocol != "iscsi":
            raise TandemError("config", "set target_helper to lioadm or tgtadm, over plain iSCSI")
        self.target_driver: Any = target(configuration=self.configuration, executor=self._execute)
        super().do_setup(context)

    def check_for_setup_error(self) -> None:
        super().check_for_setup_error()
        # LVM cannot resize a thick volume that is exported and has snapshots.
        if self.configuration.lvm_type != "thin":
            raise TandemError("config", "Tandem needs thin volumes: set lvm_type to thin")

    def _prepare_for_tandem(self, volume: Volume) -> Json:
        size = self._size_without_tandems_room(volume)
        self._make_room_for_tandem(volume, size)
        lun = self.target_driver._get_iscsi_properties(volume, multipath=True)
        portal, *further = lun["target_portals"]
        login = f"{lun['auth_username']}%{lun['auth_password']}"
        return {
            "volume": f"iscsi://{login}@{portal}/{lun['target_iqn']}/{lun['target_lun']}",
            "portal": further,
            "size": f"{size}G",
            **self.target_driver.prepare_for_tandem(volume, lun["target_iqn"]),
        }

    def _size_past_tandem(self, volume: Volume) -> int:
        """This leaves out a disk's room, which takes a whole GiB if the extents are that large."""
        size = self._size_with_tandems_room(volume)
        return math.ceil(size) - 1 if self._tandem_disk(volume).show() else int(size)

    def _size_with_tandems_room(self, volume: Volume) -> float:
        return float(self.vg.get_volume(volume.name)["size"])

    def _size_without_tandems_room(self, volume: Volume) -> int:
        """For a volume that has no disk. Cinder's record may be too small, so only a fraction of a
        GiB can be a left-over room. It is data too if Cinder has rounded up a volume that it adopted.
        """
        return max(int(self._size_with_tandems_room(volume)), int(volume.size))

    def _make_room_for_tandem(self, volume: Volume, new_size: int) -> None:
        if not self._has_tandems_room(volume, new_size):
            self.vg.extend_volume(volume.name, f"{new_size * 1024 + ROOM_MIB}m")
        self.target_driver.extend_target(volume)

    def _has_tandems_room(self, volume: Volume, size: int) -> bool:
        return self._size_with_tandems_room(volume) > size

    def _erase_tandems_room(self, volume: Volume, size: int) -> None:
        """Zeroes the journal that a disk of `size` GiB has left, and cuts off what is too much."""
        if self._has_tandems_room(volume, size):
            where = [f"of={self.local_path(volume)}", f"seek={size * 1024}", f"count={ROOM_MIB}"]
            how = ["bs=1M", "oflag=direct", "conv=fsync"]
            self._execute("dd", "if=/dev/zero", *where, *how, run_as_root=True)
        size = max(size, volume.size)  # A copy may be larger than its source.
        if self._has_tandems_room(volume, size):
            how = ["--force", "--size", f"{size}g"]
            if self.vg.get_lvm_version(utils.get_root_helper()) >= LVM_THAT_READS_CONTENTS:
                how += ["--fs", "ignore"]
            self._execute("lvreduce", *how, f"{self.vg.vg_name}/{volume.name}", run_as_root=True)

    def _take_back_tandems_room(self, volume: Volume, removed: Json | None) -> None:
        if removed:
            size = max(removed["size"] // GIB, volume.size)
        else:
            size = self._size_without_tandems_room(volume)
        if self._has_tandems_room(volume, size):
            super().remove_export(contexts.get_admin_context(), volume)
            self._erase_tandems_room(volume, size)

    def validate_connector(self, connector: Json) -> Any:
        return HOST_KEY in connector or super().validate_connector(connector)

    def create_export(self, context: Any, volume: Volume, connector: Json, vg: Any = None) -> Any:
        if not self._is_for_tandem(volume, connector):
            self._leave_tandem(volume, in_a_hurry=is_awaited(volume))
        return super().create_export(context, volume, connector, vg)

    def remove_export(self, context: Any, volume: Volume) -> None:
        """Cinder asks for this at each detach, but a disk needs its LUN until it is removed."""
        disk = self._tandem_disk(volume, in_a_hurry=True)
        with disk.attaching():
            if not disk.show():
                super().remove_export(context, volume)

    def _delete_volume(self, volume: Any, is_snapshot: bool = False) -> None:
        """The LVM driver ends a migration with this, and not with `delete_volume`."""
        is_moving = volume["id"] in self._tandem_moving
        with self._unless_changed_past_tandem(volume) if is_moving else contextlib.nullcontext():
            super()._delete_volume(volume, is_snapshot)

    def _empty_past_tandem(self, volume: Volume) -> None:
        """Makes the logical volume anew. Its snapshots are thin, and so outlive it."""
        self._tandem_disk(volume).discard()
        self.remove_export(contexts.get_admin_context(), volume)
        if not self._volume_not_present(volume.name):  # An earlier try may have died.
            self._delete_volume(volume)
        self.create_volume(volume)

    def copy_image_to_volume(self, context: Any, volume: Volume, *args: Any, **kwargs: Any) -> None:
        """In a reimage, the LVM driver would fetch the image straight into the volume, under its
        disk, and would leave outdated data past the image's end."""
        disk, block = self._tandem_disk(volume), self.configuration.volume_dd_blocksize
        with self._reimaging_past_tandem(context, volume):
            is_reimage = kwargs.get("disable_sparse") or disk.show()
            if not is_reimage and not self._volume_not_present(volume.name):
                super().copy_image_to_volume(context, volume, *args, **kwargs)
                return
            with image_utils.temporary_file() as image:
                image_utils.fetch_to_raw(context, *args, image, block, size=volume.size)
                self._empty_past_tandem(volume)
                image_utils.convert_image(
                    image, self.local_path(volume), "raw", src_format="raw", disable_sparse=True
                )

    def create_cloned_volume(self, volume: Volume, src_vref: Volume) -> None:
        super().create_cloned_volume(volume, src_vref)
        self._erase_tandems_room(volume, src_vref.size)

    def create_volume_from_snapshot(self, volume: Volume, snapshot: Snapshot) -> None:
        super().create_volume_from_snapshot(volume, snapshot)
        self._erase_tandems_room(volume, snapshot.volume_size)

    def _upload_past_tandem(
        self, context: Any, volume: Volume, image_service: Any, image_meta: Json
    ) -> None:
        """The LVM driver would upload the whole device, and so the journal too."""
        source, block = self.local_path(volume), self.configuration.volume_dd_blocksize
        with image_utils.temporary_file() as copy:
            volume_utils.copy_volume(source, copy, volume.size * 1024, block, sparse=True)
            volume_utils.upload_volume(context, image_service, image_meta, copy, volume)
