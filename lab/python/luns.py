"""iSCSI targets with several LUNs."""
# mypy: allow-untyped-calls

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from arrays import Tgt, dying, loopback, sparse
from cluster import Cluster
from common import FaultyFile, wait


class ManyLuns(Tgt):
    """A Tgt whose LUNs 1, 2, ... are these files."""

    def __init__(self, files: list[Path], **options: Any) -> None:
        super().__init__(files[0], **options)
        self.files = files

    def lun(self, number: int, portal: str | None = None) -> str:
        return f"{self.uri(portal)[:-1]}{number}"

    def start(self) -> None:
        super().start()
        for number, file in enumerate(self.files[1:], 2):
            assert self.adm(
                "--mode",
                "logicalunit",
                "--op",
                "new",
                "--tid",
                1,
                "--lun",
                number,
                "--backing-store",
                file,
            )
            if self.params:
                assert self.adm(
                    "--mode",
                    "logicalunit",
                    "--op",
                    "update",
                    "--tid",
                    1,
                    "--lun",
                    number,
                    "--params",
                    self.params,
                )


def add_lun(c: Cluster, disk: str, uri: str, size: str, *flags: str) -> None:
    c.run(
        "disk",
        "add",
        disk,
        "--volume",
        uri,
        "--size",
        size,
        "--allow-preempt-without-abort",
        *flags,
        timeout=120,
    )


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
