"""Takes one server through its life, and checks that nothing that its guest has written is lost.

usage: scenario.py TYPE [STEP...]

TYPE is a volume type: vhost or nbd on Ceph, or lio or tgt on the storage node.
"""

import re
import sys
import time
import traceback
from collections.abc import Callable

from cloud import cinder, glance, nova, until
from things import OTHER, Resource, Server, Volume, daemon_dead, etcd_paused, run

KIND = sys.argv[1]
IS_ON_CEPH = KIND in ("vhost", "nbd")
# Cinder and Nova wait for a minute for each other's answers.
LONGER_THAN_A_CALL = 70

Step = Callable[[Server], None]
STEPS: list[Step] = []


def step(when: bool = True) -> Callable[[Step], None]:
    return lambda function: STEPS.extend([function] * when)


def guest_image() -> str:
    return str(glance.get("/images?name=guest").json()["images"][0]["id"])


def written_volume(server: Server, size: int = 1) -> tuple[Volume, int]:
    """Returns a new volume that is attached and dirty, and a count that it must keep."""
    volume = Volume(KIND, size)
    disk = server.attach(volume)
    server.writes(disk)
    assert volume.disk()["dirty_bytes"] >= (80 << 20 if size == 3 else 4096)
    return volume, server.count(disk)


@step()
def live_migrate(server: Server) -> None:
    server.move()


@step()
def migrate_paused(server: Server) -> None:
    """No request moves the disk, so the driver must."""
    server.ask("pause")
    server.settle("PAUSED")
    target = server.begin_move()
    server.settle("PAUSED")
    assert server.host == server.root.disk()["attached_to"] == target
    until(lambda: server.migration()["status"] == "completed")
    server.ask("unpause")
    server.settle()
    server.writes()


def check_migration_undone(server: Server, source: str) -> None:
    until(lambda: server.migration()["status"] in ("cancelled", "failed", "error"))
    server.settle()
    assert server.host == source
    server.writes()
    attachments = cinder.get(f"/attachments?volume_id={server.root.id}").json()["attachments"]
    assert (server.root["status"], len(attachments)) == ("in-use", 1), attachments


@step()
def abort_migration(server: Server) -> None:
    source, name = server.host, server["OS-EXT-SRV-ATTR:instance_name"]
    run("compute", source, "virsh", "migrate-setspeed", name, "1")
    target = server.begin_move()
    until(lambda: name in run("compute", target, "virsh", "list"))
    until(lambda: server.migration()["status"] == "running")
    nova.delete(f"{server.path}/migrations/{server.migration()['id']}")
    check_migration_undone(server, source)
    run("compute", source, "virsh", "migrate-setspeed", name, "10000")


@step()
def migrate_to_dead_daemon(server: Server) -> None:
    source = server.host
    with daemon_dead(OTHER[source]):
        server.begin_move()
        check_migration_undone(server, source)


@step()
def hot_plug_and_migrate(server: Server) -> None:
    volume = Volume(KIND)
    disk = server.attach(volume)
    server.move()
    server.writes(disk)
    count = server.count(disk)
    server.detach(volume)
    server.check_and_delete(volume, count)


@step()
def attach_read_only(server: Server) -> None:
    volume, count = written_volume(server)
    server.detach(volume)
    volume.ask("os-update_readonly_flag", readonly=True)
    disk = server.attach(volume, count)
    assert server.says(f"(WROTE|FAILED) {disk}", since=len(server.console()))[1] == "FAILED"
    server.detach(volume)
    volume.delete()


@step()
def snapshot_in_use(server: Server) -> None:
    count, snapshot = server.count(), server.root.snapshot()
    snapshot.settle()
    server.check_and_delete(Volume(KIND, snapshot_id=snapshot.id), count)


@step()
def clone_in_use(server: Server) -> None:
    count = server.count()
    server.check_and_delete(Volume(KIND, 2, source_volid=server.root.id), count)


@step()
def upload_in_use(server: Server) -> None:
    volume, count = written_volume(server)
    answer = volume.ask("os-volume_upload_image", image_name="copy", force=True)
    image = answer.json()["os-volume_upload_image"]["image_id"]
    volume.settle("in-use")
    assert glance.get(f"/images/{image}").json()["size"] == 1 << 30
    with open(f"/state/images/{image}", "rb") as file:
        file.seek(64 << 20)
        assert int(file.read(4096)) >= count
    glance.delete(f"/images/{image}")
    server.detach(volume)
    volume.delete()


@step(IS_ON_CEPH)
def back_up(server: Server) -> None:
    """Ceph's backup driver is refused a volume in use, and gets all of a detached one."""
    volume, count = written_volume(server)
    Resource("backup", volume_id=volume.id, force=True).settle("error")
    volume.settle("in-use")
    server.detach(volume)
    backup = Resource("backup", volume_id=volume.id)
    backup.settle()
    server.check_and_delete(Volume(KIND, backup_id=backup.id), count)
    cinder.delete(backup.path)


@step()
def revert(server: Server) -> None:
    volume, count = written_volume(server)
    snapshot = volume.snapshot()
    snapshot.settle()
    disk, at_most = server.says(r"WROTE (vd[^a]) (\d+) ", since=len(server.console())).groups()
    server.writes(disk)
    server.detach(volume)
    volume.ask("revert", snapshot_id=snapshot.id)
    volume.settle()
    server.check_and_delete(volume, count)
    assert server.found <= int(at_most)


@step()
def revert_to_zeros(_: Server) -> None:
    volume = Volume(KIND)
    with volume.attached() as qemu:
        qemu("write -P 1 64M 4k")
    snapshot = volume.snapshot()
    snapshot.settle()
    with volume.attached() as qemu:
        qemu("write -P 2 64M 4k", "write -P 2 128M 4k")
    volume.ask("revert", snapshot_id=snapshot.id)
    volume.settle()
    with volume.attached() as qemu:
        qemu("read -P 1 64M 4k", "read -P 0 128M 4k")
    volume.delete()


@step(IS_ON_CEPH)
def delete_two_ancestors(_: Server) -> None:
    places, first = range(0, 1 << 30, 16 << 20), Volume(KIND)
    with first.attached() as qemu:
        qemu(*[f"write -P 1 {it} 1M" for it in places])
    second = first.child()
    third = second.child()
    third.slow_its_flatten()
    with third.attached() as qemu:
        first.begin_deletion()
        second.begin_deletion()
        until(lambda: first.is_deleted() and second.is_deleted())
        qemu(*[f"read -P 1 {it} 4k" for it in places])
    third.delete()


@step()
def reimage_a_clone_that_has_a_snapshot(_: Server) -> None:
    parent = Volume(KIND)
    with parent.attached() as qemu:
        qemu("write -P 1 500M 4k")
    volume = parent.child()
    with volume.attached() as qemu:
        qemu("write -P 2 600M 4k")
    snapshot = volume.snapshot()
    snapshot.settle()
    volume.ask("os-reimage", image_id=guest_image())
    volume.settle()
    with volume.attached() as qemu:
        qemu("read -P 0 500M 4k", "read -P 0 600M 4k")
    parent.delete()
    copy = Volume(KIND, snapshot_id=snapshot.id)
    with copy.attached() as qemu:
        qemu("read -P 1 500M 4k", "read -P 2 600M 4k")
    copy.delete()
    volume.delete()


@step(IS_ON_CEPH)
def back_up_during_a_flatten(_: Server) -> None:
    parent = Volume(KIND)
    with parent.attached() as qemu:
        qemu("write 1M 300M")
    volume = parent.child()
    volume.slow_its_flatten()
    with volume.attached() as qemu:
        qemu("write 0 4k")
    until(lambda: volume.disk()["state"] == "detached")
    parent.begin_deletion()
    until(lambda: run("rbd", "lock", "ls", f"volumes/volume-{volume.id}"))
    backup = Resource("backup", volume_id=volume.id)
    backup.settle()
    until(parent.is_deleted)
    cinder.delete(backup.path)
    with volume.attached():
        assert volume.disk()["size"] == 1 << 30
    volume.delete()


def encrypted_type(back_end: str) -> str:
    kind = {"name": f"{back_end}-luks", "extra_specs": {"volume_backend_name": back_end}}
    if made := cinder.post("/types", json={"volume_type": kind}, raise_exc=False):
        luks = {"provider": "luks", "cipher": "aes-xts-plain64", "key_size": 256}
        request = {"encryption": {"control_location": "front-end", **luks}}
        cinder.post(f"/types/{made.json()['volume_type']['id']}/encryption", json=request)
    return f"{back_end}-luks"


@step(KIND == "nbd")
def still_open_a_restore_damages_an_encrypted_volume(_: Server) -> None:
    """This passes for as long as Cinder's backup service shifts its data, and cuts it off."""
    volume = Volume(encrypted_type(KIND))
    with volume.attached() as qemu:
        qemu("write -P 1 1020M 4k", "write -P 1 1G 4k")
    backup = Resource("backup", volume_id=volume.id)
    backup.settle()
    restored = Volume(volume["volume_type"], backup_id=backup.id)
    with restored.attached() as qemu:
        qemu("read -P 1 252M 4k", "read -P 0 1020M 4k", "read -P 0 1G 4k")
    cinder.delete(backup.path)
    restored.delete()


@step(KIND == "nbd")
def retype_in_use_without_etcd(server: Server) -> None:
    """etcd goes away during QEMU's copy. The next boot must have the new copy."""
    volume, _ = written_volume(server)
    look = "compute", server.host, "virsh", "dumpxml", server["OS-EXT-SRV-ATTR:instance_name"]
    for back_end in "plain", KIND:
        # Another key in the type makes Cinder copy, as it does between two pools.
        kind = {"name": f"{back_end}-far"}
        specs = {"extra_specs": {"volume_backend_name": back_end, "far:from": back_end}}
        cinder.post("/types", json={"volume_type": kind | specs}, raise_exc=False)
        volume.ask("os-retype", new_type=kind["name"], migration_policy="on-demand")
        until(lambda: "<mirror" in run(*look))
        with etcd_paused():
            until(lambda: volume["migration_status"] == "success", 300)
        volume.settle("in-use")
        disk = server.says(r"WROTE (vd[^a])", since=len(server.console()))[1]
        server.writes(disk)
        count = server.count(disk)
        server.ask("reboot", {"type": "HARD"})
        server.settle()
        assert int(server.says(rf"FOUND \w+ {volume.id[:20]} (\d+) ", since=0)[1]) >= count
    server.detach(volume)
    volume.delete()


@step(IS_ON_CEPH)
def retype_to_plain_and_back(server: Server) -> None:
    """QEMU can copy a disk in use only over NBD."""
    volume, count = written_volume(server)
    status = "in-use" if KIND == "nbd" else "available"
    if status == "available":
        server.detach(volume)
    for kind in "plain", KIND:
        volume.ask("os-retype", new_type=kind, migration_policy="on-demand")
        volume.settle(status)
        until(lambda: volume["volume_type"] == kind and volume["migration_status"] == "success")
    if status == "in-use":
        server.detach(volume)
    server.check_and_delete(volume, count)


@step(IS_ON_CEPH)
def migrate_while_a_snapshot_drains(server: Server) -> None:
    volume, count = written_volume(server, 3)
    with volume.slow_array():
        snapshot = volume.snapshot()
        until(lambda: snapshot["os-extended-snapshot-attributes:progress"] == "captured")
        server.move()
        with daemon_dead(server.host):
            pass
        time.sleep(LONGER_THAN_A_CALL)
        assert snapshot["status"] == "creating"
    snapshot.settle()
    server.detach(volume)
    server.check_and_delete(Volume(KIND, 3, snapshot_id=snapshot.id), count)
    volume.delete()


@step(IS_ON_CEPH)
def use_a_volume_while_it_drains(server: Server) -> None:
    volume, count = written_volume(server, 3)
    with volume.slow_array():
        server.detach(volume)
        server.move()
        assert volume.disk()["state"] == "draining"
        server.attach(volume, count)
        server.detach(volume)
        snapshot = volume.snapshot()
        with daemon_dead(server.host):
            pass
        time.sleep(LONGER_THAN_A_CALL)
        assert snapshot["status"] == "creating"
    snapshot.settle()
    server.check_and_delete(Volume(KIND, 3, snapshot_id=snapshot.id), count)
    volume.delete()


@step(IS_ON_CEPH)
def delete_a_volume_while_it_drains(server: Server) -> None:
    volume, _ = written_volume(server, 3)
    with volume.slow_array():
        server.detach(volume)
        assert volume.disk()["state"] == "draining"
        volume.delete()


@step()
def restart_daemon(server: Server) -> None:
    with daemon_dead(server.host):
        time.sleep(1)
    server.writes()


@step()
def extend_in_use(server: Server) -> None:
    """Over NBD, which cannot grow, this is refused and changes nothing."""
    size = 1 if KIND == "nbd" else 2
    server.root.ask("os-extend", new_size=2)
    server.root.settle("in-use")
    assert server.root["size"] == size
    server.says(f"WROTE vda .* sectors={size << 21}", since=len(server.console()))
    server.move()


@step()
def extend_detached(server: Server) -> None:
    volume, count = written_volume(server)
    server.detach(volume)
    volume.ask("os-extend", new_size=2)
    volume.settle()
    disk = server.attach(volume, count)
    server.says(f"WROTE {disk} .* sectors={2 << 21}", since=len(server.console()))
    server.detach(volume)
    volume.delete()


@step()
def hard_reboot(server: Server) -> None:
    count = server.count()
    server.ask("reboot", {"type": "HARD"})
    server.settle()
    server.booted_with(count)


@step()
def cold_migrate_and_revert(server: Server) -> None:
    for action, status in ("migrate", "VERIFY_RESIZE"), ("revertResize", "ACTIVE"):
        count = server.count()
        server.ask(action)
        server.settle(status)
        server.booted_with(count)


@step()
def shelve(server: Server) -> None:
    count = server.count()
    server.ask("shelve")
    until(lambda: server["status"] == "SHELVED_OFFLOADED")
    server.ask("unshelve")
    server.settle()
    server.booted_with(count)


@step()
def evacuate_dead_host(server: Server) -> None:
    volume, count = written_volume(server, 3)
    with daemon_dead(server.host):
        run("compute", server.host, "kill")
        with server.evacuated():
            server.detach(volume)
            server.check_and_delete(volume, count)


@step()
def evacuate_after_a_fail_over(server: Server) -> None:
    """Tandem's own fail-over puts the disk on another host than Nova then chooses."""
    with daemon_dead(server.host):
        run("compute", server.host, "kill")
        run("tandem", "host", "failover", server.host, "--to", "h3")
        with server.evacuated():
            pass


@step()
def evacuate_live_host(server: Server) -> None:
    """The operator is wrong: only nova-compute has died, and the old guest goes on writing."""
    source = server.host
    run("compute", source, "sh", "-c", "kill -KILL $(cat /run/nova-compute.pid)")
    with server.evacuated():
        assert "FAILED vda" in server.console(source)


@step()
def attach_during_a_reimage(server: Server) -> None:
    """Cinder allows this, so the attach has to wait for the image."""
    volume, _ = written_volume(server)
    server.detach(volume)
    volume.ask("os-reimage", image_id=guest_image())
    since, request = len(server.console()), {"volumeAttachment": {"volumeId": volume.id}}
    nova.post(f"{server.path}/os-volume_attachments", json=request)
    disk, count = server.says(rf"FOUND (\w+) {volume.id[:20]} (\d+) ", since).groups()
    assert count == "0"
    server.writes(disk)
    volume.settle("in-use")
    written = server.count(disk)
    server.detach(volume)
    server.check_and_delete(volume, written)


@step()
def rebuild(server: Server) -> None:
    """Cinder replaces the root volume's contents, so none of its dirty data may come back."""
    server.ask("rebuild", {"imageRef": guest_image()})
    server.settle()
    server.writes()
    assert re.findall(r"FOUND vda \S+ (\d+)", server.console())[-1] == "0"


@step(IS_ON_CEPH)
def rebuild_while_a_snapshot_drains(server: Server) -> None:
    other = Server(Volume(KIND, 3, imageRef=guest_image()))
    other.writes()
    with other.root.slow_array():
        count, snapshot = other.count(), other.root.snapshot()
        until(lambda: snapshot["os-extended-snapshot-attributes:progress"] == "captured")
        other.ask("rebuild", {"imageRef": guest_image()})
        time.sleep(LONGER_THAN_A_CALL)
        assert (snapshot["status"], other["status"]) == ("creating", "REBUILD")
    other.settle()
    other.writes()
    assert re.findall(r"FOUND vda \S+ (\d+)", other.console())[-1] == "0"
    server.check_and_delete(Volume(KIND, 3, snapshot_id=snapshot.id), count)
    delete(other)


def delete(server: Server) -> None:
    nova.delete(server.path)
    server.root.settle()
    server.root.delete()


def attempt(function: Step, server: Server) -> bool:
    began, verdict = time.monotonic(), "ok"
    try:
        function(server)
    except Exception:
        traceback.print_exc()
        verdict = "FAIL"
    print(f"{verdict:4} {KIND} {function.__name__} {time.monotonic() - began:.0f} s", flush=True)
    return verdict == "ok"


def main() -> None:
    steps = {it.__name__: it for it in STEPS}
    chosen = [steps[name] for name in sys.argv[2:] or steps]
    until(lambda: f"@{KIND}#" in cinder.get("/scheduler-stats/get_pools").text, 1800)
    server = Server(Volume(KIND, imageRef=guest_image()))
    server.says(f"FOUND vda {server.root.id[:20]}", since=0)
    server.writes()
    results = [attempt(it, server) for it in [*chosen, delete]]
    print(f"{KIND}: {sum(results)} passed, {results.count(False)} failed")
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
