"""Episodes, as in episodes.py, that begin while destage is logging a disk's data again."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import itertools
import time
from collections.abc import Callable

from guests import LOADS, SECTORS, Disk
from round import Round

Story = Callable[[Round, Disk], object]


def _provoke_copies(r: Round, disk: Disk) -> None:
    """Scatters writes over the disk, and then overwrites a few blocks until the log is compacted.

    Little of the scattered data is overwritten afterwards, so the loss of a copy is not hidden.
    """
    rig, end = r.rig, time.time() + 30
    rig.insist("C7", "disk", "set", disk.name, "--policy", "write-back", "--write-limit", 0)
    before = rig.metric(disk.host, "relogged_bytes")
    hot = r.rng.randrange(0, disk.span - SECTORS, 8)
    scattered = dict(from_=0, to=disk.span, rate=2500, depth=64)
    narrow = dict(from_=hot, to=hot + SECTORS // 4, rate=300, depth=8)
    disk.vary("surges")
    for load in itertools.cycle([scattered] * 2 + [narrow] * 40):
        for guest in disk.guests():
            guest.set(writes=100, zeros=0, **load)
        rig.sleep(0.05)
        if rig.metric(disk.host, "relogged_bytes") > before:
            rig.count("episodes that began amid copies")
            break
        if time.time() > end:
            break
    # A few writes and trims now race with the copies.
    for guest in disk.guests():
        guest.set(**scattered | dict(zeros=300, rate=r.rng.choice([10, 10, 200]), depth=8))


def steer_into_compaction(r: Round) -> bool:
    """Holds flash at three quarters full, with a log that is mostly overwritten. Returns whether data was logged again.

    Whether a steady load ever brings that about depends on the machine's speed.
    """
    rig, end, has_copied = r.rig, time.time() + 60, False
    for turn in itertools.count():
        held = max(rig.metric(host, "host_held_bytes") for host in r.hosts)
        is_short = held < 0.72 * rig.metric(r.hosts[0], "host_flash_bytes")
        for disk in r.disks:
            last = disk.span if turn % 4 == 0 else SECTORS // 4
            for guest in disk.guests():
                guest.set(**LOADS["trickle"] | dict(writes=100, zeros=0, from_=0, to=last))
                guest.set(rate=400 if is_short else 10, depth=16)
        rig.sleep(0.05)
        has_copied = any(rig.metric(disk.host, "relogged_bytes") for disk in r.disks)
        if has_copied or time.time() > end:
            break
    rig.say(f"steered for {turn + 1} turns; data was logged again: {has_copied}")
    for disk in r.disks:
        disk.spare_evidence()
        disk.resume_load()
    return has_copied


def amid_copies(story: Story) -> Story:
    """Makes an episode of another, or of one of the operator's commands."""

    def play(r: Round, disk: Disk) -> object:
        _provoke_copies(r, disk)
        return story(r, disk)

    play.__name__ = f"{story.__name__}_amid_copies"
    vars(play)["promises"] = ["B7", *getattr(story, "promises", ())]
    return play
