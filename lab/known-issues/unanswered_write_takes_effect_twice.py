"""An NBD client has a large write in flight. A second client of its disk reads the start of that, overwrites it, and reads the new data. The daemon then restarts, and the first client
sends its unanswered write again, as QEMU does. The block goes back to what the first read saw.

Cause: Over NBD, a write that is sent again looks like a new write of the same bytes, which must take effect.
Remedy: Use vhost-user, where every client's reads wait for such a write. See journal/bugs/unanswered-write-takes-effect-twice.md."""
# needs: cores=1 gib=1
from common import *


def send_large(client, answers):
    with contextlib.suppress(Exception): answers.append(write(client, 0, b"A", 4 * M))

with Cluster(hosts=3, flash_size="128M", flash_latency="50ms", set="large_write_window_bytes=32K") as c:
    c.run("disk", "create", "d", "--size", "16M")
    address, answers = c.run("disk", "attach", "d", "--host", "h1")["nbd"], []
    first, beside = threading.Thread(target=send_large, args=(connect(address), answers)), connect(address); first.start()
    assert wait(30, lambda: read(beside, 0)[1][:1] == b"A")
    assert write(beside, 0, b"B") == 0 and read(beside, 0)[1][:1] == b"B"
    c.kill("h1"); first.join(); assert answers != [0], "the large write was answered too soon"
    c.start("h1")
    assert wait(60, lambda: write(connect(address), 0, b"A", 4 * M) == 0)
    last = read(connect(address), 0)[1][:1]
finish(last == b"A", "reads of one block saw A, B and then A again, from a write of A that was answered once")
