"""The checks of whole images: of two checkpoints, of several disks, and of an erased drive.

Like history.py, it does no I/O.
"""

# mypy: allow-untyped-calls
import re
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from math import inf

from history import OK, ZEROS, History, Look

MAGIC = b"!!audit!"  # as in guest.c

Finding = tuple[list[str], float, str]
Run = tuple[int, int, int]  # a value, its first sector, and its end
Ranges = list[tuple[int, int]]  # of sectors


@dataclass
class Bitmap:
    """What the export of `later` said had been written since `earlier`."""

    earlier: Look
    later: Look
    marked: Ranges


@dataclass
class Holes:
    """What an export's `base:allocation` said reads as zeros."""

    look: Look
    zeros: Ranges


def guests_sectors(drive: bytes) -> int:
    """How many sectors that a guest wrote are among these bytes."""
    return drive.count(MAGIC)


def _images(history: History) -> dict[Look, list[Run]]:
    images = defaultdict(list)
    for op in history.ops:
        is_image = isinstance(op.source, Look) and op.source.end < inf
        if is_image and op.kind == "r" and op.status == OK:
            images[op.source].extend(op.seen())
    return images


def _mask(ranges: Ranges, sectors: int) -> bytearray:
    mask = bytearray(sectors)
    for first, end in ranges:
        mask[first:end] = b"\1" * len(mask[first:end])
    return mask


def _values(runs: list[Run], sectors: int) -> list[int | None]:
    values: list[int | None] = [None] * sectors
    for value, first, end in runs:
        values[first:end] = [value] * (end - first)
    return values


def share_instants(histories: Iterable[History]) -> None:
    """Moves the beginning of each look up to the last write that it shows on any disk.

    Disks of one command share a look, so each must then have all that was answered before that.
    """
    for history in histories:
        begun = {op.value: op.begin for op in history.ops if op.kind == "w"}
        for look, runs in _images(history).items():
            shown = (begun.get(value, 0) for value, _, _ in runs)
            look.begin = max(look.begin, min(look.end, max(shown, default=0)))


def check(history: History) -> Iterator[Finding]:
    images = _images(history)
    for claim in history.maps:
        if isinstance(claim, Bitmap):
            yield from _check_bitmap(history, claim, images)
        else:
            yield from _check_holes(history, claim, images[claim.look])


def _check_bitmap(
    history: History, bitmap: Bitmap, images: dict[Look, list[Run]]
) -> Iterator[Finding]:
    earlier, later = bitmap.earlier, bitmap.later
    marked = _mask(bitmap.marked, history.sectors)
    what = f"the bitmap from {earlier.what} to {later.what}"
    for op in history.ops:
        is_between = earlier.end < op.begin and op.end < later.begin
        if op.kind in "wz" and op.status == OK and is_between:
            history.counts["writes found in a bitmap"] += 1
            if (sector := marked.find(0, op.sector, op.sector + op.count)) >= 0:
                yield ["C27"], later.end, f"{what} lacks sector {sector} of {op}"
    # Only the images show on which side of a checkpoint the other writes fell.
    before, after = (_values(images[look], history.sectors) for look in (earlier, later))
    for gap in re.finditer(b"\0+", marked):
        if before[gap.start() : gap.end()] == after[gap.start() : gap.end()]:
            continue
        for sector in range(*gap.span()):
            had, has = before[sector], after[sector]
            if had != has and None not in (had, has):
                change = f"which went from {had} to {has}"
                yield ["C27"], later.end, f"{what} lacks sector {sector}, {change}"
                break


def _check_holes(history: History, holes: Holes, image: list[Run]) -> Iterator[Finding]:
    zeros = _mask(holes.zeros, history.sectors)
    for value, first, end in image:
        if value != ZEROS and (sector := zeros.find(1, first, end)) >= 0:
            message = f"{holes.look.what} calls sector {sector} a hole, and has {value} there"
            yield ["C30"], holes.look.end, message
