"""Three equally busy hosts each have a write-back disk, and a write-through disk that takes much of
the array. `tandem sizing`, reading the running cluster, counts only the write-back disks' writes.
It says that the peak "fits: flash gets 28% full" and can last "for ever". Within a minute of that
same load, writers are slowed. `FULL IN` also says `-` until the flash is two thirds full.

Breaks: OBS12 (sizing.md: the model "errs on the safe side", and the cluster's "present load then
counts as the peak"), and OBS10.

Cause: `Args::fill_in` (crates/tandem/src/sizing.rs) sums `outlook.load`, which a disk that logs
nothing lacks, and gives destage the whole array. `Growth::of`
(crates/protocol/src/destage/outlook.rs) counts the write-throughs as part of destage's share.

Remedy: take the write-through disks' `array_writes_per_second` off the array's rate in the first,
and leave it out of the sum in the second.
"""
# needs: seconds=300 cores=4 gib=1

import subprocess
import time

from common import finish, say
from installed_site import Site


def load(uri, rate, depth):
    return subprocess.Popen(
        [
            "fio",
            "--name=load",
            "--ioengine=nbd",
            "--uri=" + uri,
            "--rw=randwrite",
            "--bs=4k",
            "--norandommap",
            f"--iodepth={depth}",
            f"--rate_iops={rate}",
            "--time_based",
            "--runtime=300",
            "--thread",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def is_too_hopeful(with_write_through):
    with Site(members=(8,), flash="96M", iops=1000) as s:
        guests = [load(s.disk("back-" + h, h, "1G"), 200, 4) for h in s.hosts]
        guests += [
            load(s.disk("through-" + h, h, "64M", "--policy", "write-through"), 310, 32)
            for h in s.hosts
            if with_write_through
        ]
        time.sleep(15)
        answer, began = s.run("sizing", "--array-iops", 1000), time.time()
        say(
            f"sizing reads {answer['given']['peak_writes_per_second']:.0f} writes a second; fits: {answer['fits']}, at {answer['fullest_percent'] or 100:.0f}% full"
        )
        while time.time() < began + (90 if with_write_through else 50) and not (
            is_slowed := "full-cache" in s.problems()
        ):
            host = s.host("h1")
            say(
                f"    h1 holds {host['held_bytes']} of {host['flash_bytes']} bytes, and seconds_to_full is {host['seconds_to_full']}"
            )
            time.sleep(8)
        for it in guests:
            it.kill()
            it.wait()
    return answer["fits"] and is_slowed


assert not is_too_hopeful(False), "the control failed"
finish(
    is_too_hopeful(True),
    "sizing said that the present load fits, and that load slowed writers within two minutes",
)
