"""etcd stalls for 8 s and recovers. Seconds after every host is up again, a control plane sends a
new command over a connection that it had kept open, as any pool does. It fails with 422
`unavailable`, once for each such connection, although a new connection is served. Minor: idle
connections last only 5 s, nothing is changed, and a new id works. New in d0cad63a: e2158fff passes.

Promise: API1. api.md lets operations fail whose host's lease lapses, and this one began after the
host was up again. A client written to e2158fff's manual retries a 503, and not this.

Cause: `add_lease` (crates/admin/src/api/listener.rs) gives a request the lease of its connection's
last answer.

Remedy: close idle connections when the lease changes, or refuse with 503 before the id is entered.
"""
# needs: cores=1 gib=1

import http.client
import json
import time
import uuid

from admin_api import Api
from cluster import Cluster
from common import finish, say


def fails(c, name, stall):
    api = Api(c, "h1")
    link = http.client.HTTPSConnection(api.host, api.port, context=api.tls)

    def create(name):
        link.request(
            "PUT",
            f"/v1/operations/{uuid.uuid4()}",
            json.dumps({"command": "disk create", "name": name, "size": "16M"}),
        )
        answer = link.getresponse()
        return answer.status, json.load(answer)["error"]

    assert create(name + "1")[0] == 200
    if stall:
        c.pause("etcd")
    for _ in range(8):
        time.sleep(1)
        link.request("GET", "/v1/operations/none")
        link.getresponse().read()
    c.resume("etcd")
    time.sleep(3.5)
    api.do("disk create", name=name + "2", size="16M")
    say(
        f"stall: {stall}; a new connection works, and the kept one gives", got := create(name + "3")
    )
    return got[0] != 200


with Cluster(hosts=3, flash_size="32M", polling="never") as c:
    assert not fails(c, "control", False)
    bug = fails(c, "d", True)
finish(bug, "a healthy host failed a command that was sent after the outage had ended")
