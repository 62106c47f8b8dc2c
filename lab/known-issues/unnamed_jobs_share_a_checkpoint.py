"""Two backup jobs use one disk, and neither gives `--job`. They get the same checkpoint, and the first release ends it for both. The second job then takes a snapshot
that is not the image, and its release exits 0.

Cause: The two send the very commands that one job sends when it repeats itself, which must succeed (crates/protocol/src/entry/checkpoint.rs).

Remedy: Give each job a name, as the control does. Only making `--job` compulsory would close this, and that would break every existing script."""
from etcd_tools import *

def is_fooled(c, disk, first, second):
    checkpoint = lambda *flags: cli(c, "disk", "checkpoint", disk, *flags)[0]
    guest = new_disk(c, disk, "h1"); assert write(guest, 0, b"A") == 0
    assert checkpoint(*first) == 0
    made = checkpoint("--to-array", *second)
    assert checkpoint("--release", *first) == 0 and write(guest, 0, b"B") == 0
    assert wait(30, lambda: on_volume(c, disk) == b"B"), "the volume never moved on"
    released = checkpoint("--release", *second)
    say(f"{disk}: the second job's checkpoint exits {made}, its snapshot is not the image, and its release exits {released}")
    return released == 0

with Cluster(hosts=2, flash_size="64M", set="hold=100ms") as c:
    assert not is_fooled(c, "named", ("--job", "nightly"), ("--job", "hourly"))
    bug = is_fooled(c, "unnamed", (), ())
finish(bug, "--release exits 0 for a backup whose checkpoint another job had released")
