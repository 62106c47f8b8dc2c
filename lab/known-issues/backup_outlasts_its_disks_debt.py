"""A disk that writes faster than the array drains it keeps a checkpoint only until its older log has been destaged.
A backup that needs longer than that fails.

Here the log is destaged in about 20 s, and the array takes minutes to read the disk. The control is that the disk
gets a checkpoint while it is being slowed.

Cause: nothing that is written after a checkpoint can be destaged until its release, and the guest comes first
(`is_short_of_space` in crates/protocol/src/owner/checkpoint.rs).

Remedy: let a job ask that the guest be slowed for it.
"""

# needs: seconds=240 cores=2 gib=2
from cluster import Cluster
from common import attach, finish, say, show, wait
from reports_kit import cli, flood, short

with Cluster(hosts=3, polling="never", flash_size="64M", array_latency="1ms", array_iops=600) as c:
    c.run("disk", "create", "heavy", "--size", "8G")
    with flood(attach(c, "h1", disk="heavy"), "--rate_iops=1500"):
        assert wait(60, lambda: show(c, "heavy")["state"] == "throttled"), (
            "the disk did not get into debt"
        )
        c.run("disk", "checkpoint", "heavy", "--job", "control")
        c.run("disk", "checkpoint", "heavy", "--job", "control", "--release")
        code, text = cli(c, "backup", "heavy", "--to", c.dir / "heavy", seconds=150)
        say(short(text))
        assert code == 0 or "cannot read its checkpoint" in text, text
finish(code != 0, "a backup that took longer than its disk's debt did to drain lost its checkpoint")
