"""On LIO, a stalled write lands on newer data if its owner reconnected while etcd was away, and dies before etcd is back.

It is case 3 of journal/hidden-sessions.md, which docs/known-issues.md does not list. Promises 2 and 3. A reconnection changes
to the host's other name, so the record has the wrong access list. Only the list in use is changed.
"""
# needs: seconds=280 cores=2 gib=2

import time

from arrays import cli
from common import finish, say, show, wait, write
from etcd_tools import entry
from lio_kit import NAMES, set_depth, site


def outcome(c, drive, lun):
    code, _ = cli(c, "disk", "drain", "d", timeout=25)
    assert drive.is_holding()
    say("beside the stalled write, the drain", "waits" if code else "succeeds")
    drive.release()
    if code:
        (
            time.sleep(2),
            cli(c, "disk", "vouch", "d", "--host", "h1"),
            c.run("disk", "drain", "d", timeout=60),
        )
    time.sleep(1)
    say("the LUN has", first := lun.open("rb").read(1))
    return first


def stall(drive, guest):
    drive.stall(b"oooo")
    assert write(guest, 0, b"o") == 0
    assert wait(30, drive.is_holding)
    assert write(guest, 0, b"N") == 0


def first_byte(etcd_is_away):
    with site() as (c, lio, drive, valve, guest, lun):
        other = NAMES[
            entry(c).get("data_session", {}).get("window", {}).get("initiator", NAMES[0])
            == NAMES[0]
        ]
        if etcd_is_away:
            c.kill("etcd")
        valve.drop()
        assert write(guest, 0, b"b") == 0 and wait(30, lambda: lun.open("rb").read(1) == b"b")
        stall(drive, guest)
        set_depth(lio, 256, [other], in_background=True), time.sleep(1)
        c.kill("h1")
        if etcd_is_away:
            c.start("etcd")
        assert wait(60, lambda: show(c)["owner"] in ("h2", "h3"))
        return outcome(c, drive, lun)


assert first_byte(etcd_is_away=False) == b"N", "the control failed"
finish(first_byte(etcd_is_away=True) != b"N", "a stalled write has landed on drained data")
