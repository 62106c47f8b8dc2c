"""The power fails a moment after a write. The owner's flash does not come back, and somebody zeroes that write's record on the mirror's, and spares the ends of its segment. The disk
opens with the older data, and does not say `lost`. In the control the whole segment is zeroed, and it does.

Cause: The mirror's flash is then just as it would be if the write had never come, and the entry's commit point is some seconds behind. An erasure is noticed only if it zeroes both
ends of some segment (crates/protocol/src/holder/marks.rs).

Remedy: None, short of a second write elsewhere before each acknowledgement. See journal/bugs/erasure-in-the-middle-passes-for-intact.md."""
# needs: cores=1 gib=1
from common import *
SEGMENT = 128 * K

def is_silently_wrong(is_whole_segment):
    with Cluster(hosts=2, flash_size="64M", polling="never", set="hold=1h") as c:
        c.run("disk", "create", "d", "--size", "64M"); n = connect(uri := attach(c, "h1"))
        assert write(n, 0, b"A") == 0
        c.run("disk", "drain", "d")
        assert write(n, 0, b"B") == 0
        c.kill("h1", "h2"); c.flash("h1").unlink()
        with open(c.flash("h2"), "r+b") as f:
            at = f.read().index(b"B" * 4096)
            start, length = (at - (at - 64 * K) % SEGMENT, SEGMENT) if is_whole_segment else (at - 512, 512 + 4096)
            f.seek(start); f.write(bytes(length))
        c.start("h2"); c.start("h1")
        assert wait(60, lambda: brief(c)["state"] == "lost" or within(2, read, connect(uri), 0)), "the disk neither opened nor said `lost`"
        got = brief(c)["state"] != "lost" and read(connect(uri), 0)
        say(f"{length} bytes zeroed: the disk says", brief(c)["state"], "and the read gives", got and got[1][:1])
        return got == (0, b"A" * 4096)

assert not is_silently_wrong(True), "the control failed"
finish(is_silently_wrong(False), "an acknowledged write vanished without a word")
