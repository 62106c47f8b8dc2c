"""On LIO, a stalled write lands on newer data if a proxy closes the connection of a session that LIO hides.

It is case 4 of journal/hidden-sessions.md. No host fails. Promises 2 and 3.
Cause: `Socket::Gone` gives `Verdict::Write` without a look at the window, which has changed from 64 to 256.
"""
# needs: seconds=280 cores=2 gib=2

import time

from arrays import cli
from common import finish, say, wait, write
from lio_kit import set_depth, site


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


def first_byte(proxy_closes):
    with site() as (c, lio, drive, valve, guest, lun):
        stall(drive, guest)
        set_depth(lio, 256, in_background=True), time.sleep(1)
        if proxy_closes:
            valve.drop()
        return outcome(c, drive, lun)


assert first_byte(proxy_closes=False) == b"N", "the control failed"
finish(first_byte(proxy_closes=True) != b"N", "a stalled write has landed on drained data")
