"""A guest that is mounted with `discard` deletes many small files: 15,000 scattered trims of 4 KiB. Each costs one operation at the array. `status` and
`disk show` say that the disk drains in 2 ms, and `disk drain` then takes about half a minute. docs/sizing.md calls DRAINS IN "how long `disk drain` would take if writes stopped".

Cause: `forecast_drain` counts only `dirty_data_bytes`, which leaves zeros out, and takes a disk that has only trims for one write (crates/protocol/src/owner/forecast.rs).
Remedy: Have the census count each run of zeros that destage will send.
Control: As many scattered writes, whose forecast is near the truth."""

# needs: cores=2 gib=1 seconds=240
import subprocess
import time

from cluster import Cluster
from common import attach, finish, say, show


def forecast_and_drain(c, disk, kind):
    c.run("disk", "create", disk, "--size", "64G")
    uri = attach(c, "h1", disk=disk)
    subprocess.run(
        [
            "fio",
            "--name=x",
            "--ioengine=nbd",
            f"--uri={uri}",
            f"--rw={kind}",
            "--bs=4k",
            "--iodepth=16",
            "--number_ios=15000",
            "--norandommap",
        ],
        capture_output=True,
        check=True,
    )
    time.sleep(4)
    view, began = show(c, disk), time.time()
    c.run("disk", "drain", disk, timeout=100)
    took = time.time() - began
    say(
        f"{kind}: {view['dirty_bytes']} bytes dirty, drains in {view['seconds_to_drain']:.3f} s. It took {took:.1f} s"
    )
    return took / view["seconds_to_drain"]


with Cluster(hosts=2, flash_size="512M", polling="never", array_iops=500) as c:
    assert forecast_and_drain(c, "control", "randwrite") < 3
    error = forecast_and_drain(c, "d", "randtrim")
finish(
    error > 10, f"after many small trims, a drain took {error:.0f} times as long as DRAINS IN said"
)
