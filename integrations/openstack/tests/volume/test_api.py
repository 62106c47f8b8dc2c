import os

import pytest
from file_cloud import Guest

from tandem_openstack import api
from tandem_openstack.api import Api, Deadline, TandemError


def test_a_paused_host_is_passed_over(cluster, addresses, certs):
    cluster.pause("h1")
    assert len(Api(addresses, certs).run("host list", Deadline(600))["hosts"]) == 3


def test_a_long_command_goes_on_at_another_host_when_its_own_dies(
    cloud, cluster, addresses, certs, monkeypatch
):
    def kill_its_host(operation, method, body=None, ask=api._Operation.ask):
        if method == "GET":
            cluster.kill("h3")
            cluster.resume("array")
        return ask(operation, method, body)

    volume, _ = cloud.dirty_volume()
    cluster.pause("array")
    monkeypatch.setattr(api, "WAIT_SECONDS", 1)
    monkeypatch.setattr(api._Operation, "ask", kill_its_host)
    Api(addresses[::-1], certs).run("disk drain", Deadline(), name=volume.id)
    assert not cluster.alive("h3") and cloud.driver.first_block(volume).startswith(b"a")


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.parametrize("netns", [True])
def test_a_host_that_cannot_reach_the_array_is_passed_over(make_cloud, cluster, monkeypatch):
    monkeypatch.setattr(api, "ARRAY_SECONDS", 2)
    cluster.cut("h1", ["array"])
    # Each new driver asks h1 first.
    cloud = make_cloud()
    volume = cloud.volume()
    guest = Guest(cloud.attach(volume, "h2"))
    assert guest.write(b"a")
    make_cloud().driver.extend_volume(volume, 2)
    volume.size = 2
    cloud.detach(volume, guest.attachment)
    cloud = make_cloud()
    assert cloud.driver.copies[cloud.snapshot(volume).id].startswith(b"a")
    make_cloud().driver.unmanage(volume)
    assert not cloud.disk(volume)


def test_a_refusal_keeps_its_code(addresses, certs):
    for command, code in ("host reload", "forbidden"), ("disk explode", "bad-request"):
        with pytest.raises(TandemError) as refusal:
            Api(addresses, certs).run(command, Deadline())
        assert refusal.value.code == code


def test_missing_or_wrong_keys_are_named_at_once(addresses, certs, tmp_path):
    with pytest.raises(TandemError, match=f"cannot load .* in {tmp_path}"):
        Api(addresses, tmp_path).run("host list", Deadline())
    for name, source in ("ca.crt", "control.crt"), ("control.crt",) * 2, ("control.key",) * 2:
        (tmp_path / name).symlink_to(certs / source)
    with pytest.raises(TandemError, match=f"Check the keys in {tmp_path}"):
        Api(addresses, tmp_path).run("host list", Deadline())


@pytest.mark.parametrize("hosts", [[], ["h1"], ["https://h1:7411"], ["h1:7411 h2:7411"]])
def test_a_bad_list_of_hosts_is_refused_at_the_start(make_cloud, hosts):
    with pytest.raises(TandemError, match="tandem_hosts is"):
        make_cloud(hosts=hosts)
