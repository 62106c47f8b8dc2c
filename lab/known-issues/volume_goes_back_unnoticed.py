"""The array puts a volume back to a snapshot under an attached disk, and the guest reads the older data without an error. That happens in two cases.
1. The snapshot is from after the volume's last stamp.  2. It is older, but the target keeps its sessions, so no login reads the stamp.

Cause: A stamp follows writes by up to `stamp_interval`, and is read only at a login and before the next stamp.
Remedy: A stamp before each write-through is answered and before any record is freed, and a read of the stamp after each read of the array. That is not enough: see journal/bugs/volume-goes-back-unnoticed.md."""
from etcd_tools import *

def put_back(snapshot, disk):
    with open(c.raw(disk), "r+b") as volume: volume.write(snapshot)

with Cluster(hosts=3, flash_size="64M", set="stamp_interval=1h") as c:
    guest = new_disk(c, "d", "h1", "--policy", "write-through", size="1M")
    assert write(guest, 0, b"A") == 0; c.run("disk", "drain", "d"); time.sleep(2)
    snapshot = c.raw("d").read_bytes()
    assert write(guest, 0, b"B") == 0 and on_volume(c, "d") == b"B"
    c.kill("h1", "array"); put_back(snapshot, "d"); c.start("array"); c.start("h1")
    answer = within(20, lambda: read(connect(attach(c, "h1")), 0)); say("after the last stamp:", answer and answer[1][:1])
    since_stamp = answer == (0, b"A" * 4 * K)

    guest = new_disk(c, "e", "h1", size="1M")
    assert write(guest, 0, b"A") == 0; c.run("disk", "drain", "e")
    snapshot = c.raw("e").read_bytes()
    assert write(guest, 0, b"B") == 0; guest.close(); assert wait(20, lambda: cli(c, "disk", "detach", "e")[0] == 0)
    guest = connect(attach(c, "h2", disk="e")); c.run("disk", "drain", "e"); time.sleep(2)
    put_back(snapshot, "e")
    answer = within(20, read, guest, 0); say("under a live session:", answer and answer[1][:1])
finish(since_stamp or answer == (0, b"A" * 4 * K), "a guest reads older data from a volume that has gone back")
