"""A LUN is added and removed twice, at one size, and nothing else ever writes to it. The third
`disk add` refuses: it takes Tandem's own old journal for data. `--force` gets past it, and waives
every check of data. New since e2158fff.

journal/bugs/add-overwrites-data-near-an-old-frame.md has this as a cost. docs/san.md names only a
torn write.

Promise: A2, docs/san.md: `disk add` goes on if that place holds "the journal of an earlier disk of
the same size".

Cause: Each disk's journal starts at the ring's start, so the second's last frame ends inside one of
the first's. parts_of_frames in crates/array/src/journal_area.rs excuses that rest only if a whole
frame follows.

Remedy: Have `disk add` zero an old journal that it has just checked. Or name the case in
docs/san.md.
"""
# needs: cores=1 gib=1

from arrays import Tgt, cli, sparse
from cluster import Cluster
from common import K, M, attach, connect, finish, say, show, wait, write


def is_refused(*sizes):
    with (
        Cluster(hosts=2, flash_size="64M", polling="never", set="hold=1h") as c,
        Tgt(sparse(c.dir / "lun", 81 * M)) as target,
    ):

        def add():
            return cli(
                c,
                "disk",
                "add",
                "d",
                "--volume",
                target.uri(),
                "--size",
                "16M",
                "--allow-preempt-without-abort",
            )

        def ring():
            return target.file.read_bytes()[16 * M : 17 * M]

        for size in sizes:
            assert add()[0] == 0
            before = ring()
            while ring() == before:  # a write goes there if its only mirror is late
                guest = connect(attach(c, "h1"))
                assert (
                    wait(30, lambda: show(c)["state"] == "write-back")
                    and write(guest, 0, b"A", size) == 0
                )
                c.pause("h2")
                assert write(guest, 0, b"B", size) == 0
                c.resume("h2")
                guest.close()
                c.run("disk", "detach", "d")
            c.run("disk", "remove", "d")
        code, said = add()
        say(code, said[:200])
        return "would overwrite" in said


assert not is_refused(4 * K, 32 * K)
finish(
    is_refused(32 * K, 4 * K),
    "`disk add` refused a LUN whose spare space held only the journals of two earlier disks of the same size",
)
