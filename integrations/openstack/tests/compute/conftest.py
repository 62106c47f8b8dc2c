import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
from nova import objects
from nova.virt import driver as drivers
from nova.virt.libvirt import driver as libvirt


@pytest.fixture(scope="session")
def driver():
    """It is loaded as nova-compute loads it, but does not connect to libvirt."""
    objects.register_all()
    subprocess.run([Path(sys.executable).with_name("tandem-link-nova")], check=True)
    with mock.patch.object(libvirt.LibvirtDriver, "__init__", return_value=None):
        driver = drivers.load_compute_driver(None, "tandem.Driver")
    driver._host, driver.volume_drivers = SimpleNamespace(find_secret=lambda *_: None), {}
    return driver
