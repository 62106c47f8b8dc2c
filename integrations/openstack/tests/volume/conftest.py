"""A local Tandem cluster, and Cinder's own database, locks and options around a driver."""

import shutil
import tomllib

import pytest
from cinder import objects

objects.register_all()

from cinder import coordination  # noqa: E402
from cinder.db.sqlalchemy import api as database  # noqa: E402
from cinder.db.sqlalchemy import models  # noqa: E402
from cinder.volume import configuration  # noqa: E402
from cluster import Cluster  # noqa: E402
from file_cloud import Cloud, Driver  # noqa: E402
from oslo_config import cfg  # noqa: E402

from tandem_openstack.volume.cached import OPTIONS  # noqa: E402


@pytest.fixture
def netns():
    """A test that cuts links makes this true."""
    return False


@pytest.fixture
def cluster(netns):
    """The hold keeps every write dirty until something drains it."""
    with Cluster(netns=netns, flash_size="64M", polling="never", set="hold=1h") as cluster:
        yield cluster


@pytest.fixture
def addresses(cluster):
    config = tomllib.loads((cluster.dir / "tandem.toml").read_text())
    return [host["admin"] for host in config["hosts"].values()]


@pytest.fixture
def certs(cluster, tmp_path_factory):
    """Only what a controller is given."""
    folder = tmp_path_factory.mktemp("certs")
    for name in "ca.crt", "control.crt", "control.key":
        shutil.copy(cluster.dir / "certs" / name, folder)
    return folder


@pytest.fixture(scope="session")
def cinder(tmp_path_factory):
    cfg.CONF([], project="cinder", default_config_files=[], default_config_dirs=[])
    # A database in memory would be empty for a second thread.
    file = tmp_path_factory.mktemp("database") / "cinder"
    cfg.CONF.set_override("connection", f"sqlite:///{file}", "database")
    cfg.CONF.set_override("sqlite_synchronous", False, "database")
    cfg.CONF.set_override("backend_url", tmp_path_factory.mktemp("locks").as_uri(), "coordination")
    models.BASE.metadata.create_all(database.get_engine())
    coordination.COORDINATOR.start()
    yield
    coordination.COORDINATOR.stop()


@pytest.fixture
def setting():
    return lambda name, value: cfg.CONF.set_override(name, value, configuration.SHARED_CONF_GROUP)


@pytest.fixture
def make_cloud(cinder, cluster, addresses, certs, setting):
    def make(front_end="vhost-user", hosts=addresses):
        setting("tandem_hosts", hosts)
        setting("tandem_certs", str(certs))
        setting("tandem_front_end", front_end)
        setting("tandem_attach_timeout", 600)
        driver = Driver(configuration=configuration.Configuration(OPTIONS, config_group="files"))
        driver.folder = cluster.dir / "array"
        driver.check_for_setup_error()
        return Cloud(driver, cluster)

    return make


@pytest.fixture
def cloud(make_cloud):
    return make_cloud()
