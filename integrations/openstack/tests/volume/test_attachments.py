import uuid

import pytest
from cinder import exception
from cinder.volume import qos_specs
from file_cloud import BLOCK, Guest

from tandem_openstack.api import Api, TandemError


def test_a_detach_ends_access_without_waiting_for_the_drain(cloud, cluster):
    volume, guest = cloud.dirty_volume()
    cluster.pause("array")
    cloud.detach(volume, guest.attachment)
    assert not guest.write(b"b")
    assert cloud.disk(volume)["state"] != "detached"
    cluster.resume("array")
    assert Guest(cloud.attach(volume, "h2")).has(b"a")


@pytest.mark.parametrize("guest_writes", [True, False])
def test_a_live_migration_moves_the_disk(cloud, guest_writes):
    volume, source = cloud.dirty_volume()
    destination = Guest(cloud.attach(volume, "h2"))
    assert source.write(b"b") and destination.has(b"b")
    if guest_writes:
        cloud.switch_over(volume)
        assert destination.write(b"b")
    cloud.detach(volume, source.attachment)
    assert cloud.place(volume) == ("h2", None)
    assert not source.write(b"c") and destination.has(b"b")


def test_a_live_migration_ends_although_its_source_has_died(cloud, cluster):
    volume, source = cloud.dirty_volume()
    destination = Guest(cloud.attach(volume, "h2"))
    cluster.kill("h1")
    cloud.detach(volume, source.attachment)
    assert destination.has(b"a") and destination.write(b"b")


def test_a_live_migration_ends_although_its_source_keeps_its_lease_in_silence(cloud, monkeypatch):
    def wait_in_vain(api, command, deadline, run=Api.run, **fields):
        if fields.get("finish") and not fields.get("force"):
            assert fields["timeout"] < deadline.seconds_left
            raise TandemError("timed-out", "h1 has not said which guests have the disk")
        return run(api, command, deadline, **fields)

    volume, source = cloud.dirty_volume()
    cloud.attach(volume, "h2")
    monkeypatch.setattr(Api, "run", wait_in_vain)
    cloud.detach(volume, source.attachment)
    assert cloud.place(volume) == ("h2", None)


def test_a_cancelled_migration_leaves_the_disk_at_its_source(cloud):
    volume, source = cloud.dirty_volume()
    destination = Guest(cloud.attach(volume, "h2"))
    cloud.detach(volume, destination.attachment)
    assert not destination.write(b"b") and source.write(b"c")


def test_a_migration_that_fails_to_begin_is_undone_in_tandem_and_in_cinder(cloud, monkeypatch):
    def lose_the_answer(api, command, deadline, run=Api.run, **fields):
        answer = run(api, command, deadline, **fields)
        if "to" in fields:
            raise TandemError("silent", "the answer was lost")
        return answer

    volume, source = cloud.dirty_volume()
    monkeypatch.setattr(Api, "run", lose_the_answer)
    with pytest.raises(TandemError, match="the answer was lost"):
        cloud.attach(volume, "h2")
    assert cloud.place(volume) == ("h1", None)
    assert cloud.attachments(volume) == [source.attachment.id]


def leftover(cloud, volume, host):
    """An attachment whose answer came too late for cinder-api to store it."""
    attachment = cloud.attach(volume, host)
    attachment.connection_info, attachment.attach_status = {}, "attaching"
    attachment.save()
    return attachment


@pytest.mark.parametrize("has_arrived", [True, False])
@pytest.mark.parametrize("connectors_are_alike", [True, False])
def test_deleting_a_leftover_attachment_spares_the_guest_on_its_host(
    cloud, has_arrived, connectors_are_alike
):
    volume, source = cloud.dirty_volume()
    old = leftover(cloud, volume, "h2")
    guest = Guest(cloud.attach(volume, "h2"))
    if connectors_are_alike:
        old.connector = guest.attachment.connector
        old.save()
    if has_arrived:
        cloud.detach(volume, source.attachment)
    cloud.detach(volume, old)
    assert guest.has(b"a")
    cloud.switch_over(volume)
    assert guest.write(b"b")


def test_a_detach_ends_access_although_an_attachment_is_left_over(cloud):
    volume, guest = cloud.dirty_volume()
    leftover(cloud, volume, "h1")
    cloud.detach(volume, guest.attachment)
    assert not guest.write(b"b")


def test_a_migration_that_nova_never_heard_of_does_not_block_the_next(cloud):
    volume, _ = cloud.dirty_volume()
    leftover(cloud, volume, "h2")
    guest = Guest(cloud.attach(volume, "h3"))
    cloud.switch_over(volume)
    assert guest.write(b"b")


@pytest.mark.parametrize("host", ["h1", "h3"])
def test_a_refused_migration_does_not_abort_the_one_before(cloud, host):
    volume, source = cloud.dirty_volume()
    guest = Guest(cloud.attach(volume, "h2"))
    with pytest.raises(TandemError) as refusal:
        cloud.attach(volume, host)
    assert guest.has(b"a") and source.attachment.id in str(refusal.value)
    cloud.detach(volume, source.attachment)
    guest = Guest(cloud.attach(volume, host))
    cloud.switch_over(volume)
    assert guest.write(b"b")


@pytest.mark.parametrize("journey", [["h2"], ["h3"], ["h3", "h1"]])
def test_a_guest_that_has_lost_its_disk_cannot_migrate(cloud, journey):
    volume, _ = cloud.dirty_volume()
    for host in journey:
        cloud.tandem("disk", "attach", volume.id, "--host", host, "--force")
    with pytest.raises(TandemError) as refusal:
        cloud.attach(volume, "h2")
    assert refusal.value.code == "stale-address"
    assert cloud.place(volume) == (journey[-1], None)


def test_an_evacuation_keeps_the_data_although_the_first_host_to_ask_is_the_dead_one(
    cloud, cluster
):
    volume, guest = cloud.dirty_volume()
    cluster.kill("h1")
    cloud.detach(volume, guest.attachment)
    assert Guest(cloud.attach(volume, "h2")).has(b"a")


def test_an_evacuation_keeps_the_data_after_a_migration_that_nova_forgot(cloud, cluster):
    volume, source = cloud.dirty_volume()
    destination = cloud.attach(volume, "h2")
    cluster.kill("h1")
    for attachment in destination, source.attachment:
        cloud.detach(volume, attachment)
    assert Guest(cloud.attach(volume, "h3")).has(b"a")


@pytest.mark.parametrize("host", ["h1", "h2"])
def test_a_guest_that_cinder_has_forgotten_loses_the_disk_to_the_next(cloud, host):
    volume, old = cloud.dirty_volume()
    cloud.forget(volume, old.attachment)
    new = Guest(cloud.attach(volume, host))
    assert not old.write(b"b") and new.has(b"a")


def test_a_forced_detach_ends_both_ends_of_a_migration(cloud):
    volume, source = cloud.dirty_volume()
    destination = Guest(cloud.attach(volume, "h2"))
    cloud.driver.terminate_connection(volume, None, force=True)
    assert not source.write(b"b") and not destination.write(b"b")


def test_a_detach_does_not_pass_for_done_while_etcd_is_away(cloud, cluster, setting):
    volume, guest = cloud.dirty_volume()
    cluster.pause("etcd")
    setting("tandem_attach_timeout", 1)
    with pytest.raises(TandemError):
        cloud.detach(volume, guest.attachment)


def test_a_read_only_attachment_refuses_writes_and_the_next_does_not(cloud):
    volume = cloud.volume()
    for mode in "ro", "rw":
        guest = Guest(cloud.attach(volume, "h1", mode=mode))
        assert guest.has(b"\0") and guest.write(b"a") == (mode == "rw")
        cloud.detach(volume, guest.attachment)


@pytest.mark.parametrize(("front_end", "limit"), [("vhost-user", 5 << 20), ("nbd", None)])
def test_tandem_enforces_the_qos_that_qemu_cannot(make_cloud, front_end, limit):
    cloud = make_cloud(front_end)
    specs = {"consumer": "front-end", "total_bytes_sec": str(5 << 20), "total_iops_sec": "7"}
    qos, volume = qos_specs.create(cloud.context, cloud.type_id, specs), cloud.volume()
    qos_specs.associate_qos_with_type(cloud.context, qos.id, cloud.type_id)
    attachment = cloud.attach(volume, "h1")
    assert attachment.connection_info["enforced_qos"] == (["total_bytes_sec"] if limit else [])
    assert cloud.disk(volume)["bandwidth_limit"] == limit

    cloud.detach(volume, attachment)
    qos_specs.disassociate_all(cloud.context, qos.id)
    cloud.attach(volume, "h1")
    assert cloud.disk(volume)["bandwidth_limit"] is None


def test_the_serial_number_is_the_volumes_id_even_after_a_retype(cloud):
    volume = cloud.volume()
    volume.name_id = str(uuid.uuid4())
    cloud.driver.create_volume(volume)
    cloud.attach(volume, "h1")
    assert cloud.disk(volume)["serial"] == volume.id[:20]


def test_another_service_gets_the_plain_volume_only_once_no_guest_has_it(cloud):
    volume, guest = cloud.dirty_volume()
    with pytest.raises(TandemError, match="a server is using"):
        cloud.attach(volume, None)
    assert guest.write(b"b")
    cloud.detach(volume, guest.attachment)
    assert cloud.attach(volume, None).connection_info["driver_volume_type"] == "local"
    assert cloud.driver.first_block(volume) == b"b" * BLOCK and not cloud.disk(volume)


def test_a_guest_that_uses_the_array_directly_migrates_without_tandem(cloud):
    volume = cloud.volume()
    cloud.attach(volume, None)
    assert cloud.attach(volume, "h2").connection_info["driver_volume_type"] == "local"
    assert not cloud.disk(volume)


def test_a_multiattach_volume_is_left_to_the_array(cloud):
    volume, guest = cloud.dirty_volume()
    cloud.detach(volume, guest.attachment)
    volume.multiattach = True
    for host in "h1", "h2":
        cloud.server = str(uuid.uuid4())
        assert cloud.attach(volume, host).connection_info["driver_volume_type"] == "local"
    assert cloud.driver.first_block(volume) == b"a" * BLOCK and not cloud.disk(volume)


@pytest.mark.parametrize("host", ["h1", "h2"])
def test_a_multiattach_volume_that_is_a_disk_already_serves_only_its_server(cloud, host):
    volume, source = cloud.dirty_volume()
    volume.multiattach = True
    first, cloud.server = cloud.server, str(uuid.uuid4())
    with pytest.raises(exception.InvalidVolume, match="then attach it to both"):
        cloud.attach(volume, host)
    assert cloud.place(volume) == ("h1", None) and source.write(b"b")
    for it in set(cloud.attachments(volume)) - {source.attachment.id}:
        volume.finish_detach(it)
    cloud.server = first
    assert Guest(cloud.attach(volume, "h2")).has(b"b")


def test_an_encrypted_volume_is_refused_over_vhost_user(cloud):
    volume = cloud.volume()
    volume.encryption_key_id = str(uuid.uuid4())
    with pytest.raises(exception.InvalidVolume, match="use NBD"):
        cloud.attach(volume, "h1")
