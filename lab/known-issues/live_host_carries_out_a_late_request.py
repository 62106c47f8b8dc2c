"""A host stalls for a moment with a `disk remove --discard` in its socket, and keeps its lease. The
caller leaves that connection open, sends the request to another host, and then makes and writes a
new disk of the same name. The first host resumes, and discards the new disk.

Cause: a command is tied to the disk that its host finds first, and this host had not yet looked.
See journal/bugs/stalled-host-carries-out-old-request.md.

Remedy: let a request name the disk's id.
"""
# needs: cores=1 gib=1

import http.client
import json
import time
import uuid

from admin_api import Api
from cluster import Cluster
from common import finish, say, write
from etcd_tools import cli, new_disk

with Cluster(hosts=4, flash_size="64M", set="hold=1h") as c:
    c.run("disk", "create", "d", "--size", "16M")
    stalled, other, request = Api(c, "h4"), Api(c, "h1"), {"name": "d", "discard": True}
    link = http.client.HTTPSConnection(stalled.host, stalled.port, context=stalled.tls)
    link.request("GET", "/v1/disks")
    link.getresponse().read()
    c.pause("h4")
    began = time.time()
    link.request(
        "PUT",
        f"/v1/operations/{uuid.uuid4()}?wait=60s",
        json.dumps({"command": "disk remove", **request}),
    )
    other.do("disk remove", **request)
    c.raw("d").unlink(missing_ok=True)
    guest = new_disk(c, "d", "h1")
    assert write(guest, 0, b"A") == 0
    guest.close()
    c.resume("h4")
    say(f"the stall took {time.time() - began:.1f} s:", link.getresponse().read())
    is_gone = cli(c, "disk", "show", "d")[0] != 0
finish(is_gone, "a late request discarded the next disk of that name")
