"""Episodes, as in episodes.py, in which hosts act without hearing from one another."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import contextlib
import shutil
from collections.abc import Iterator

from episodes import _boot_in_any_order, _recover, episode
from guests import Client, Disk, socket_of
from round import Round

CUTS = ["cut", "made deaf", "made mute"]


def snapshot_etcd(r: Round) -> None:
    with r.rig.paused("etcd"):
        shutil.copytree(r.rig.dir / "etcd", r.rig.dir / "etcd.snapshot")


@contextlib.contextmanager
def etcd_restored(r: Round) -> Iterator[None]:
    with r.rig.killed("etcd"):
        r.rig.count("fault: etcd restored")
        shutil.rmtree(r.rig.dir / "etcd")
        (r.rig.dir / "etcd.snapshot").rename(r.rig.dir / "etcd")
        yield


def ask_for_everything(r: Round) -> None:
    """The reads may have to wait. Whatever they get meanwhile is judged."""
    for disk in r.disks:
        path = socket_of(disk.attachment.addresses["nbd"])
        Client(disk, disk.attachment, "sweep", "nbd", path, span=disk.span, resend=1)
    r.rig.sleep(5, 10)


def _idle_for_a_while(r: Round, disk: Disk) -> None:
    disk.rest()
    r.rig.sleep(0, 8)


@episode("B1 B2 F2 F6 F14")
def boot_behind_cuts(r: Round, disk: Disk) -> None:
    """The site boots in any order, with some links cut. Either etcd or one flash has gone back."""
    members = [disk.host, *disk.mirrors()]
    _idle_for_a_while(r, disk)
    if is_restored := r.rng.random() < 0.5:
        snapshot_etcd(r)
        faults = {"etcd": etcd_restored(r)}
    else:
        host = r.rng.choice(members)
        faults = {host: r.rig.destroyed(host, r.rig.copy_flash(host))}
    disk.vary()
    if r.rng.random() < 0.5:
        with r.rig.cut(r.rng.choice(members[1:]), [disk.host], r.rng.choice(CUTS)):
            r.rig.sleep(0.2, 4)
    r.protected()
    r.strike()
    with contextlib.ExitStack() as cuts:
        for host in r.rng.sample(members, 2):
            others = [name for name in [*r.hosts, "etcd", "array"] if name != host]
            cuts.enter_context(r.rig.cut(host, r.rng.sample(others, 2), r.rng.choice(CUTS)))
        _boot_in_any_order(r, faults)
        ask_for_everything(r)
    if is_restored:
        _recover(r, "--restored")


@episode("B1 B3 B6 D4 M5")
def live_host_failed_over(r: Round, disk: Disk) -> None:
    """Its partners do not hear it, so it loses its disks without --force, although it runs.

    It may still reach the array. Before it is heard again, etcd or another host's flash goes back.
    """
    host, rig = disk.host, r.rig
    other = r.rng.choice(disk.elsewhere())
    if is_restored := r.rng.random() < 0.5:
        snapshot_etcd(r)
        fault = etcd_restored(r)
    else:
        fault = rig.destroyed(other, rig.copy_flash(other))
    r.protected()
    if r.rng.random() < 0.3:
        _idle_for_a_while(r, disk)
    r.strike()
    with rig.cut(host, None, r.rng.choice(CUTS), but=r.rng.choice([[], ["array"]])):
        disk.vary()
        r.fail_over(host, by_host=True, despite_faults=True)
        rig.count("live hosts failed over without --force")
        r.protected(despite_faults=True)
        r.strike()
        with fault:
            pass
    if is_restored:
        ask_for_everything(r)
        _recover(r, "--restored")


@episode("B1 B2 D2 F3")
def faults_while_idle(r: Round, disk: Disk) -> None:
    """Every disk rests, drained or not, and wakes during the faults or only after them."""

    def wake(each: Disk) -> None:
        r.rig.sleep(0, 8)
        each.vary()

    for each in r.disks:
        each.rest()
        if r.rng.random() < 0.7:
            r.rig.insist("C1", "disk", "drain", each.name)
    r.rig.sleep(1, 8)
    faults = r.outages(r.rng.randint(1, 3), delay=2)
    if r.rng.random() < 0.3:
        faults.append(r.rig.soon(r.rig.destroyed(r.rng.choice(r.hosts)), 6))
    wakings = [r.rig.spawn(wake, each) for each in r.disks]
    if r.rng.random() < 0.3:
        disk.migrate(r.rng.choice(disk.elsewhere()))
    r.rig.join(*faults, *wakings)
