"""On LIO, destage waits for `disk vouch` after a clean stop, although no write was stalled and nothing failed.

The daemon is stopped with SIGTERM while its guest writes. `cmdsn_depth` is changed while it is down, and it is started.
journal/hidden-sessions.md says that a clean shutdown drops the record if every write was answered. But `Owner::shut_down`
does not wait for destage writes in flight, so `forget_answered_session` often keeps it on a busy disk with a healthy target.
"""
# needs: seconds=280 cores=2 gib=2

import time

from arrays import cli
from common import M, attach, connect, finish, say, write
from etcd_tools import entry, stop_cleanly
from lio_kit import Load, set_depth, site


def drains(c):
    assert write(connect(attach(c, "h1")), 0, b"b") == 0
    code, text = cli(c, "disk", "drain", "d", timeout=25)
    say(text)
    assert not code or "command window" in text
    return not code


with site() as (c, lio, drive, valve, guest, lun):
    say("control: an idle disk")
    stop_cleanly(c, "h1"), set_depth(lio, 100), c.start("h1")
    assert drains(c), "the control failed"
    Load(attach(c, "h1"), bytes(16 * M), pause=0.02).go()
    for depth in range(101, 131):
        time.sleep(2)
        stop_cleanly(c, "h1")
        say("the record is", "kept" if entry(c).get("data_session") else "dropped")
        time.sleep(2), set_depth(lio, depth), c.start("h1")
        if not drains(c):
            finish(True, "a clean stop and a change of cmdsn_depth need a vouch")
    finish(False, "")
