"""Cinder's RBD driver over a model of Ceph's clones."""

import contextlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace
from typing import Any
from unittest import mock

import pytest
from cinder.volume import configuration
from cinder.volume.drivers import rbd as cinder_rbd

from tandem_openstack.api import Deadline, TandemError
from tandem_openstack.volume import rbd


class ImageNotFound(Exception):
    pass


class Ceph:
    def __init__(self) -> None:
        self.parents = {"b": "a", "c": "b", "d": "c", "e": "b"}
        self.flattened: list[str] = []
        self.meanwhile: Callable[[str], None] = lambda _: None

    def open(self, _: Any, name: str, **__: Any) -> Any:
        def list_children() -> list[tuple[str, str]]:
            return [("rbd", it) for it, parent in self.parents.items() if parent == name]

        def parent_info() -> None:
            if name not in self.parents:
                raise ImageNotFound

        def flatten() -> None:
            self.meanwhile(name)
            assert not list_children(), "they would read zeros for what this image had inherited"
            del self.parents[name]
            self.flattened.append(name)

        calls = {"list_children": list_children, "parent_info": parent_info, "flatten": flatten}
        return contextlib.nullcontext(SimpleNamespace(**calls))


@pytest.fixture
def ceph(monkeypatch: pytest.MonkeyPatch) -> Ceph:
    monkeypatch.setattr(cinder_rbd, "RBDVolumeProxy", (ceph := Ceph()).open)
    return ceph


@pytest.fixture
def driver(cinder: None) -> Any:
    settings = configuration.Configuration(rbd.OPTIONS, config_group="files")
    return rbd.Driver(configuration=settings, rbd=mock.MagicMock(ImageNotFound=ImageNotFound))


def test_no_image_is_flattened_while_it_has_clones(ceph: Ceph, driver: Any) -> None:
    driver._flatten_children(None, "a")
    assert not ceph.parents and ceph.flattened[-1] == "b"
    driver._flatten("rbd", "c")  # Another deletion has listed it too.
    assert len(ceph.flattened) == 4


def test_a_clone_that_is_renamed_meanwhile_is_not_missed(ceph: Ceph, driver: Any) -> None:
    def delete_the_other(name: str) -> None:
        for other in {"c", "e"} - {name} & set(ceph.parents):
            ceph.parents[f"{other}.deleted"] = ceph.parents.pop(other)

    del ceph.parents["d"]
    ceph.meanwhile = delete_the_other
    driver._flatten_children(None, "a")
    assert not ceph.parents


@pytest.mark.parametrize("call", ["_clone", "create_cloned_volume", "_delete_volume", "_resize"])
def test_an_image_is_not_cloned_or_changed_during_its_flatten(
    ceph: Ceph, driver: Any, call: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    def try_it(_: str) -> None:
        with ThreadPoolExecutor() as other, pytest.raises(TandemError, match="another request"):
            other.submit(getattr(rbd.WithoutStamps, call), driver, *arguments[call]).result()

    volume = SimpleNamespace(name="d")
    arguments = {"_clone": [None, "rbd", "d", "snapshot"], "_resize": [volume]}
    arguments |= {"create_cloned_volume": [None, volume], "_delete_volume": [volume, None]}
    monkeypatch.setattr(driver, "_bytes_in_tandem", lambda _: None)
    monkeypatch.setattr(Deadline, "seconds_left", 0)
    ceph.meanwhile = try_it
    driver._flatten("rbd", "d")
    assert ceph.flattened == ["d"]
