"""One tenant has 11 disks, and offers 4 TiB of memory, which it never touches, with each, from a process of its own. Another tenant's guest of 2 TiB is then refused on that host.

Cause: The limit is for each process, and nothing tells the relay that several are one tenant's (crates/frontend/src/vhost_user/relay/address_space.rs).
Remedy: Count by control group, where every VM has one of its own. Until then, QEMU's `-sandbox on,spawn=deny` keeps a VMM to one process."""
# needs: cores=1 gib=1
import multiprocessing
from vmm import *
G = 1024 * M

def offer(path, size):
    """A connection that has shared this much memory, or None if the host hangs up."""
    memory, s = os.memfd_create("guest"), Socket(path); os.ftruncate(memory, size)
    try:
        s.ask(GET_FEATURES); s.send(SET_OWNER); s.send(SET_MEM_TABLE, struct.pack("5Q", 1, 0, size, 0, 0), memory); s.ask(GET_FEATURES); return s
    except ConnectionError: s.close()
    finally: os.close(memory)

def hoard(path, results):
    held = offer(path, 4096 * G) or offer(path, 3072 * G); results.put(bool(held)); time.sleep(120)

with Cluster(hosts=2, flash_size="256M") as c:
    disks = [f"d{n}" for n in range(13)]
    for d in disks: c.run("disk", "create", d, "--size", "8M")
    control, victim, *hostile = (c.run("disk", "attach", d, "--host", "h1")["vhost_user"] for d in disks)
    before = offer(control, 2048 * G); assert before; before.close(); time.sleep(1)
    fork = multiprocessing.get_context("fork"); results, held = fork.Queue(), 0
    for path in hostile:
        fork.Process(target=hoard, args=(path, results), daemon=True).start(); held += results.get(timeout=30)
    say(held, "of the tenant's connections are held")
    is_refused = not offer(victim, 2048 * G); assert offer(victim, G)
finish(is_refused, "one tenant's processes keep another's large guest from starting")
