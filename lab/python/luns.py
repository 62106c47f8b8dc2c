"""iSCSI targets with several LUNs."""
# mypy: allow-untyped-calls

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

from arrays import dying, loopback, sparse
from common import FaultyFile, wait


@contextlib.contextmanager
def lio(folder: Path, count: int, size: int) -> Iterator[tuple[list[list[str]], FaultyFile]]:
    """Linux's LIO in an emulated guest, with two portals.

    Yields the flags by which `disk add` names each LUN, and the FaultyFile under the first.
    """
    folder.mkdir()
    (folder / "identity").write_text("abcd1234")
    files = [
        sparse(folder / name, size)
        for name in ["lun.raw", *(f"lun-{n}.raw" for n in range(2, count + 1))]
    ]
    target, portals = "iqn.2026-01.example:lio", [f"{loopback()}:{3261 + n}" for n in range(3)]
    with FaultyFile(files[0]) as first, open(folder / "console", "w") as console:
        qemu = subprocess.Popen(
            dying(
                os.path.abspath("lab/cluster/src/harness/san/serve-lio"),
                target,
                1,
                "",
                "",
                *portals,
            ),
            cwd=folder,
            stdin=subprocess.DEVNULL,
            stdout=console,
            stderr=console,
        )
        try:
            assert wait(120, lambda: "is ready" in (folder / "console").read_text())
            yield (
                [
                    ["--volume", f"iscsi://{portals[0]}/{target}/{n + 1}", "--portal", portals[1]]
                    for n in range(count)
                ],
                first,
            )
        finally:
            qemu.kill()
