"""An episode, as in episodes.py, for disks that are not shared."""

# mypy: allow-untyped-calls, allow-untyped-decorators
import contextlib
import errno
import signal

from episodes import episode
from guests import Disk
from hardware import Connection  # type: ignore[attr-defined]
from round import Round


def _write_beside_the_guest(r: Round, disk: Disk) -> None:
    """It writes garbage, so that the checker also sees a write that is refused and takes effect."""
    assert disk.attachment
    uri = disk.attachment.addresses["nbd"]
    answers: list[int] = []

    def write() -> None:
        with contextlib.suppress(OSError), contextlib.closing(Connection(uri)) as rival:
            offset = (disk.base + r.rng.randrange(disk.span)) * 512
            if (answer := rival.request("write", offset, 512, b"\xa5" * 512)[0]) is not None:
                answers.append(answer)

    writing = r.rig.spawn(write)

    def is_answered() -> bool:
        nonlocal writing
        if not writing.is_alive() and not answers:
            writing = r.rig.spawn(write)
        return bool(answers)

    disk.wait(is_answered, "D2", "an answer to a second writer")
    if answers != [errno.EPERM]:
        r.rig.give_up("V10", f"a second process wrote to {disk.name}, and got errno {answers[0]}")


@episode("V10")
def second_writer(r: Round, _: Disk) -> None:
    """It is refused beside each guest, and after a restart while that has yet to reconnect."""
    if r.rig.previous:
        r.rig.commit_upgrade()
        r.protected()
    for disk in r.disks:
        disk.served()
        _write_beside_the_guest(r, disk)
        r.rig.count("second writers refused")
        (guest,) = disk.guests()
        r.strike()
        with contextlib.ExitStack() as pause:
            guest.process.send_signal(signal.SIGSTOP)
            pause.callback(guest.process.send_signal, signal.SIGCONT)
            with r.rng.choice([r.rig.killed, r.rig.shut_down])(disk.host):
                r.rig.sleep(0, 0.5)
            _write_beside_the_guest(r, disk)
        r.rig.count("second writers refused after a restart")
        r.served()
