"""While etcd is down, or while one disk's volume is unreachable and a neighbour's drains, a host's
flash fills at a steady rate. `FULL IN` says `-`, "not filling", until the flash is a half to two
thirds full, and the host gives no `time_to_full_seconds`, so `TandemFlashFillingUp` cannot fire.
These are the outages in which the operator is sent to that figure. With the whole array down, which
is the control, the forecast is right.

Breaks: OBS10 (`-` only if the flash stays under 80%), OBS16, and the runbook's
TandemArrayUnreachable: "`FULL IN` is how long you have".

Cause: `forecast_filling` (crates/protocol/src/destage/outlook.rs) replaces the measured trend by a
model. `Growth::of` gives that model the array writes of all the host's disks together, and takes
whatever is swept to be freed. It knows neither that a watermark waits for etcd, nor that one disk
gets no share. It is doubted only from `NEARLY_SLOW`. `temper_mirrors_forecasts`
(crates/admin/src/operations/survey.rs) then takes the mirrors' correct trends away too.

Remedy: keep to the trend whenever the model never gets as full as the host is, or etcd or any
volume is in trouble.
"""
# needs: seconds=500 cores=1 gib=2

import subprocess
import time

from arrays import Tgt, sparse
from common import M, finish, say
from installed_site import Site


def load(uri, rate):
    return subprocess.Popen(
        [
            "fio",
            "--name=load",
            "--ioengine=nbd",
            "--uri=" + uri,
            "--rw=randwrite",
            "--bs=16k",
            "--size=64M",
            "--norandommap",
            f"--rate_iops={rate}",
            "--time_based",
            "--runtime=300",
            "--thread",
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )


def dashes(name, fault):
    """The part of the forecasts that said `-`, from 20% full until the flash was 80% full."""
    with Site(members=(8,), flash="192M") as s:
        target = Tgt(sparse(s.dir / "lun", 130 * M))
        target.portal = s.address(1, 3260)
        with target:
            s.run(
                "disk",
                "add",
                "d",
                "--volume",
                target.uri(),
                "--size",
                "64M",
                "--allow-preempt-without-abort",
            )
            guests = [
                load(s.run("disk", "attach", "d", "--host", "h1")["nbd"], 200),
                load(s.disk("neighbour", "h1"), 200 if name == "one volume" else 1),
            ]
            time.sleep(12)
            fault(s, target)
            began, seen = time.time(), []
            while (full := (host := s.host("h1"))["held_bytes"] / host["flash_bytes"]) < 0.8:
                assert time.time() < began + 90, "the flash did not fill"
                if full > 0.2 and time.time() > began + 8:
                    seen.append((time.time(), full, host["seconds_to_full"]))
                time.sleep(2)
            say(
                name,
                "is down:",
                "; ".join(
                    f"{full:.0%} full, {time.time() - at:.0f} s left, says {'-' if said is None else round(said)}"
                    for at, full, said in seen[::2]
                ),
            )
            for it in guests:
                it.kill()
                it.wait()
    return sum(said is None for *_, said in seen) / len(seen)


assert dashes("every volume", lambda s, target: (target.stop(), s.kill("array"))) < 0.2, (
    "the control failed"
)
parts = {
    "etcd": dashes("etcd", lambda s, _: s.kill("etcd8")),
    "one volume": dashes("one volume", lambda _, target: target.stop()),
}
finish(
    max(parts.values()) > 0.3,
    "the flash filled, and FULL IN said `-` for "
    + ", and for ".join(f"{part:.0%} of the time with {name} down" for name, part in parts.items()),
)
