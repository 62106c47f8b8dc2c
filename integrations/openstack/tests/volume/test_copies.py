import pytest
from cinder import exception, objects
from file_cloud import BLOCK, Files, Glance, Guest

from tandem_openstack import CAPTURED
from tandem_openstack.api import TandemError
from tandem_openstack.volume import cached


def snapshot(cloud, volume):
    cloud.snapshot(volume)


def clone(cloud, volume):
    cloud.driver.create_cloned_volume(cloud.volume(), volume)


def upload(cloud, volume):
    glance = Glance(cloud.driver.copies)
    cloud.driver.copy_volume_to_image(cloud.context, volume, glance, {"id": "image"})


each_copy = pytest.mark.parametrize("copy", [snapshot, clone, upload])


def copies(cloud):
    return list(cloud.driver.copies.values())


@each_copy
def test_a_copy_in_use_has_the_dirty_data_and_nothing_later(cloud, copy):
    volume, guest = cloud.dirty_volume()
    cloud.driver.meanwhile = lambda: guest.write(b"b")
    copy(cloud, volume)
    assert copies(cloud) == [b"a" * BLOCK]
    assert guest.has(b"b") and not cloud.disk(volume)["checkpoint"]


@each_copy
def test_a_copy_whose_checkpoint_broke_is_deleted(cloud, copy):
    volume, guest = cloud.dirty_volume()
    cloud.driver.meanwhile = lambda: cloud.detach(volume, guest.attachment)
    with pytest.raises(TandemError) as failure:
        copy(cloud, volume)
    assert (failure.value.code, copies(cloud)) == ("released-broken", [])


@each_copy
def test_a_copy_of_a_volume_that_was_extended_meanwhile_is_deleted(cloud, copy):
    volume, guest = cloud.dirty_volume()
    cloud.driver.meanwhile = lambda: cloud.driver.extend_volume(volume, 2)
    with pytest.raises(TandemError, match="has grown to 2 GiB"):
        copy(cloud, volume)
    assert not copies(cloud) and not cloud.disk(volume)["checkpoint"]
    assert Guest(guest.attachment).has(b"a")


def test_a_snapshot_after_a_detach_waits_for_the_drain(cloud, cluster, monkeypatch):
    volume, guest = cloud.dirty_volume()
    cluster.pause("array")
    cloud.detach(volume, guest.attachment)
    # Only a driver that waits lets the array go on.
    monkeypatch.setattr(cached.Deadline, "pause_or_raise", lambda *_: cluster.resume("array"))
    cloud.snapshot(volume)
    assert copies(cloud) == [b"a" * BLOCK]


@pytest.mark.parametrize("copy", [snapshot, upload])
@pytest.mark.parametrize("was_a_disk", [False, True])
def test_a_copy_of_an_idle_volume_is_deleted_if_a_guest_came_and_went(cloud, copy, was_a_disk):
    volume = cloud.volume()
    cloud.driver.meanwhile = lambda: cloud.detach(volume, cloud.attach(volume, "h1"))
    if was_a_disk:
        cloud.driver.meanwhile()
    with pytest.raises(TandemError, match="was attached while"):
        copy(cloud, volume)
    assert not copies(cloud)


def test_a_guest_migrates_while_its_snapshot_is_being_made(cloud):
    def migrate():
        guest = Guest(cloud.attach(volume, "h2"))
        cloud.switch_over(volume)
        assert guest.write(b"b")
        cloud.detach(volume, source.attachment)

    volume, source = cloud.dirty_volume()
    cloud.driver.meanwhile = migrate
    cloud.snapshot(volume)
    assert copies(cloud) == [b"a" * BLOCK]


def test_a_snapshot_says_that_its_instant_is_fixed_before_it_drains(cloud, monkeypatch):
    def thaw_the_guest(snapshot):
        seen.append((snapshot.progress, cloud.driver.first_block(volume), guest.write(b"b")))

    (volume, guest), seen = cloud.dirty_volume(), []
    monkeypatch.setattr(objects.Snapshot, "save", thaw_the_guest)
    cloud.snapshot(volume)
    assert (seen, copies(cloud)) == ([(CAPTURED, bytes(BLOCK), True)], [b"a" * BLOCK])


def test_a_checkpoint_that_a_crash_has_left_does_not_pass_for_a_new_one(cloud):
    volume, guest = cloud.dirty_volume()
    cloud.tandem("disk", "checkpoint", volume.id, "--job", "cinder-crashed", "--to-array")
    assert guest.write(b"b")
    cloud.snapshot(volume)
    assert copies(cloud) == [b"b" * BLOCK]


def test_the_checkpoint_of_another_backup_job_is_left_alone(cloud):
    volume, _ = cloud.dirty_volume()
    cloud.tandem("disk", "checkpoint", volume.id, "--job", "nightly")
    with pytest.raises(TandemError, match="nightly"):
        cloud.snapshot(volume)
    assert cloud.disk(volume)["checkpoint"]["job"] == "nightly"


def test_a_snapshot_that_the_array_refuses_leaves_no_checkpoint(cloud):
    def refuse():
        raise OSError("the pool is full")

    volume, _ = cloud.dirty_volume()
    cloud.driver.meanwhile = refuse
    with pytest.raises(OSError, match="the pool is full"):
        cloud.snapshot(volume)
    assert not cloud.disk(volume)["checkpoint"]


def test_no_later_write_survives_a_revert(cloud):
    volume, guest = cloud.dirty_volume()
    earlier = cloud.snapshot(volume)
    assert guest.write(b"b")
    cloud.detach(volume, guest.attachment)
    cloud.driver.revert_to_snapshot(cloud.context, volume, earlier)
    assert Guest(cloud.attach(volume, "h1")).has(b"a")


def test_the_array_moves_or_gives_up_a_volume_only_with_its_dirty_data(cloud):
    def migrate(volume):
        return cloud.driver.migrate_volume(cloud.context, volume, "same pool")

    for leave in migrate, cloud.driver.unmanage:
        volume, guest = cloud.dirty_volume()
        assert migrate(volume) == (False, None) and guest.write(b"b")
        cloud.detach(volume, guest.attachment)
        leave(volume)
        assert cloud.driver.first_block(volume) == b"b" * BLOCK and not cloud.disk(volume)


def test_a_volume_in_use_grows_over_vhost_user(cloud):
    volume, guest = cloud.dirty_volume()
    cloud.driver.extend_volume(volume, 2)
    guest = Guest(guest.attachment)
    assert guest.has(b"a") and guest.write(b"b", 2 * cached.GIB - BLOCK)


def test_an_extend_never_shrinks_a_volume_that_is_larger_than_cinder_knows(cloud):
    volume = cloud.volume()
    Files.extend_volume(cloud.driver, volume, 3)
    with pytest.raises(TandemError, match="extend the volume to 3 GiB"):
        cloud.driver.extend_volume(volume, 2)
    assert cloud.driver.path(volume).stat().st_size > 3 * cached.GIB


def test_over_nbd_only_a_detached_volume_grows(make_cloud):
    cloud = make_cloud("nbd")
    pool = cloud.driver.get_volume_stats()["pools"][0]
    assert (pool["online_extend_support"], pool["multiattach"]) == (False, False)
    volume, guest = cloud.dirty_volume()
    with pytest.raises(exception.InvalidVolume, match="cannot grow an NBD disk"):
        cloud.driver.extend_volume(volume, 2)
    assert cloud.disk(volume)["size"] == cached.GIB
    cloud.detach(volume, guest.attachment)
    cloud.driver.extend_volume(volume, 2)
    guest = Guest(cloud.attach(volume, "h1"))
    assert guest.has(b"a") and guest.write(b"b", 2 * cached.GIB - BLOCK)


def test_a_delete_removes_the_disk_and_its_volume(cloud):
    volume, guest = cloud.dirty_volume()
    cloud.detach(volume, guest.attachment)
    cloud.driver.delete_volume(volume)
    assert not cloud.disk(volume) and not cloud.driver.path(volume).exists()


def test_a_volume_that_has_lost_its_dirty_data_is_never_reported_as_busy(cloud, monkeypatch):
    def be_busy(_, volume):
        raise exception.VolumeIsBusy(volume_name=volume.name)

    volume, _ = cloud.dirty_volume()
    monkeypatch.setattr(Files, "delete_volume", be_busy)
    monkeypatch.setattr(cached, "BUSY_SECONDS", 0)
    with pytest.raises(TandemError, match="delete it again"):
        cloud.driver.delete_volume(volume)
