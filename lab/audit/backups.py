"""What a backup program does all through an episode, and episodes that keep its disks together."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import json
import signal
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

from episodes import calm_ending, episode
from guests import Client, Disk, socket_of
from history import Look
from images import Bitmap, Holes, Ranges
from rig import now
from round import Round

GONE = ["no-checkpoint", "checkpoint-broken"]
NBD_ZERO, NBD_DIRTY = 2, 1  # flags of `base:allocation`, and of a dirty bitmap


@dataclass
class Kept:
    """A checkpoint that was read to its end, or a finished run of `tandem backup`."""

    job: str
    look: Look


def _run(r: Round, promise: str, *words: object, cut_after: float = 0) -> tuple[int, str]:
    """Runs a program to its end, or sends it a signal `cut_after` seconds. Returns its result."""
    argv, cut = list(map(str, words)), time.time() + cut_after
    with tempfile.TemporaryFile("w+") as out:
        process = subprocess.Popen(argv, stdin=subprocess.DEVNULL, stdout=out, stderr=out)
        try:
            while time.time() < cut and process.poll() is None:
                r.rig.sleep(0.005)
            if cut_after:
                process.send_signal(r.rng.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
            r.rig.wait(lambda: process.poll() is not None, promise, " ".join(argv), every=0.02)
        finally:
            process.kill()
            process.wait()
        out.seek(0)
        return process.returncode, out.read()


def _read_export(r: Round, disk: Disk, look: Look, uri: str) -> bool:
    """Returns whether it was read to its end. Its host may have gone, or it may have broken."""
    reader = Client(disk, look, "sweep", "nbd", socket_of(uri), span=disk.span, resend=1)
    patience = time.time() + 3

    def is_over() -> bool:
        return not reader.running() or (not reader["connected"] and time.time() > patience)

    disk.wait(is_over, "C10", "a read of the checkpoint")
    is_whole = not reader.running() and not reader["failed"]
    reader.stop()
    return is_whole


def _read_map(r: Round, disk: Disk, uri: str, context: str, flag: int) -> Ranges | None:
    """The sectors of the tested range that have this flag, or None if the export has failed."""
    status, text = _run(r, "C10", "nbdinfo", "--json", f"--map={context}", uri)
    if status:
        r.rig.say(f"{context} of {disk.name} was not read: {text[-200:].strip()}")
        return None
    extents = [(it["offset"], it["length"]) for it in json.loads(text) if it["type"] & flag]
    ranges = [(at // 512 - disk.base, (at + length) // 512 - disk.base) for at, length in extents]
    return [(max(first, 0), end) for first, end in ranges if end > 0]


def _release(r: Round, names: list[str], job: str, was_made: bool) -> None:
    """If the job was refused its checkpoint, a disk's last one can be an earlier job's."""
    accept = [*GONE, "released-broken", *["checkpoint-of-other-job"] * (not was_made)]
    for name in names:
        words = "disk", "checkpoint", name, "--job", job, "--release"
        r.rig.insist("C4", *words, accept=accept)


def _note_bitmap(r: Round, disk: Disk, bitmap: Bitmap) -> None:
    """A bitmap that marks everything cannot be wrong, so only the others are counted."""
    disk.history.maps.append(bitmap)
    if sum(min(end, disk.span) - min(first, disk.span) for first, end in bitmap.marked) < disk.span:
        r.rig.count("partial bitmaps")
        since, until = bitmap.earlier.end, bitmap.later.begin
        attachments = disk.history.attachments
        if any(since < it.ended < until for it in attachments):
            r.rig.count("partial bitmaps across a move")
        hosts = {it.host for it in attachments if since < it.ended}
        if any(host in hosts and since < stop < until for host, stop, _, _ in r.rig.stops):
            r.rig.count("partial bitmaps across a restart")


def tracked_checkpoint(r: Round, disk: Disk) -> None:
    """Most name the last job that was kept. Some name an older one, and some none."""
    rig, kept = r.rig, r.kept[disk.name]
    earlier = r.rng.choice([*kept[-1:] * 8, *kept[-5:], None])
    job = f"audit-{next(disk.numbers)}"
    since = ("--since", earlier.job) if earlier else ()
    words = "disk", "checkpoint", disk.name, "--job", job, "--existing", *since
    look = Look("C4", f"the checkpoint {job}", now())
    refused, export = rig.insist("C4", *words, accept=GONE)
    look.end, was_made = now(), not refused
    if not refused and r.rng.random() < 0.3:  # The disk may move meanwhile.
        rig.sleep(0, 2)
        refused, export = rig.insist("C10", *words, accept=GONE)
    if not refused:
        uri = export["nbd"]
        if earlier:
            marked = _read_map(r, disk, uri, f"qemu:dirty-bitmap:{earlier.job}", NBD_DIRTY)
            if marked is not None:
                _note_bitmap(r, disk, Bitmap(earlier.look, look, marked))
        if zeros := _read_map(r, disk, uri, "base:allocation", NBD_ZERO):
            disk.history.maps.append(Holes(look, zeros))
            rig.count("maps with holes")
        if _read_export(r, disk, look, uri):
            kept.append(Kept(job, look))
            rig.count("checkpoints read")
    _release(r, [disk.name], job, was_made)
    rig.sleep(0, r.rng.choice([0, 1, 4]))  # so that destage passes some writes


def joint_checkpoint(r: Round, disk: Disk) -> None:
    """Of all disks in one command, which is refused while they are on different hosts."""
    if disk is not r.disks[0]:
        return
    names, job = [each.name for each in r.disks], f"audit-{next(disk.numbers)}"
    words = "disk", "checkpoint", *names, "--job", job, "--existing"
    look = Look("C28", f"the joint checkpoint {job}", now())
    refused, made = r.rig.insist("C28", *words, accept=[*GONE, "no-common-instant"])
    look.end = now()
    if not refused:
        read = [_read_export(r, it, look, made["disks"][it.name]["nbd"]) for it in r.disks]
        r.rig.count("joint checkpoints " + ("read" if all(read) else "not read to the end"))
    _release(r, names, job, not refused)


def _folder(r: Round) -> Path:
    return Path(r.rig.dir / "backups")


def _read_file(r: Round, disk: Disk, look: Look, *copy: object) -> None:
    """`copy` is a command that lacks only the name of the raw file that it makes."""
    raw = r.rig.dir / f"{disk.name}.restored"
    status, text = _run(r, "C29", *copy, raw)
    if status:
        r.rig.give_up("C29", f"{disk.name} of {look.what} cannot be read: {text[-400:]}")
    Client(disk, look, "sweep", "file", raw, span=disk.span).process.wait()
    raw.unlink()


def _read_backup(r: Round, run: Kept) -> None:
    for disk in r.disks:
        image = _folder(r) / run.job / f"{disk.name}.qcow2"
        _read_file(r, disk, run.look, "qemu-img", "convert", "-f", "qcow2", "-O", "raw", image)


def _back_up(r: Round, cut_after: float = 0) -> bool:
    """Returns whether the run succeeded. Every finished folder is judged, whatever the run said."""
    rig, runs, since = r.rig, r.kept["backups"], now()
    words = [rig.cluster.binary, "backup", *(disk.name for disk in r.disks), "--to", _folder(r)]
    words += ["--json", "--config", rig.dir / "tandem.toml", *["--full"] * (r.rng.random() < 0.05)]
    status, text = _run(r, "C29", *words, cut_after=cut_after)
    until = now()
    rig.say(f"backup: status {status}: {' '.join(text.split())[:900]}")
    if "panicked" in text or (status < 0 and not cut_after):
        rig.broken("D5", f"`tandem backup` crashed, with status {status}: {text[-400:]}")
    finished = {it.name for it in _folder(r).glob("backup-*") if it.suffix != ".partial"}
    new = finished - {run.job for run in runs}
    for job in new:
        runs.append(Kept(job, Look("C29", f"the run {job}", since, until)))
        _read_backup(r, runs[-1])
    if status == 0:
        if len(new) != 1 or any(_folder(r).glob("*.partial")):
            rig.broken("C29", f"a run succeeded, and left {sorted(_folder(r).iterdir())}")
        if not all(image["full"] for image in json.loads(text)["disks"].values()):
            rig.count("incremental backups read")
    elif status == -signal.SIGKILL and any(_folder(r).glob("*.partial")):
        rig.count("backups killed half-way")
    return status == 0


def backup(r: Round, disk: Disk) -> None:
    """Of all disks. Half of the runs are cut short, if they last that long."""
    if disk is r.disks[0]:
        _back_up(r, r.rng.choice([0, 0, r.rng.uniform(0.01, 0.15), r.rng.uniform(0.01, 0.8)]))


@episode("B3 M4")
def all_disks_move(r: Round, disk: Disk) -> None:
    """To one host, as a guest's do, by a migration or by force."""
    host, is_forced = r.rng.choice(disk.elsewhere()), r.rng.random() < 0.4
    r.strike()
    faults = r.outages(r.rng.randint(0, 2), [disk.host, disk.host, host, "etcd", "array"], 1)

    def move(each: Disk) -> None:
        if is_forced:
            each.attach(host, "--force")
        else:
            each.migrate(host, r.rng.choice(["write", "vhost", "finish"]))

    r.rig.join(*faults, *[r.rig.spawn(move, each) for each in r.disks])
    r.rig.sleep(1, 3)


@episode("B5 C29")
def backups_restored(r: Round, disk: Disk) -> object:
    """An ending. A last run succeeds, no earlier run has changed, and one is restored to disks."""
    r.rig.wait(lambda: _back_up(r), "C29", "a backup to succeed", every=1)
    runs = r.kept["backups"]
    for run in runs:
        _read_backup(r, run)
    run = r.rng.choice(runs)
    for each in r.disks:
        name, image = f"{each.name}-new", _folder(r) / run.job / f"{each.name}.qcow2"
        r.rig.insist("C3", "disk", "create", name, "--size", (each.base + each.span) * 512)
        uri = r.rig.insist("C3", "disk", "attach", name, "--host", r.rng.choice(r.hosts))[1]["nbd"]
        status, text = _run(r, "C29", "qemu-img", "convert", "-n", "-W", "-O", "raw", image, uri)
        if status:
            r.rig.give_up("C29", f"{image} was not restored: {text[-400:]}")
        _read_file(r, each, run.look, "nbdcopy", uri)
        r.rig.count("backups restored")
    return calm_ending(r, disk)
