"""An episode, as in episodes.py, with clients that the daemon takes for QEMU."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import contextlib
from math import inf

from episodes import episode
from guests import FRONTS, Disk
from history import Attachment
from rig import now
from round import Round


def _quit(disk: Disk, attachment: Attachment) -> None:
    for client in disk.clients:
        if client.source is attachment and client.is_qemu:
            client.stop()


def _offer_a_copy(r: Round, disk: Disk) -> None:
    rig, source, host = r.rig, disk.attachment, r.rng.choice(disk.elsewhere())
    assert source
    words = "disk", "migrate", disk.name
    destination = disk.offer(host, rig.insist("M1", *words, "--to", host)[1])
    destination.may_write = inf
    copy = disk.boot(destination, r.rng.choice(FRONTS), is_qemu=True, writes=100)
    disk.wait(lambda: copy["oldest"], "M14", f"{copy.name} to send a write to {host}")
    disk.spare_evidence()
    struck = r.rng.choice([source.host] * 4 + [host, "etcd"])
    faults = [rig.killed(struck), rig.paused(struck), rig.cut(struck), rig.any_outage(struck)]
    with r.rng.choice([*faults, contextlib.nullcontext()]):
        rig.sleep(*r.rng.choice([(0, 1), (4, 8)]))  # on either side of a host's lease
    disk.served("M14")
    rig.count("copies of a guest that were kept waiting")
    if r.rng.random() < 0.4:
        disk.may_end(destination)
        rig.insist("M3", *words, "--abort")
        disk.end(destination, "M3")
        rig.sleep(0.2, 0.5)
        _quit(disk, destination)
        rig.count("move: migration aborted")
        return
    disk.may_end()
    _quit(disk, source)
    destination.may_write = now()
    rig.insist("M2", *words, "--finish")
    disk.attachment = destination
    disk.end(source, "M2")
    disk.resume_load()
    rig.count("move: migration")


@episode("M2 M14")
def copy_waits_for_the_word(r: Round, _: Disk) -> None:
    """A copy of each guest runs at a destination while the source goes on, or falls silent.

    None of its writes may be answered before `--finish`, or take effect after `--abort`.
    """
    r.strike()
    r.rig.join(*[r.rig.spawn(_offer_a_copy, r, disk) for disk in r.disks])
