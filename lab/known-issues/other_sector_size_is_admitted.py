"""One of two hosts starts with blank flash and another `flash_sector_size` while the other is down.
It is admitted, and stays up when the other returns, although they cannot mirror for each other. If
the other is up, it is refused.

Cause: with no disk attached, that is also how a whole cluster changes its size. See
journal/bugs/other-sector-size-shows-as-up.md.

Remedy: record the cluster's sector size in etcd.
"""
# needs: cores=1 gib=1

import subprocess
import time

from arrays import dying
from cluster import Cluster
from common import finish, say
from etcd_tools import start_anyway, stop_cleanly


def is_admitted(is_other_down):
    with Cluster(hosts=2, flash_size="64M", flash_sector=512) as c:
        c.kill("h2")
        c.flash("h2").write_bytes(b"")
        if is_other_down:
            stop_cleanly(c, "h1")
            time.sleep(10)
        text = (c.dir / "tandem.toml").read_text()
        other = c.dir / "other.toml"
        assert "flash_sector_size = 512" in text, text
        other.write_text(text.replace("flash_sector_size = 512", "flash_sector_size = 4096"))
        daemon = subprocess.Popen(dying(c.binary, "host", "run", "h2", "--config", other))
        try:
            time.sleep(10)
            if is_other_down:
                start_anyway(c, "h1")
            time.sleep(10)
            status = c.run("status")
            say(status["problems"])
            return daemon.poll() is None and any(
                it["up"] and it["name"] == "h2" for it in status["hosts"]
            )
        finally:
            daemon.kill()
            daemon.wait()


assert not is_admitted(False), "the control failed"
finish(is_admitted(True), "a host with another sector size was admitted")
