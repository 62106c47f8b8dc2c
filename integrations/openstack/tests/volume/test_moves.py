"""Migrations and reimages, which replace a volume on the array."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from cinder import context, db, exception, objects
from file_cloud import Files, Guest

from tandem_openstack.api import Api, Deadline, TandemError
from tandem_openstack.disk import Disk
from tandem_openstack.volume import cached, locks, records


def to_another_pool(cloud, volume):
    cloud.driver.migrate_volume(cloud.context, volume, "other pool")


def within_its_pool(cloud, volume):
    cloud.driver.migrate_volume(cloud.context, volume, "same pool")


def by_cinders_own_copy(cloud, volume):
    cloud.driver.before_volume_copy(cloud.context, volume, None)
    cloud.driver.meanwhile()
    cloud.driver.after_volume_copy(cloud.context, volume, None)


each_way = pytest.mark.parametrize("move", [to_another_pool, within_its_pool, by_cinders_own_copy])


@each_way
@pytest.mark.parametrize("guest_stays", [True, False])
def test_an_attach_fails_a_migration_and_loses_no_write(cloud, move, guest_stays):
    def attach():
        guests.append(Guest(cloud.attach(volume, "h1")))
        assert guests[0].write(b"b")
        if not guest_stays:
            cloud.detach(volume, guests[0].attachment)

    volume, guests = cloud.volume(), []
    cloud.driver.meanwhile = attach
    with pytest.raises(TandemError, match="attached during its migration"):
        move(cloud, volume)
    guest = guests[0] if guest_stays else Guest(cloud.attach(volume, "h2"))
    assert guest.has(b"b") and guest.write(b"c")


def test_an_attach_fails_a_migration_although_a_backup_has_removed_its_disk(cloud):
    def attach_and_back_up():
        guest = Guest(cloud.attach(volume, "h1"))
        assert guest.write(b"b")
        cloud.detach(volume, guest.attachment)
        cloud.driver.initialize_connection(volume, {"host": "backup"})

    volume, cloud.driver.meanwhile = cloud.volume(), attach_and_back_up
    with pytest.raises(TandemError, match="attached during its migration"):
        by_cinders_own_copy(cloud, volume)
    cloud.driver.meanwhile = lambda: None
    by_cinders_own_copy(cloud, volume)


@each_way
def test_the_old_back_end_refuses_an_attach_once_a_migration_cannot_fail(cloud, move):
    volume = cloud.volume()
    as_it_was = objects.Volume.get_by_id(cloud.context, volume.id)
    move(cloud, volume)
    for cinders_next_step in {}, {"host": "new", "migration_status": "success"}:
        volume.update(cinders_next_step)
        volume.save()
        with pytest.raises(exception.InvalidVolume, match="another back end"):
            cloud.attach(as_it_was, "h1")
        with pytest.raises(exception.InvalidVolume, match="another back end"):
            cloud.driver.extend_volume(as_it_was, 2)


@pytest.mark.parametrize("was_renamed", [True, False])
def test_deleting_a_migrated_volumes_old_copy_discards_only_that_copys_disk(
    cloud, monkeypatch, was_renamed
):
    (volume, guest), old_copy = cloud.dirty_volume(), cloud.volume()
    old_copy.name_id = volume.id
    if not was_renamed:
        volume.name_id = old_copy.id
        volume.save()
    monkeypatch.setattr(Files, "delete_volume", lambda *_: None)  # It is in another pool.
    cloud.driver.delete_volume(old_copy)
    assert guest.has(b"a") if was_renamed else not cloud.disk(old_copy)


@each_way
def test_cinder_may_not_copy_part_of_a_volume_that_is_larger_than_it_knows(cloud, move):
    volume = cloud.volume()
    Files.extend_volume(cloud.driver, volume, 2)
    with pytest.raises(TandemError, match="first extend the volume"):
        move(cloud, volume)
    volume.size = 2
    move(cloud, volume)


@pytest.mark.parametrize("move", [to_another_pool, by_cinders_own_copy])
def test_an_extend_fails_a_migration_that_copies_the_old_size(cloud, move):
    volume = cloud.volume()
    cloud.driver.meanwhile = lambda: cloud.driver.extend_volume(volume, 2)
    with pytest.raises(TandemError, match="has grown to 2 GiB"):
        move(cloud, volume)
    assert volume.migration_status != "completing" and cloud.driver.path(volume).exists()


def reimage(cloud, volume):
    cloud.driver.copy_image_to_volume(cloud.context, volume, None, b"i")


def test_no_guest_gets_a_volume_during_its_reimage(cloud, setting):
    def attach():
        setting("tandem_attach_timeout", 1)
        with ThreadPoolExecutor() as other, pytest.raises(TandemError, match="another request"):
            other.submit(cloud.attach, volume, "h1").result()
        setting("tandem_attach_timeout", 600)

    volume, cloud.driver.meanwhile = cloud.volume(), attach
    reimage(cloud, volume)
    assert Guest(cloud.attach(volume, "h1")).has(b"i")


def check_that_an_attach_waits(cloud, volume, setting):
    setting("tandem_attach_timeout", 1)
    with ThreadPoolExecutor() as other, pytest.raises(TandemError, match="another request"):
        other.submit(cloud.attach, volume, "h1").result()
    setting("tandem_attach_timeout", 600)


def test_no_guest_overtakes_a_reimage_that_waits_for_a_copy(cloud, setting, monkeypatch):
    def await_a_copy(disk):
        monkeypatch.undo()
        check_that_an_attach_waits(cloud, volume, setting)
        return disk.copying()

    volume = cloud.volume()
    monkeypatch.setattr(Disk, "copying", await_a_copy)
    reimage(cloud, volume)
    assert Disk.copying is not await_a_copy
    assert Guest(cloud.attach(volume, "h1")).has(b"i")


@pytest.mark.parametrize("fails", [False, True])
def test_no_guest_overtakes_a_reimage_from_a_snapshot(cloud, setting, monkeypatch, fails):
    def take_cinders_steps():
        make = driver._create_temp_volume_from_snapshot
        source = make(cloud.context, volume, snapshot, status="in-use")
        check_that_an_attach_waits(cloud, volume, setting)
        driver.initialize_connection(volume, {"host": "controller"})
        Files.revert_to_snapshot(driver, cloud.context, volume, snapshot)
        driver.delete_volume(source)

    driver, volume = cloud.driver, cloud.volume()
    snapshot = cloud.snapshot(cloud.dirty_volume()[0])
    monkeypatch.setattr(driver, "_create_temp_volume", lambda *_, **__: cloud.volume())
    if fails:
        driver.delete_snapshot(snapshot)
        with pytest.raises(KeyError):
            take_cinders_steps()
    else:
        take_cinders_steps()
    with ThreadPoolExecutor() as other:
        guest = Guest(other.submit(cloud.attach, volume, "h1").result())
    assert guest.has(b"\0" if fails else b"a")


@pytest.mark.parametrize("connects", [True, False])
def test_a_late_reimage_fails_only_if_a_guest_has_come_since_its_request(cloud, connects):
    volume, guest = cloud.dirty_volume()
    cloud.detach(volume, guest.attachment)
    # Cinder's API does this, and later sends the driver its copy of the record.
    request = context.RequestContext.from_dict(context.get_admin_context().to_dict())
    volume.status = "downloading"
    volume.save()
    db.volume_update(cloud.context, volume.id, {"status": "reserved"})
    if connects:
        same = objects.Volume.get_by_id(cloud.context, volume.id)
        guest = Guest(cloud.attach(same, "h1"))
        assert guest.write(b"b")
        cloud.detach(same, guest.attachment)
        with pytest.raises(TandemError, match="keeps its data"):
            cloud.driver.copy_image_to_volume(request, volume, None, b"i")
    else:
        cloud.driver.copy_image_to_volume(request, volume, None, b"i")
    assert Guest(cloud.attach(volume, "h1")).has(b"b" if connects else b"i")


def test_a_late_reimage_does_not_undo_an_extend(cloud):
    volume = cloud.volume()
    cloud.driver.extend_volume(volume, 2)
    db.volume_update(cloud.context, volume.id, {"size": 2})
    with pytest.raises(exception.InvalidVolume, match="extended after this request"):
        reimage(cloud, volume)


def test_a_reimage_from_a_snapshot_may_not_leave_old_data_past_the_size_that_cinder_knows(cloud):
    volume = cloud.volume()
    snapshot = cloud.snapshot(volume)
    cloud.driver.extend_volume(volume, 2)
    make = cloud.driver._create_temp_volume_from_snapshot
    with pytest.raises(TandemError, match="has grown to 2 GiB"):
        make(cloud.context, volume, snapshot, status="in-use")


def test_a_reimage_waits_for_no_drain(cloud, monkeypatch):
    def refuse_to_drain(api, command, deadline, run=Api.run, **fields):
        assert command == "disk show" or fields.get("discard")
        return run(api, command, deadline, **fields)

    volume, guest = cloud.dirty_volume()
    with pytest.raises(TandemError, match="a server is using"):
        reimage(cloud, volume)
    cloud.detach(volume, guest.attachment)
    with monkeypatch.context() as patch:
        patch.setattr(Api, "run", refuse_to_drain)
        reimage(cloud, volume)
    assert Guest(cloud.attach(volume, "h1")).has(b"i")


def test_a_reimage_waits_for_an_earlier_copy(cloud, monkeypatch):
    def stall_the_drain(api, command, deadline, run=Api.run, **fields):
        if fields.get("to_array"):
            is_draining.set()
            may_drain.wait()
        return run(api, command, deadline, **fields)

    is_draining, may_drain, refusal = threading.Event(), threading.Event(), None
    volume, guest = cloud.dirty_volume()
    monkeypatch.setattr(Api, "run", stall_the_drain)
    # Here any wait for a lock fails at once.
    monkeypatch.setattr(cached, "lock", lambda name, _: locks.lock(name, Deadline(0)))
    with ThreadPoolExecutor(1) as thread:
        snapshot = thread.submit(cloud.snapshot, volume)
        snapshot.add_done_callback(lambda _: is_draining.set())
        try:
            is_draining.wait()
            assert not snapshot.done()
            cloud.detach(volume, guest.attachment)
            reimage(cloud, volume)
        except TandemError as error:
            refusal = str(error)
        finally:
            may_drain.set()
    assert "another request holds" in refusal and "copy" in refusal
    reimage(cloud, volume)


def test_a_reimage_that_cannot_fetch_its_image_loses_nothing(cloud):
    def fail():
        raise OSError("Glance is down")

    (volume, guest), cloud.driver.meanwhile = cloud.dirty_volume(), fail
    cloud.forget(volume, guest.attachment)
    with pytest.raises(OSError, match="Glance is down"):
        reimage(cloud, volume)
    assert Guest(cloud.attach(volume, "h1")).has(b"a")


def test_once_its_guest_has_switched_a_migration_ends_without_tandem(cloud, monkeypatch):
    (volume, guest), new = cloud.dirty_volume(), cloud.volume()
    volume.migration_status, new.migration_status = "migrating", f"target:{volume.id}"
    volume.save()
    new.save()
    attachment = cloud.attach(new, "h1")
    assert not records.has_switched_to_new_copy(volume)
    attachment.attach_status = "attached"  # Nova completes it after the switch.
    attachment.save()

    with monkeypatch.context() as patch:
        patch.setattr(Api, "run", None)
        assert cloud.driver.terminate_connection(volume, guest.attachment.connector)
        cloud.forget(volume, guest.attachment)
        changes = cloud.driver.update_migrated_volume(cloud.context, volume, new, "in-use")
    assert changes["_name_id"] == new.id
    cloud.driver.delete_volume(volume)
    assert not cloud.disk(volume) and not guest.write(b"b")


def test_once_its_old_copy_is_gone_a_migration_ends_without_tandem(cloud, monkeypatch):
    def delete(driver, volume, stock=Files.delete_volume):
        stock(driver, volume)
        monkeypatch.setattr(Api, "run", None)

    monkeypatch.setattr(Files, "delete_volume", delete)
    assert cloud.driver.migrate_volume(cloud.context, cloud.volume(), "other pool") == (True, None)
