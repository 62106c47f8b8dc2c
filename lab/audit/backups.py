"""Incremental backups of one disk, and of several at one instant. history.py judges them."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import json
import subprocess
import time
from typing import Any

from guests import Client, Disk, socket_of
from history import OK, Look, Op
from relogging import Story
from rig import now
from round import Round

REFUSALS = ["no-checkpoint", "checkpoint-broken", "no-common-instant"]


def _read_map(disk: Disk, look: Look, export: dict[str, Any], span: int) -> None:
    """Adds what the export marks as changed to the disk's history, if its host answers."""
    changed, begin = export["changed"], now()
    reason = changed["full_because"]
    disk.rig.count(f"full backup: {reason}" if reason else "incremental backups")
    if not changed["context"]:
        return
    words = ["timeout", "10", "nbdinfo", "--json", f"--map={changed['context']}", export["nbd"]]
    answer = subprocess.run(words, capture_output=True, text=True)
    if answer.returncode:
        disk.rig.say(f"{disk.name}'s map was not read: {answer.stderr.strip()}")
        return
    runs = []
    for extent in json.loads(answer.stdout):
        first = extent["offset"] // 512 - disk.base
        count = min(first + extent["length"] // 512, span) - max(first, 0)
        if count > 0:
            runs.append(f"{extent['type']} {count}")
    disk.history.ops.append(Op("m", 0, span, 0, begin, now(), OK, " ".join(runs), look))
    disk.rig.say(f"{disk.name}'s map has the runs {' '.join(runs)}")


def _read_image(disk: Disk, look: Look, export: dict[str, Any], span: int) -> bool:
    """Returns whether all of it was read."""
    reader = Client(disk, look, "sweep", "nbd", socket_of(export["nbd"]), span=span, resend=1)
    patience = time.time() + 3  # for an address whose host has gone
    disk.wait(
        lambda: not reader.running() or not reader["connected"] and time.time() > patience,
        "C10",
        "a read of the checkpoint",
    )
    is_whole = not reader.running() and not reader["failed"]
    reader.stop()
    return is_whole


def _back_up(r: Round, disks: list[Disk]) -> None:
    """One night's run. It is compared with one of the last few runs that had all of these disks."""
    rig, job, spans = r.rig, f"night-{now()}", [disk.span for disk in disks]
    kept = [look for look in disks[0].backups if all(look in disk.backups for disk in disks)]
    since = r.rng.choice(kept[-3:] + kept[-1:] * 4) if kept else None
    words = ("disk", "checkpoint", *(disk.name for disk in disks), "--job", job)
    look = Look("C23" if len(disks) > 1 else "C4", job, now(), since=since)
    flags = ["--since", since.what] if since else []
    refused, answer = rig.insist(look.promise, *words, *flags, accept=REFUSALS)
    look.end = now()
    if not refused:
        exports, read = answer.get("disks") or {disks[0].name: answer}, 0
        for disk, span in zip(disks, spans):
            rig.sleep(0, 0.5)
            if since:
                _read_map(disk, look, exports[disk.name], span)
            if _read_image(disk, look, exports[disk.name], span):
                disk.backups.append(look)
                read += 1
        if read > 1:
            rig.count("groups' checkpoints read")
    # After a refusal, the last checkpoint may still be the previous run's.
    outcomes = ["released-broken", *["checkpoint-of-other-job"] * bool(refused)]
    rig.insist(look.promise, *words, "--release", accept=outcomes)


def backup(r: Round, disk: Disk) -> None:
    """One of the operator's commands."""
    _back_up(r, [disk])
    r.rig.sleep(0, r.rng.choice([0, 1, 5]))  # The watermark passes some writes before the next run.


def amid_group_backups(story: Story) -> Story:
    """Makes an episode that brings all disks to one host, and backs them up together meanwhile."""

    def back_up(r: Round) -> None:
        while r.operating.is_set():
            _back_up(r, max(map(r.disks_on, r.hosts), key=len))

    def play(r: Round, disk: Disk) -> object:
        for other in r.disks:
            if other.host != disk.host:
                other.migrate(disk.host, "write")
        r.protected()
        r.operators.append(r.rig.spawn(back_up, r))
        r.rig.sleep(0, 3)
        return story(r, disk)

    play.__name__ = f"{story.__name__}_amid_group_backups"
    vars(play)["promises"] = vars(story)["promises"]
    return play
