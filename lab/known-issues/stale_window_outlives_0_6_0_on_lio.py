"""On LIO, an upgrade needs `disk vouch` for a change of `cmdsn_depth` that a running 0.6.0 owner outlived long before.

The new build leaves `data_session` behind (a kill, or a clean stop of a busy disk), and the host goes back to 0.6.0, which
keeps the field and never renews it. The depth is changed, 0.6.0 drains and is stopped cleanly, and the new build compares
the stale window. Cause: `check_none_is_hidden` does not notice that the host has had later epochs than the record's token.
"""
# needs: seconds=280 cores=2 gib=2

import os

from arrays import cli
from common import attach, connect, finish, say, write
from etcd_tools import stop_cleanly
from lio_kit import set_depth, site


def drains(c):
    assert write(connect(attach(c, "h1")), 0, b"b") == 0
    code, text = cli(c, "disk", "drain", "d", timeout=25)
    say(text)
    assert not code or "command window" in text
    return not code


with site() as (c, lio, drive, valve, guest, lun):
    for depth in 64, 128:
        say("control: no change" if depth == 64 else "the depth changes under 0.6.0")
        c.kill("h1")
        c.launches = os.environ["PREVIOUS_TANDEM"]
        c.start("h1")
        assert drains(c)
        set_depth(lio, depth)
        assert drains(c)
        stop_cleanly(c, "h1")
        c.launches = None
        c.start("h1")
        has_drained = drains(c)
        assert has_drained or depth != 64, "the control failed"
    finish(not has_drained, "the upgraded host waits for a vouch")
