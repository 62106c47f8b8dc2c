"""Copies that wait for their drains leave room for other requests."""

import contextlib
import queue
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import oslo_messaging
import pytest
from file_cloud import BLOCK
from oslo_config import cfg

from tandem_openstack import api, disk
from tandem_openstack.api import Api, TandemError


def test_cinders_rpc_server_has_threads_for_thousands_of_waiting_copies(cloud):
    transport = oslo_messaging.get_rpc_transport(cfg.CONF, "fake:/")
    target = oslo_messaging.Target(topic="volume", server="files")
    server = oslo_messaging.get_rpc_server(transport, target, [], executor="threading")
    with mock.patch.object(server, "_executor_cls", wraps=server._executor_cls) as executor:
        server.start()
    server.stop()
    server.wait()
    assert executor.call_args.kwargs["max_workers"] > 4000


def test_copies_may_not_take_the_last_threads(make_cloud):
    def snapshot_again():
        begun.append(True)
        cloud.snapshot(cloud.volume())

    make_cloud()  # This registers the setting.
    with contextlib.ExitStack() as afterwards:
        afterwards.callback(cfg.CONF.clear_override, "executor_thread_pool_size")
        cfg.CONF.set_override("executor_thread_pool_size", 4)
        cloud, begun = make_cloud(), []
    cloud.driver.meanwhile = snapshot_again
    for count in 3, 6:
        with pytest.raises(TandemError, match="raise executor_thread_pool_size"):
            cloud.snapshot(cloud.volume())
        assert len(begun) == count


def test_a_revert_that_waits_for_its_drain_counts_as_a_copy(make_cloud, monkeypatch):
    def revert(*_):
        begun.append(True)
        assert len(begun) <= 4
        cloud.driver.revert_to_snapshot(cloud.context, cloud.volume(), None)

    make_cloud()  # This registers the setting.
    with contextlib.ExitStack() as afterwards:
        afterwards.callback(cfg.CONF.clear_override, "executor_thread_pool_size")
        cfg.CONF.set_override("executor_thread_pool_size", 4)
        cloud, begun = make_cloud(), []
    monkeypatch.setattr(disk.Disk, "remove", revert)
    with pytest.raises(TandemError, match="raise executor_thread_pool_size"):
        revert()
    assert len(begun) == 4


def test_only_a_few_copies_keep_an_operation_of_a_hosts(make_cloud, cluster, monkeypatch):
    def stall_the_drains(caller, command, deadline, run=Api.run, **fields):
        if fields.get("to_array") and not has_resumed.is_set():
            timeouts.put(fields["timeout"])
            has_resumed.wait()
            raise TandemError("timed-out", "the drain goes on")
        return run(caller, command, deadline, **fields)

    monkeypatch.setattr(api, "WAITS_AT_ONCE", 1)
    monkeypatch.setattr(disk, "REST_SECONDS", 0)
    monkeypatch.setattr(Api, "run", stall_the_drains)
    cloud, timeouts, has_resumed = make_cloud(), queue.Queue(), threading.Event()
    pairs = [(cloud.volume(), cloud.dirty_volume()[0]) for _ in range(2)]
    with ThreadPoolExecutor(2) as threads:
        clones = [threads.submit(cloud.driver.create_cloned_volume, *it) for it in pairs]
        for clone in clones:
            clone.add_done_callback(lambda _: timeouts.put(None))
        asked = {timeouts.get() for _ in clones}
        has_resumed.set()
    assert asked == {disk.SHORT_WAIT_SECONDS, disk.RENEW_SECONDS}
    assert [it.exception() for it in clones] == [None, None]
    assert list(cloud.driver.copies.values()) == [b"a" * BLOCK] * 2
