"""Episodes, as in episodes.py, for hosts that have several drives."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import contextlib
import os
import time
from collections.abc import Iterator

from episodes import _outlive_the_other_copy, episode, storm
from guests import Disk
from images import guests_sectors
from rig import MIB
from round import Round
from silences import ask_for_everything, etcd_restored, snapshot_etcd


def _pick(r: Round, disk: Disk) -> tuple[str, str, str]:
    """A host that has the disk's log, one of its drives, and the host with the other copy."""
    host, other = r.rng.sample([disk.host, disk.mirrors()[0]], 2)
    return host, r.rng.choice(r.rig.bays[host]), other


def _copy(r: Round, host: str, bay: str) -> bytes:
    """Returns what the drive had a few seconds before this returns."""
    with r.rig.paused(host), r.rig.medium(bay) as fd:
        older = os.pread(fd, r.rig.flash_bytes, 0)
    r.rig.sleep(0, 4)
    r.protected()
    return older


def _wipe(r: Round, bay: str) -> None:
    r.rig.say(f"{bay} is wiped")
    r.rig.overwrite_drive(bay, bytes(r.rig.flash_bytes))


def _remove(r: Round, host: str, bay: str, despite_faults: bool = False) -> bool:
    """Returns whether it is said to be erased. The command is `unfinished` if a fault has kept it from that."""
    words = "host", "drive", "remove", host, r.rig.paths[bay]
    removal = r.rig.insist("F35", *words, accept=["unfinished"], despite_faults=despite_faults)[1]
    r.rig.count("drives removed")
    return bool(removal.get("erased"))


def _search_erased(r: Round, bay: str) -> None:
    """Call it while the host is dead, since a power cut may have undone the erasure."""
    with r.rig.medium(bay) as fd:
        left = guests_sectors(os.pread(fd, r.rig.flash_bytes, 0))
    r.rig.count("erased drives searched")
    if left:
        r.rig.broken("F41", f"{bay} is said to be erased, and has {left} of the guests' sectors")


def _add(r: Round, host: str, bay: str) -> None:
    r.rig.insist("F35", "host", "drive", "add", host, r.rig.paths[bay])
    r.rig.count("drives added")


def _absent_drives(r: Round, host: str) -> list[str]:
    views = r.rig.drive_views(host)
    return [view["id"] for view in views if view["state"] in ("missing", "old")]


@episode("F3 F34")
def one_drive_fails(r: Round, disk: Disk) -> None:
    """Its copies are replaced while it gives errors or hangs, so another host can then be lost."""
    rig, (host, bay, other) = r.rig, _pick(r, disk)
    r.strike()
    with rig.drive_fails(host, [bay]):
        rig.sleep(5)
        r.read_back("F34", despite_faults=True)
        r.protected("F34", despite_faults=True)
        if sum(view["state"] == "working" for view in rig.drive_views(host)) < 2:
            rig.broken("F34", f"{host} lost more than {bay}: {rig.drive_views(host)}")
        if is_replaced := r.rng.random() < 0.5:
            _remove(r, host, bay, despite_faults=True)
        r.strike()
        with rig.destroyed(other):
            rig.sleep(0, 1)
        r.read_back("F34", despite_faults=True)
        if is_replaced:
            r.protected("F34", despite_faults=True)
    if is_replaced:
        with rig.killed(host):  # Until then, writes that had hung may still land.
            _wipe(r, bay)
        _add(r, host, bay)


@contextlib.contextmanager
def _restarted_with(r: Round, host: str, bay: str, older: bytes) -> Iterator[None]:
    how = r.rng.choice(["rolled back", "rolled back", "wiped", "partly erased"])
    with r.rig.killed(host):
        r.rig.say(f"{bay} is {how}")
        r.rig.count(f"fault: drive {how}")
        contents = {"rolled back": older, "wiped": bytes(len(older))}
        r.rig.overwrite_drive(bay, contents.get(how, bytes(r.rng.choice([1, 12]) * MIB)))
        yield


@episode("F1 F34")
def one_drive_is_lost(r: Round, disk: Disk) -> None:
    """It comes back old, empty or partly erased. That is one failure, so no operator steps in."""
    host, bay, _ = _pick(r, disk)
    fault = _restarted_with(r, host, bay, _copy(r, host, bay))
    r.strike()
    r.rig.join(r.rig.soon(fault, 0))
    r.settle()
    _outlive_the_other_copy(r, disk, host)


@episode("B1 F14 F34")
def power_cut_takes_a_drive(r: Round, disk: Disk) -> None:
    """Every host restarts too. Disks may wait until the operator gives that drive up."""
    rig, (host, bay, _) = r.rig, _pick(r, disk)
    faults = [_restarted_with(r, host, bay, _copy(r, host, bay))]
    faults += [rig.killed(other) for other in r.hosts if other != host]
    r.strike()
    rig.join(*[rig.soon(fault, 0) for fault in faults])
    ask_for_everything(r)
    for drive in _absent_drives(r, host):
        rig.insist("F34", "host", "drive", "remove", host, drive, "--force")
        rig.count("drives given up")
    _add(r, host, bay)
    r.settle()
    rig.sleep(5)  # Once the disks are repaired, the host must stop counting as damaged.
    _outlive_the_other_copy(r, disk, host)


@contextlib.contextmanager
def _stood_in_for(r: Round, host: str, bay: str, older: bytes) -> Iterator[None]:
    """An older copy takes the drive's place, and the drive itself returns at a later start."""
    with r.rig.medium(bay) as fd:
        real = os.pread(fd, len(older), 0)
    r.rig.say(f"{bay} is rolled back for a while")
    r.rig.overwrite_drive(bay, older)
    yield
    with r.rig.killed(host):
        r.rig.overwrite_drive(bay, real)


@episode("B1 B2 F34")
def last_copy_is_late(r: Round, disk: Disk) -> None:
    """One host is lost, and the other restarts without one of its drives, which turns up later.

    Meanwhile, the operator may try to remove that drive, but not by force.
    """
    rig, (host, bay, other) = r.rig, _pick(r, disk)
    absence = rig.drive_missing(bay)
    if r.rng.random() < 0.3:
        absence = _stood_in_for(r, host, bay, _copy(r, host, bay))
        rig.sleep(5)  # A copy that lacks only the last second or two need not be recognised.
    r.strike()
    with contextlib.ExitStack() as absent:
        with rig.killed(host), rig.destroyed(other):
            absent.enter_context(absence)
        ask_for_everything(r)
        for each in r.disks:
            if each.show().get("state") == "lost":
                rig.give_up("F34", f"a disk does not wait for {bay}. {each.describe()}")
        if r.rng.random() < 0.5:
            rig.join(*r.outages(2, r.hosts))
        is_asked = r.rng.random() < 0.5
        for drive in _absent_drives(r, host) * is_asked:
            rig.say(str(rig.command("host", "drive", "remove", host, drive, timeout=2)))
    if is_asked:
        r.read_back("F34")
        for each in rig.bays[host]:
            _add(r, host, each)


@episode("B1 B2 F34")
def drives_take_turns(r: Round, disk: Disk) -> None:
    """Each start finds other drives of the host, so each drive's ledger misses something."""
    rig, (host, _, _) = r.rig, _pick(r, disk)
    with contextlib.ExitStack() as absent:
        for _ in range(r.rng.randint(2, 4)):
            r.strike()
            with r.rng.choice([rig.killed, rig.shut_down])(host):
                absent.close()
                earlier = rig.log(host)
                for bay in r.rng.sample(rig.bays[host], r.rng.randint(1, len(rig.bays[host]) - 1)):
                    absent.enter_context(rig.drive_missing(bay))
            r.served("F34", despite_faults=True)
            rig.sleep(0, r.rng.choice([0, 4]))
        # A daemon that found only drives that it had let go runs without flash. It exits when the
        # others are back, for systemd to start it again.
        is_flashless = "starting without flash" in rig.log(host).removeprefix(earlier)
        if is_flashless and "a drive has left" in earlier:
            rig.count("restarts for late flash")
            with rig.exits_for_late_flash(host):
                absent.close()
    r.settle()
    _outlive_the_other_copy(r, disk, host)


@episode("B1 F34")
def absent_drive_is_let_go(r: Round, disk: Disk) -> None:
    """As soon as its host stops missing it, that host restarts, and another is lost."""
    rig, (host, bay, other) = r.rig, _pick(r, disk)
    r.strike()
    with rig.drive_missing(bay):
        with rig.killed(host):
            pass
        rig.wait(
            lambda: any(view["state"] == "unused" for view in rig.drive_views(host)),
            "F34",
            f"{host} to let {bay} go",
            despite_faults=True,
        )
        with rig.killed(host), rig.destroyed(other):
            rig.count("drives let go")
        r.read_back("F34", despite_faults=True)


@episode("F6 F34")
def etcd_lost_without_a_drive(r: Round, disk: Disk) -> None:
    """The recovery waits until the drive is back, or the operator says that it is gone."""
    rig, (host, bay, _) = r.rig, _pick(r, disk)
    snapshot_etcd(r)
    disk.migrate(r.rng.choice(disk.elsewhere()), "write")
    r.protected()
    r.strike()
    with rig.drive_missing(bay):
        with rig.killed(host), etcd_restored(r):
            pass
        ask_for_everything(r)
        if is_gone := r.rng.random() < 0.5:
            rig.insist(
                "F6", "recover", "--yes", "--restored", "--gone-drives", host, despite_faults=True
            )
            r.read_back("F6", despite_faults=True)
    if not is_gone:
        rig.insist("F6", "recover", "--yes", "--restored")


@episode("B1 F34")
def drives_change_paths(r: Round, disk: Disk) -> None:
    """They are all that is left of the log, since another host is lost at the same time."""
    host, _, other = _pick(r, disk)
    r.strike()
    with r.rig.killed(host), r.rig.destroyed(other):
        r.rig.rotate_paths(host)


@episode("B1 F35")
def drive_removed(r: Round, disk: Disk) -> None:
    """As soon as the command returns, the host loses power, and the drive and another host go."""
    host, bay, other = _pick(r, disk)
    r.strike()
    is_erased = _remove(r, host, bay)
    with r.rig.killed(host), r.rig.destroyed(other):
        if is_erased:
            _search_erased(r, bay)
        _wipe(r, bay)
    r.protected()
    _add(r, host, bay)
    r.rig.sleep(0, 0.5)
    _outlive_the_other_copy(r, disk, host)


@episode("B1 M4 F34 F35")
def drives_replaced_in_a_storm(r: Round, disk: Disk) -> None:
    def replace(host: str) -> None:
        while time.time() < end:
            r.rig.sleep(1, 4)
            is_erased = _remove(r, host, bay := r.rng.choice(r.rig.bays[host]))
            if r.rng.random() < 0.5:
                with r.rig.killed(host):
                    if is_erased:
                        _search_erased(r, bay)
                    _wipe(r, bay)
            _add(r, host, bay)

    end = time.time() + 20
    operators = [r.rig.spawn(replace, host) for host in r.hosts]
    storm(r, disk, may_lose_flash=False)
    r.rig.join(*operators)
