"""A vhost-user guest has a large write in flight. A second client of its disk reads the start of that, overwrites it, and reads the new data. The daemon then restarts, and carries out
the large write again, so the block goes back to what the first read saw. The guest itself cannot tell, since its own reads wait for that write.

Cause: The new daemon finds the request in the ring, and nothing says how much of it was done.
Remedy: Put the request's identity in each record, and skip what the log has. See journal/bugs/unanswered-write-takes-effect-twice.md."""
from vmm import *

with Cluster(hosts=3, flash_size="128M") as c:
    c.run("disk", "create", "d", "--size", "16M"); c.run("disk", "set", "d", "--write-limit", "8")
    addresses = c.run("disk", "attach", "d", "--host", "h1")
    guest, beside = Vmm(addresses["vhost_user"]), connect(addresses["nbd"])
    guest.m[DATA:DATA + 4 * M] = b"A" * 4 * M; status = guest.offer("write", 0, 4 * M)
    assert wait(30, lambda: read(beside, 0)[1][:1] == b"A")
    assert write(beside, 0, b"B") == 0 and read(beside, 0)[1][:1] == b"B"
    c.kill("h1"); assert guest.m[status] == 255, "the large write was answered too soon"
    c.start("h1"); c.run("disk", "set", "d", "--write-limit", "0")
    assert wait(60, lambda: guest.m[status] == 0)
    last = read(connect(addresses["nbd"]), 0)[1][:1]
finish(last == b"A", "reads of one block saw A, B and then A again, from a single write of A")
