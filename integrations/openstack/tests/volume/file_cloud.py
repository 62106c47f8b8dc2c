"""A Cinder driver for the test array's files, and the calls that Nova and Cinder make of a driver."""

import io
import os
import uuid

from cinder import context, db, objects
from cinder.volume import driver, volume_types
from nbd import Connection

from tandem_openstack.volume.cached import GIB, Cached

BLOCK = 4096
JOURNAL_BYTES = 65 << 20


class Files(driver.VolumeDriver):
    """Its copies have only a volume's first block. `meanwhile` runs while it makes one."""

    def __init__(self, **kwargs):
        super().__init__(**kwargs)
        self.copies = {}
        self.meanwhile = lambda: None

    def path(self, volume):
        return self.folder / f"{volume.name}.raw"

    def first_block(self, volume):
        with self.path(volume).open("rb") as file:
            return file.read(BLOCK)

    def copy(self, volume, name):
        self.meanwhile()
        self.copies[name] = self.first_block(volume)

    def check_for_setup_error(self):
        pass

    def _update_volume_stats(self):
        self._stats = {"pools": [{"multiattach": True}]}

    def create_volume(self, volume):
        self.path(volume).touch()
        Files.extend_volume(self, volume, volume.size)

    def extend_volume(self, volume, new_size):
        os.truncate(self.path(volume), new_size * GIB + JOURNAL_BYTES)

    def delete_volume(self, volume):
        self.copies.pop(volume.id, None)
        self.path(volume).unlink()

    def create_snapshot(self, snapshot):
        self.copy(snapshot.volume, snapshot.id)

    def delete_snapshot(self, snapshot):
        del self.copies[snapshot.id]

    def create_volume_from_snapshot(self, volume, snapshot):
        self.path(volume).write_bytes(self.copies[snapshot.id])

    def create_cloned_volume(self, volume, src_vref):
        self.copy(src_vref, volume.id)

    def copy_volume_to_image(self, context, volume, image_service, image_meta):
        self.meanwhile()
        image_service.update(context, image_meta["id"], {}, io.BytesIO(self.first_block(volume)))

    def revert_to_snapshot(self, context, volume, snapshot):
        with self.path(volume).open("r+b") as file:
            file.write(self.copies[snapshot.id])

    def copy_image_to_volume(self, context, volume, image_service, image_id):
        """This and the next take the RBD driver's steps. An image's id is its contents."""
        self.meanwhile()
        self.delete_volume(volume)
        self.path(volume).write_bytes(image_id * BLOCK)
        self.create_volume(volume)

    def migrate_volume(self, context, volume, host):
        self.copies["other pool"] = self.first_block(volume)
        self.meanwhile()
        if host != "same pool":
            self.delete_volume(volume)
        return True, None

    def initialize_connection(self, volume, connector):
        return {"driver_volume_type": "local", "data": {}}

    def remove_export(self, context, volume):
        pass


class Driver(Cached, Files):
    def _prepare_for_tandem(self, volume):
        return {"volume": self.path(volume).name, "size": volume.size * GIB}

    def _size_past_tandem(self, volume):
        return self.path(volume).stat().st_size // GIB

    def _make_room_for_tandem(self, volume, new_size):
        Files.extend_volume(self, volume, new_size)


class Glance:
    """An image is usable as soon as it has all of its bytes, and cannot be deleted."""

    def __init__(self, images, size=BLOCK):
        self.images, self.size = images, size

    def update(self, context, image_id, meta, data, **_):
        received = b""
        while chunk := data.read(1000):
            received += chunk
            if len(received) == self.size:
                self.images[image_id] = received


class Guest:
    """A server's attachment, and a client at its address."""

    def __init__(self, attachment):
        self.attachment = attachment
        self.connection = Connection(attachment.connection_info["nbd"])

    def write(self, letter, offset=0):
        return self.connection.request("write", offset, BLOCK, letter * BLOCK)[0] == 0

    def has(self, letter):
        return self.connection.request("read", 0, BLOCK) == (0, letter * BLOCK)


class Cloud:
    def __init__(self, driver, cluster):
        self.driver, self.cluster = driver, cluster
        self.context = context.get_admin_context()
        self.type_id = volume_types.create(self.context, str(uuid.uuid4()))["id"]
        self.server = str(uuid.uuid4())

    def create(self, kind, **fields):
        record = kind(self.context, **fields)
        record.create()
        return kind.get_by_id(self.context, record.id)

    def volume(self):
        volume = self.create(objects.Volume, size=1, volume_type_id=self.type_id)
        self.driver.create_volume(volume)
        return volume

    def dirty_volume(self):
        """A volume whose guest on h1 has written `a`, which the array does not have."""
        volume = self.volume()
        guest = Guest(self.attach(volume, "h1"))
        assert guest.write(b"a") and self.driver.first_block(volume) == bytes(BLOCK)
        return volume, guest

    def snapshot_record(self, volume):
        fields = {"volume_id": volume.id, "volume_type_id": volume.volume_type_id}
        return self.create(objects.Snapshot, volume_size=volume.size, **fields)

    def snapshot(self, volume):
        snapshot = self.snapshot_record(volume)
        self.driver.create_snapshot(snapshot)
        return snapshot

    def attach(self, volume, host, **connector):
        """Without a `host`, this is a service that knows nothing of Tandem."""
        connector |= {"tandem_host": host} if host else {"host": "other"}
        fields = {"volume_id": volume.id, "instance_uuid": self.server, "attach_status": "reserved"}
        attachment = self.create(objects.VolumeAttachment, **fields)
        answer = self.driver.initialize_connection(volume, connector)
        attachment.connection_info = answer.pop("data") | answer
        attachment.connector, attachment.attach_status = connector, "attached"
        attachment.save()
        db.volume_attached(self.context, attachment.id, self.server, "", "na", "rw", False)
        return attachment

    def switch_over(self, volume):
        """Says that the guest has left its source, as libvirt's hook does."""
        self.tandem("disk", "migrate", volume.id, "--finish")

    def detach(self, volume, attachment):
        self.driver.terminate_connection(volume, attachment.connector)
        self.forget(volume, attachment)

    def forget(self, volume, attachment):
        volume.finish_detach(attachment.id)

    def attachments(self, volume):
        found = objects.VolumeAttachmentList.get_all_by_volume_id(self.context, volume.id)
        return [it.id for it in found]

    def tandem(self, *words):
        return self.cluster.run(*words, timeout=600)

    def disk(self, volume):
        disks = self.tandem("disk", "list")["disks"]
        return next((it for it in disks if it["name"] == volume.name_id), None)

    def place(self, volume):
        disk = self.disk(volume)
        return disk["attached_to"], disk["migrating_to"]
