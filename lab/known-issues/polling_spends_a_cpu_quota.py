"""The owner's daemon has half a core by a control group's quota, as systemd's CPUQuota= or a container's limit gives it. Its guest makes 500 small writes a second,
which needs a tenth of a core. With the default, adaptive polling, the daemon spends the quota on spinning, and the kernel freezes it for up to 50 ms in most periods.
The guest's p99 rises from about 1 ms to 45. The manual says nothing of quotas, and doctor's check of the cores does not read them.

Cause: Polling retreats only if other threads take the core. One loss counts for at most 10 ms, and 20 must be lost in 80 ms of polling
(crates/runtime/src/pacing/polling.rs, `account`), which one freeze in each period seldom reaches.
Remedy: Do not poll under a quota that is smaller than the threads that would, or read nr_throttled. Have doctor name a quota.
Control: `polling = "never"` under the same quota.

It needs a free core to show: on an overloaded machine polling retreats anyway. It makes a control group of its own, of version 1, and removes it."""

# needs: cores=4 gib=1
import json
import os
import subprocess

from cluster import Cluster
from common import attach, finish, say, wait


def throttled_part(polling):
    group = f"/sys/fs/cgroup/cpu/tandem-test-{os.urandom(3).hex()}"
    os.mkdir(group)

    def put(name, value):
        with open(f"{group}/{name}", "w") as file:
            file.write(str(value))

    try:
        with Cluster(hosts=3, flash_size="256M", polling=polling) as c:
            c.run("disk", "create", "d", "--size", "64M")
            uri = attach(c, "h1")
            put("cgroup.procs", c.processes["h1"]["pid"])
            put("cpu.cfs_quota_us", 50000)
            text = subprocess.check_output(
                [
                    "fio",
                    "--name=x",
                    "--ioengine=nbd",
                    f"--uri={uri}",
                    "--rw=randwrite",
                    "--bs=4k",
                    "--rate_iops=500",
                    "--time_based",
                    "--runtime=15",
                    "--output-format=json",
                ],
                text=True,
            )
            waits = json.loads(text[text.index("{") :])["jobs"][0]["write"]["clat_ns"]
            stat = {line.split()[0]: int(line.split()[1]) for line in open(group + "/cpu.stat")}
            say(
                f"{polling}: p99 {waits['percentile']['99.000000'] / 1e6:.1f} ms; frozen in {stat['nr_throttled']} of {stat['nr_periods']} periods; status names",
                [it["code"] for it in c.run("status")["problems"]],
            )
            return stat["nr_throttled"] / stat["nr_periods"]
    finally:
        wait(10, lambda: os.rmdir(group) or True)


assert throttled_part("never") < 0.05
part = throttled_part("adaptive")
finish(
    part > 0.25,
    f"under a quota of half a core, polling has the daemon frozen in {part:.0%} of all periods",
)
