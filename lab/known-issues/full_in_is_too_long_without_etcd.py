"""While etcd is down, a host's flash fills at a steady rate. `FULL IN` promises several times as
long as is left. In the control the array is down instead, and the forecast is about right.

Cause: not known. See journal/bugs/full-in-says-never-while-flash-fills.md.

Remedy: none is known.
"""
# needs: seconds=240 cores=1 gib=2

import statistics
import subprocess
import time

from common import finish, say, wait
from installed_site import Site

LOAD = """fio --name=load --ioengine=nbd --rw=randwrite --bs=16k --size=64M --norandommap
    --rate_iops=330 --time_based --runtime=200 --thread"""


def excess(victim):
    """The median of each forecast over the time that the flash then took to get 80% full."""
    with Site(members=(8,), flash="192M") as s:
        uri = s.disk("d", "h1")
        assert (size := wait(30, lambda: s.host("h1")["flash_bytes"]))
        load = subprocess.Popen([*LOAD.split(), f"--uri={uri}"], stdout=subprocess.DEVNULL)
        time.sleep(10)
        s.kill(victim)
        began, seen = time.time(), []
        while ((host := s.host("h1"))["held_bytes"] or 0) < 0.8 * size:
            assert time.time() < began + 90, "the flash did not fill"
            if time.time() > began + 8 and host["seconds_to_full"] is not None:
                seen.append((time.time(), host["seconds_to_full"]))
            time.sleep(1)
        pairs = [(said, time.time() - at) for at, said in seen]
        load.kill()
        load.wait()
    say(victim, "is down:", ", ".join(f"{said:.0f} s for {left:.0f}" for said, left in pairs))
    return statistics.median(said / left for said, left in pairs)


assert excess("array") < 1.5, "the control failed"
times = excess("etcd8")
finish(times > 1.5, f"without etcd, FULL IN was {times:.1f} times too long")
