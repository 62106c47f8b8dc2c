"""A host dies while its write-through is in the target's drive, and the drive then fails it. It was never acknowledged. The next owner's guest reads it all the same, and later reads
the data from before it. No acknowledged write is lost, but a block changes with nobody writing to it. The target is tgt over a loop device.

Cause: Linux keeps a page that it has failed to write, and reports that once, which was to the dead host. So the next owner's flush succeeds, and its read shows the page until the
target forgets it. An owner that hears of the failure logs the write, but this one never did.
Remedy: None is known that is not worse: see journal/bugs/failed-write-is-read-and-then-gone.md. On the target, use a backing store that has no page cache."""
from common import *
from pathlib import Path
AT = 8 * M

with Cluster(hosts=2, flash_size="128M", set="stamp_interval=1h") as c:
    (lun := c.dir / "lun").touch(); os.truncate(lun, 100 * M)
    with FaultyFile(lun) as drive:
        device = subprocess.check_output(["losetup", "--find", "--show", lun], text=True).strip()
        try:
            with tgt(device) as target:
                c.run("disk", "add", "d", "--volume", target + "1", "--size", "32M", "--policy", "write-through", "--allow-preempt-without-abort")
                n = connect(attach(c, "h1"))
                assert write(n, AT, b"A") == 0
                drive.set("hang")
                assert within(3, write, n, AT, b"B") is None, "the write should wait"
                c.kill("h1"); drive.set("eio"); time.sleep(1); drive.set("ok")
                first = read(connect(uri := attach(c, "h2", "--force", timeout=60)), AT)
                c.kill("h2"); subprocess.run(["blockdev", "--flushbufs", device], check=True); c.start("h2")
                second = read(connect(uri), AT)
        finally: subprocess.run(["losetup", "--detach", device])
assert first[0] == second[0] == 0
say("the next owner's guest reads", first[1][:1], "and then", second[1][:1])
finish(first != second, "a write that had failed was read from the target's cache, and later was gone")
