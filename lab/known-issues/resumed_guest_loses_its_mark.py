"""A guest is paused in mid-migration, for long enough that its used ring is sent without the relay's mark. It is resumed, and reads its disk. Its relay is killed before the VMM
has collected the dirty log again, and the migration completes. The destination runs the guest, whose memory lacks what it has read.
The VMM is made up, and copies the pages that QEMU would: this has not been seen on QEMU itself. It needs a used ring on a page that the guest does not write, which the default
queue of 128 entries does not have.

Cause: The mark that is set when a ring starts in mid-migration travels in the very log whose loss it should show (crates/frontend/src/vhost_user/relay/marker.rs).
Remedy: Hold a guest whose VMM gives a ring's base ahead of its used index. That is safe only if a device that was stopped for a fault no longer reports such a base."""
from vmm import *
PAGE, RINGS = 4 * K, struct.pack("II4Q", 0, 0, 0, USED, AVAIL, 0)

def start(v, base):
    v.send(SET_VRING_BASE, struct.pack("II", 0, base)); v.send(SET_VRING_ADDR, RINGS); v.send(SET_VRING_KICK, bytes(8), v.kick)

with Cluster(hosts=3, flash_size="64M") as c:
    c.run("disk", "create", "d", "--size", "8M")
    a, dirty = Vmm(c.run("disk", "attach", "d", "--host", "h1")["vhost_user"]), os.memfd_create("log"); os.ftruncate(dirty, PAGE)
    a.m[DATA:DATA + PAGE] = b"x" * PAGE; assert a.request("write", 0, PAGE) == 0; a.m[DATA:DATA + PAGE] = bytes(PAGE)
    destination = c.run("disk", "migrate", "d", "--to", "h2")["vhost_user"]
    begin = lambda: a.ask(SET_LOG_BASE, struct.pack("QQ", PAGE, 0), dirty)
    begin(); a.send(SET_FEATURES, struct.pack("Q", 1 << 32 | 1 << 30 | 1 << 26))
    a.ask(GET_VRING_BASE, bytes(8)); sent = bytearray(a.m[:M])                  # paused, and all is sent
    start(a, 1); begin(); assert a.request("read", 0, PAGE) == 0 and a.m[DATA] == ord("x")
    [relay] = relays(c, "h1"); os.kill(relay, signal.SIGKILL)
    for page in (0, AVAIL, HEADERS): sent[page:page + PAGE] = a.m[page:page + PAGE]      # those that the guest has written

    b, memory = Socket(destination), os.memfd_create("guest"); os.ftruncate(memory, a.size); os.pwrite(memory, sent, 0); b.kick = a.kick
    b.ask(GET_FEATURES); b.send(SET_PROTOCOL_FEATURES, struct.pack("Q", 1 << 15 | 1 << 1)); b.ask(GET_INFLIGHT_FD, bytes(24))
    b.send(SET_FEATURES, struct.pack("Q", 1 << 32 | 1 << 30)); b.send(ADD_MEM_REG, a.region(0, a.size), memory); b.send(SET_VRING_NUM, struct.pack("II", 0, SIZE))
    start(b, 2); runs = False
    with contextlib.suppress(TimeoutError): runs = bool(b.ask(GET_FEATURES))
    assert os.pread(memory, 1, DATA) == b"\0"
finish(runs, "the destination lets a guest run whose memory lacks what it has read")
