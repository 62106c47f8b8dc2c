"""While a disk writes faster than the array drains it, no backup of it can begin, nor of any guest that has it.

Every `tandem backup` is refused at once, for as long as the debt lasts. The manual's remedy, a larger `--weight`, changes
nothing, because the disk's log grows into whatever share it is given. `status` does not say that backups are refused.
The controls are a light disk on the same host, which is backed up meanwhile, and the heavy disk once its load has ended.

Destage debt is one of the conditions that the cache is built for, and can last for hours. docs/backups.md admits that
a checkpoint breaks from 70% full, but the known issues and the promises do not say that such a disk has no backups.

Cause: `is_short_of_space` in crates/protocol/src/owner/checkpoint.rs refuses or breaks a checkpoint from 70% full, and
`write/throttle.rs` slows a writer only from 80%. A disk in debt therefore settles where no checkpoint is allowed.

Remedy: let a job ask that the guest be slowed for it. The disk then counts as over its share until it has room, and
while its checkpoint is held. Or let destage go on past the checkpoint in ranges that the backup has already read.
"""

# needs: seconds=240 cores=2 gib=2
import time

from cluster import Cluster
from common import M, attach, finish, say, show, wait
from reports_kit import Disk, backup, cli, flood, short

with Cluster(hosts=3, polling="never", flash_size="64M", array_latency="1ms", array_iops=600) as c:
    c.run("disk", "create", "heavy", "--size", "8G")
    uri = attach(c, "h1", disk="heavy")
    light = Disk(c, "light", 8 * M)
    light.write(0, 8 * M)
    backup(c, c.dir / "both", "heavy", "light")
    refusals = []
    with flood(uri, "--rate_iops=1500"):
        assert wait(60, lambda: show(c, "heavy")["state"] == "throttled"), (
            "the disk did not get into debt"
        )
        for turn in range(12):
            if turn == 4:
                c.run("disk", "set", "heavy", "--weight", 100)
            time.sleep(3)
            code, text = cli(c, "backup", "heavy", "light", "--to", c.dir / "both")
            refusals.append(code != 0 and "no checkpoint can be kept now" in text)
            if turn < 4:
                light.scribble()
                assert not light.wrong_in(backup(c, c.dir / "light", "light")), "the control failed"
        say(f"{sum(refusals)} of {len(refusals)} runs were refused: {short(text)}")
        say("status:", [it["code"] for it in c.run("status")["problems"]])
    c.run("disk", "drain", "heavy", timeout=90)
    assert c.run("disk", "checkpoint", "heavy", "light", "--job", "control"), "the control failed"
finish(
    all(refusals),
    "every backup of a guest with a disk in debt was refused, whatever that disk's weight",
)
