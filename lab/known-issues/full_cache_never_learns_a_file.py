"""Flash is full of clean data that was written once and never read. A guest then reads the same 32 MiB, an eighth of the flash, from
start to end, again and again. On an empty cache its second pass hits every time. On the full one, its tenth pass still misses 99%.
Every host's cache is full after its first days, so a table, a file or a boot image that is read in order comes from the array for ever.

Cause: Reads that follow one another for 512 KiB, and any one read of more, are a scan (crates/protocol/src/owner/clean.rs, SCAN_SECTORS). Once scans
have a sixteenth of the cache they evict only themselves, oldest first, ahead of data that nobody has ever read (holder/cache.rs, `order`). So a loop that is
longer than that sixteenth never hits, and only a hit promotes a segment. All of a host's guests share the sixteenth.
Remedy: Remember what scans have lately lost (a ghost list), and put a range that comes back on probation.
Controls: The same reads on an empty cache, and the same bytes in random order on the full one."""

# needs: cores=2 gib=1
import random
import time

from cluster import Cluster
from common import K, M, attach, connect, fill, finish, read, say, show


def hit_rates(c, n, at, times, size=128 * K, shuffle=lambda places: None):
    rates = []
    for _ in range(times):
        places = list(range(at * M, (at + 32) * M, size))
        shuffle(places)
        before = show(c)["read_hits"]
        for place in places:
            assert read(n, place, size)[0] == 0
        time.sleep(0.5)
        rates.append(100 * (show(c)["read_hits"] - before) // len(places))
    return rates


with Cluster(hosts=2, flash_size="256M", polling="never", array_latency="1ms") as c:
    c.run("disk", "create", "d", "--size", "2G")
    n = connect(attach(c, "h1"))
    empty = hit_rates(c, n, 1024, 2)
    say("hits in each pass, in order, on an empty cache:", empty)
    fill(n, 300, b"a")
    c.run("disk", "drain", "d", timeout=100)
    full = hit_rates(c, n, 1100, 10)
    say("in order, on a full and clean cache:", full)
    shuffled = hit_rates(c, n, 1200, 2, shuffle=random.shuffle)
    say("in random order, on the same cache:", shuffled)
    assert empty[-1] > 90 and shuffled[-1] > 90
finish(
    full[-1] < 50,
    f"a full cache of unread data never takes up a file that is read in order: {full[-1]}% hits in the tenth pass",
)
