"""A guest reads its disk in mid-migration, and its host's daemon and relay are killed. It then resets the device without rebooting, as it does when its driver is unloaded and loaded,
and the migration completes before a daemon is back. The destination runs the guest, whose memory lacks what it has read.
The VMM is made up, and copies the pages that QEMU would: this has not been tried on QEMU itself.

Cause: The mark is in the rings, and the guest has thrown those away (crates/frontend/src/vhost_user/relay/marker.rs). No process of Tandem's was there to mark the new ones.
Remedy: It lies in QEMU, which should give a migration up when it loses a part of the dirty log."""
from vmm import *
PAGE = 4 * K

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "8M")
    a, dirty = Vmm(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]), os.memfd_create("log"); os.ftruncate(dirty, PAGE)
    a.m[DATA:DATA + PAGE] = b"x" * PAGE; assert a.request("write", 0, PAGE) == 0; a.m[DATA:DATA + PAGE] = bytes(PAGE)
    destination = c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]
    a.ask(SET_LOG_BASE, struct.pack("QQ", PAGE, 0), dirty); a.send(SET_FEATURES, struct.pack("Q", 1 << 32 | 1 << 30 | 1 << 26)); a.ask(GET_FEATURES)
    sent = bytearray(a.m[:M]); assert a.request("read", 0, PAGE) == 0 and a.m[DATA] == ord("x")
    [relay] = relays(c, "h1"); c.kill("h1"); os.kill(relay, signal.SIGKILL)
    sent[:HEADERS] = bytes(HEADERS)                                             # the guest makes new rings, which are sent

    b, memory = Socket(destination), os.memfd_create("guest"); os.ftruncate(memory, a.size); os.pwrite(memory, sent, 0)
    b.ask(GET_FEATURES); b.send(SET_PROTOCOL_FEATURES, struct.pack("Q", 1 << 15 | 1 << 1)); b.ask(GET_INFLIGHT_FD, bytes(24))
    b.send(SET_FEATURES, struct.pack("Q", 1 << 32 | 1 << 30)); b.send(ADD_MEM_REG, a.region(0, a.size), memory); b.send(SET_VRING_NUM, struct.pack("II", 0, SIZE))
    b.send(SET_VRING_BASE, bytes(8)); b.send(SET_VRING_ADDR, struct.pack("II4Q", 0, 0, 0, USED, AVAIL, 0)); b.send(SET_VRING_KICK, bytes(8), a.kick); runs = False
    with contextlib.suppress(TimeoutError): runs = bool(b.ask(GET_FEATURES))
    assert os.pread(memory, 1, DATA) == b"\0"
finish(runs, "the destination lets a guest run whose memory lacks what it has read")
