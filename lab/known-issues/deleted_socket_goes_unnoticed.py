"""An attached disk's socket is deleted. No client can connect, the daemon does not make it again,
and `status` reports nothing new.

Cause: only `disk attach` looks for the sockets' files.

Remedy: let the daemon look for them now and then, and bind a missing one again.
"""
# needs: cores=1 gib=1

import os
import time
from urllib.parse import parse_qs, urlsplit

from cluster import Cluster
from common import attach, connect, finish, write


def problems(c):
    return {it["code"] for it in c.run("status")["problems"] if not it["code"].startswith("slow-")}


with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "16M")
    uri = attach(c, "h1")
    assert write(connect(uri), 0, b"A") == 0
    before = problems(c)
    os.unlink(parse_qs(urlsplit(uri).query)["socket"][0])
    time.sleep(30)
    is_unnoticed = not connect(uri) and problems(c) <= before
finish(is_unnoticed, "a disk has no socket, and `status` says nothing")
