"""Episodes, as in episodes.py, about what a host does when it comes back."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import contextlib
import time

from episodes import episode
from guests import LOADS, Disk
from round import Round

RELEASED = "released spare copies"  # what a holder logs


def _fill(r: Round, disk: Disk) -> None:
    """Scatters writes until its host, and so its mirror, is well past 55% full."""
    rig = r.rig
    for guest in disk.guests():
        guest.set(**LOADS["surges"] | dict(writes=100, zeros=0, depth=16, from_=0, to=disk.span))
    limit = 0.68 * rig.metric(disk.host, "host_flash_bytes")
    end = time.time() + 20
    while rig.metric(disk.host, "host_held_bytes") < limit and time.time() < end:
        rig.sleep(0.02)
    disk.vary("trickle")
    disk.spare_evidence()


@episode("B1 B8")
def spare_copies_freed(r: Round, disk: Disk) -> None:
    """A full mirror is replaced, and returns. Once spare copies are freed, a host is lost."""
    rig, others = r.rig, disk.elsewhere()

    def releases() -> int:
        return sum(rig.log(host).count(RELEASED) for host in others)

    _fill(r, disk)
    mirror = max(others, key=lambda host: rig.metric(host, "host_held_bytes"))
    before = releases()
    with r.rng.choice([rig.killed, rig.shut_down, rig.paused, rig.cut])(mirror):
        rig.sleep(1.5)
        r.protected("B8 F3", despite_faults=True)
    faults = r.outages(r.rng.choice([0, 0, 1, 2]), others, delay=2)
    end = time.time() + 8
    while releases() == before and time.time() < end:
        rig.sleep(0.02)
    has_freed = releases() > before
    rig.join(*faults)
    if faults:
        r.protected()
    else:
        rig.sleep(0, r.rng.choice([0, 2]))
    r.strike()
    lost = r.rng.choice([disk.host, disk.host, disk.host, *others])
    restarted = [host for host in r.hosts if host != lost and r.rng.random() < 0.5]
    rig.join(rig.soon(rig.destroyed(lost), 0), *[rig.soon(rig.killed(it), 0) for it in restarted])
    if has_freed:
        rig.count("hosts lost after spare copies were freed")


def _is_reading(r: Round, host: str) -> bool:
    problems = r.rig.command("status", timeout=3)[1].get("problems", ())
    return any(it["code"] == "host-starting" and host in it["hosts"] for it in problems)


@episode("B1 B2")
def served_while_flash_is_read(r: Round, disk: Disk) -> None:
    """A host restarts with flash that is slow to read. One more thing happens before it has."""
    rig, host = r.rig, disk.host
    r.strike()
    with contextlib.ExitStack() as last_stop, rig.starts_slowly(host):
        with r.rng.choice([rig.killed, rig.killed, rig.shut_down])(host):
            rig.sleep(0, r.rng.choice([0, 4]))
        disk.served("F40", despite_faults=True)
        if _is_reading(r, host):
            rig.count("guests served while their host read its flash")
        step = r.rng.choice(["read", "census", "restart", "wipe", "migrate", "force", "mirror"])
        rig.say(f"while {host} reads its flash: {step}")
        r.strike()
        if step == "read":
            disk.read_back("F40", despite_faults=True)
        elif step == "census":
            r.census("F40")
        elif step == "migrate":
            disk.migrate(r.rng.choice(disk.elsewhere()), hurry=True)
        elif step == "force":
            disk.attach(r.rng.choice(disk.elsewhere()), "--force")
        elif step == "mirror":
            with rig.destroyed(disk.mirrors()[0]):
                rig.sleep(0, 1)
        if step not in ("restart", "wipe"):
            rig.wait(lambda: not _is_reading(r, host), "F40", f"{host} to read its flash", True, 1)
            disk.read_back("F40", despite_faults=True)
        stop = r.rng.choice([rig.killed, rig.shut_down])
        last_stop.enter_context((rig.destroyed if step == "wipe" else stop)(host))
