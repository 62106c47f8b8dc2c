"""After a guest has trimmed its disk, as mkfs does, the index keeps every block that has left the
flash.

A guest discards a disk of 256 GiB, and then writes 768 MiB through a flash of 64 MiB. Nothing
fails. Without the discard, the index stays near what the flash can hold. With it, the index grows
with all that was ever written, and goes on doing so until an eighth of the disk's size has been
evicted. A host with many times more disk than flash so reaches its `index_budget_bytes`, at which
`keep_index_small` drops the whole read cache of every disk.

That breaks D12, and sizing.md, Memory: "The index has a budget of 12 bytes for each cached 4 KiB
block".

Cause: `Owner::keep_index_small` (crates/protocol/src/owner/clean.rs) walks only once
`index.sectors() / 8` have been evicted. `Index::sectors` includes clean zeros, which are one extent
however long they are, and which only that walk would drop.

Remedy: leave zeros out of that count, or compare with the index's memory.
"""
# needs: seconds=300 cores=1 gib=2

import time

import nbd
from cluster import Cluster
from common import M, attach, connect, fill, finish, say

nbd.COMMANDS["trim"] = 4
G, FLASH = 1 << 30, 64 * M


def index_bytes_per_block_of_flash(discard):
    with Cluster(hosts=2, flash_size=FLASH, array_latency="200us", polling="never") as c:
        c.run("disk", "create", "d", "--size", "256G")
        guest = connect(attach(c, "h1"))
        for at in range(256 * discard):
            assert guest.request("trim", at * G, G)[0] == 0
        fill(guest, 768, b"x")
        c.run("disk", "drain", "d", timeout=60)
        time.sleep(12)  # An idle disk is woken every 10 s.
        status = c.run("status")
        used = next(host["index_bytes"] for host in status["hosts"] if host["name"] == "h1")
        say(
            f"{'with' if discard else 'without'} the discard: the index has {used} bytes, or {used / (FLASH // 4096):.1f} for each block of the flash"
        )
        return used / (FLASH // 4096)


assert index_bytes_per_block_of_flash(discard=False) <= 12
each = index_bytes_per_block_of_flash(discard=True)
finish(
    each > 24,
    f"the index of a drained disk takes {each:.0f} bytes for each block that the flash can hold",
)
