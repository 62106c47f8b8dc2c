"""What this machine has seen, as a file with a JSON object on each line."""

import collections
import contextlib
import gzip
import json
import re
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from cluster import CommandError

LOG_TAIL_BYTES = 200_000


class Diary:
    def __init__(self, folder: Path) -> None:
        self.folder, self.lock = folder, threading.Lock()
        self.act, self.problems = "", 0

    def note(self, kind: str, **fields: Any) -> None:
        entry = {"kind": kind, "act": self.act, "at": round(time.time(), 3), **fields}
        with self.lock, open(self.folder / "diary.jsonl", "a") as file:
            file.write(json.dumps(entry, separators=(",", ":")) + "\n")

    def problem(self, text: str) -> None:
        self.problems += 1
        self.note("problem", text=text)
        print(f"{self.act}: {text}", file=sys.stderr)

    @contextlib.contextmanager
    def attempt(self, phase: str, is_timed: bool = True) -> Iterator[None]:
        """Notes when a phase ended, or why it failed. The run goes on, since others wait for it."""
        try:
            yield
        except CommandError as error:
            self.problem(f"{phase}: {error}")
        except Exception:
            self.problem(f"{phase}: {traceback.format_exc()[-800:]}")
        else:
            if is_timed:
                self.note("phase", phase=phase)

    def collect(self, name: str, results: Path) -> None:
        """Packs the diary, a count of each kind of warning, and the end of each log."""
        entries = [json.loads(line) for line in (self.folder / "diary.jsonl").open()]
        warnings: collections.Counter[str] = collections.Counter()
        tails = {}
        for log in self.folder.glob("*.log"):
            text = log.read_text(errors="replace")
            tails[log.name] = text[-LOG_TAIL_BYTES:]
            for line in re.findall(r"(?:WARN|ERROR|panicked) .*", text):
                words = re.sub(r"\{.*?\}| \w+=.*", "", line)
                warnings[re.sub(r"\d+", "N", words)[:120]] += 1
        results.mkdir(parents=True, exist_ok=True)
        with gzip.open(results / f"{name}.json.gz", "wt") as file:
            json.dump({"name": name, "diary": entries, "warnings": warnings, "logs": tails}, file)
