"""An episode, as in episodes.py, that counts a host's sessions with a real array."""

# mypy: allow-untyped-calls, allow-untyped-decorators
from pathlib import Path

from episodes import episode
from flaws import _gather
from guests import Disk
from round import Round

ESTABLISHED = "01"


def _connections(r: Round, host: str, port: int) -> int:
    """Counts those from a host's network namespace to a port, as the kernel lists them."""
    table = Path(f"/proc/{r.rig.cluster.processes[host]['pid']}/net/tcp").read_text()
    rows = [line.split() for line in table.splitlines()[1:]]
    return sum(row[2].endswith(f":{port:04X}") and row[3] == ESTABLISHED for row in rows)


@episode("A14")
def sessions_counted(r: Round, disk: Disk) -> None:
    """One host gets every disk. An iSCSI session is one connection to the target, and a Ceph
    client has one to the monitor. Ending a former owner's sessions takes a few more for a moment.
    """
    port, most = (3300, 4) if r.rig.ceph else (3260, 2)
    counts: list[int] = []

    def has_stayed_within_the_limit() -> bool:
        counts.append(_connections(r, disk.host, port))
        return len(counts) >= 30 and all(0 < count <= most for count in counts[-30:])

    _gather(r, disk)
    r.served()
    r.rig.wait(
        has_stayed_within_the_limit,
        "A14",
        lambda: f"{disk.host} to have 1 to {most} sessions. It has {counts[-1]}",
        every=0.1,
    )
    r.rig.say(f"{disk.host} has {counts[-1]} sessions for {len(r.disks)} disks")
    r.rig.count("sessions counted")
