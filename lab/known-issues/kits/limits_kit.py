"""Guests that load many disks and check every read (limits_load.c, built with `cc`), and gauges of a cluster."""

import collections
import concurrent.futures
import ctypes
import random
import re
import resource
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from urllib.parse import parse_qs, unquote, urlsplit

from admin_api import Api
from cluster import Cluster, CommandError
from common import K, M, attach, say, wait

G = 1 << 30
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
_library = Path(tempfile.mkdtemp()) / "load.so"
subprocess.run(
    [
        "cc",
        "-O2",
        "-shared",
        "-fPIC",
        "-pthread",
        "-o",
        _library,
        Path(__file__).with_name("limits_load.c"),
    ],
    check=True,
)
_load = ctypes.CDLL(str(_library))
_load.check_file.restype = ctypes.c_int64
PAUSE, RUN, VERIFY, END = range(4)


class Guest(ctypes.Structure):
    """Uses `area` bytes in units of `unit`. With `stride`, each `group` units lie that many bytes after the last."""

    _fields_ = [
        (it, ctypes.c_int64)
        for it in (
            "unit units group stride mode depth read_pct zero_pct large_pct small large rate sequential budget generation "
            "writes reads written errors wrong pending connected cursor longest_us oldest_us reconnects"
        ).split()
    ]
    _fields_ += [(it, ctypes.c_char * 256) for it in ("path", "export", "complaint")] + [
        ("private", ctypes.c_char * 64)
    ]
    everyone = []

    def __init__(self, name, uri, area, unit=4 * K, group=None, stride=None, **load):
        super().__init__(
            unit=unit,
            units=area // unit,
            group=group or area // unit,
            stride=stride or area,
            depth=4,
            small=1,
            large=256 * K // unit,
            budget=-1,
        )
        self.name = name
        self.set(**load)
        self.move(uri)
        Guest.everyone.append(self)
        _load.start(ctypes.byref(self), ctypes.c_uint64(random.getrandbits(64)))

    def set(self, **load):
        for key, value in load.items():
            assert hasattr(self, key)
            setattr(self, key, value)

    def move(self, uri):
        """Connects there, and repeats what is unanswered. With None it stays unconnected."""
        parts = urlsplit(uri or "")
        self.uri, self.export = uri, unquote(parts.path[1:]).encode()
        self.path = parse_qs(parts.query)["socket"][0].encode() if uri else b""
        self.generation += 1

    def wrong_on_volume(self, c):
        return _load.check_file(ctypes.byref(self), str(c.raw(self.name)).encode())


def each(f, items, at_once=8):
    with concurrent.futures.ThreadPoolExecutor(at_once) as pool:
        return list(pool.map(f, items))


def new_guest(c, name, host, size, *flags, area=None, **options):
    c.run("disk", "create", name, "--size", size, *flags, timeout=90)
    guest = Guest(name, attach(c, host, disk=name, timeout=90), area or size, **options)
    guest.host = host
    return guest


def run(guests, **load):
    for it in guests:
        it.set(**load, mode=RUN)


def halt(guests, seconds=60):
    """Whether every request was answered in time."""
    for it in guests:
        it.mode = PAUSE
    time.sleep(0.1)
    return bool(wait(seconds, lambda: not any(it.pending for it in guests)))


def verify(guests, seconds=120):
    """Reads everything back. Returns whether that ended in time."""
    if not halt(guests, seconds):
        return False
    for it in guests:
        it.set(cursor=0, depth=4, mode=VERIFY)
    ended = wait(seconds, lambda: all(it.cursor >= it.units and not it.pending for it in guests))
    for it in guests:
        it.mode = PAUSE
    return bool(ended)


def complaints(guests):
    return [
        (it.name, it.wrong, it.errors, it.complaint.decode())
        for it in guests
        if it.wrong or it.errors
    ]


def memory(c, host, field="RssAnon"):
    """In MiB."""
    try:
        return (
            int(
                re.search(
                    field + r":\s*(\d+)",
                    Path(f"/proc/{c.processes[host]['pid']}/status").read_text(),
                )[1]
            )
            >> 10
        )
    except (OSError, TypeError):
        return 0


def status(c):
    return c.run("status", timeout=30)


def gauge(c, guests, last={}):
    """One line on the cluster and its guests."""
    now, writes, reads, written = (
        time.time(),
        *(sum(getattr(it, what) for it in guests) for what in ("writes", "reads", "written")),
    )
    then, w, r, b = last.get(id(c), (now - 1, 0, 0, 0))
    last[id(c)] = now, writes, reads, written
    slowest = max(guests, key=lambda it: it.oldest_us * bool(it.pending))
    line = f"w/s {(writes - w) / (now - then):6.0f} r/s {(reads - r) / (now - then):6.0f} MB/s {(written - b) / (now - then) / 1e6:5.0f} oldest {slowest.oldest_us * bool(slowest.pending) / 1e6:5.1f}s({slowest.name})"
    line += f" err {sum(it.errors for it in guests)} WRONG {sum(it.wrong for it in guests)} rss {max(memory(c, it) for it in c.hosts)}M"
    try:
        view = status(c)
    except CommandError as error:
        return f"{line} no status: {str(error)[-100:]}"
    full = sorted(
        100 * it["held_bytes"] // it["flash_bytes"] for it in view["hosts"] if it["flash_bytes"]
    ) or [0]

    def total(what):
        return sum(it[what] or 0 for it in view["disks"]) >> 20

    states = dict(collections.Counter(it["state"] for it in view["disks"]))
    problems = {it["code"]: len(it["disks"] or it["hosts"]) for it in view["problems"]}
    return f"{line} full {full[0]}/{full[len(full) // 2]}/{full[-1]}% dirty {total('dirty_bytes')}M log {total('log_bytes')}M under {total('underprotected_bytes')}M {states} {problems}"


def watch(c, guests, seconds, until=None, every=4):
    """Prints gauges for that long. Returns the seconds until `until` held, if it did."""
    began = time.time()
    while time.time() - began < seconds:
        time.sleep(min(every, seconds))
        say(gauge(c, guests))
        if until and wait(0.01, until):
            return time.time() - began


def is_protected(c):
    return all(it["underprotected_bytes"] == 0 for it in status(c)["disks"])


def follow(c, guests):
    """Starts each guest again where its disk is attached now."""
    places = {it["name"]: it["attached_to"] for it in status(c)["disks"]}

    def one(guest):
        guest.host = places[guest.name]
        guest.move(attach(c, guest.host, disk=guest.name, timeout=120))

    each(one, [it for it in guests if places[it.name] != it.host])


def cluster(tuning={}, **options):
    """A cluster that does not poll, with several fields of [tuning]."""
    c = Cluster(polling="never", **options)
    for key, value in tuning.items():
        c._flags += ["--set", f"{key}={value}"]
    return c


def report(c, host):
    return Api(c, host, "admin").ask("GET", "/v1/status")[1]["report"]


def stutter(c, hosts, until, pause=0.006):
    """Stops each of these hosts in turn for a few milliseconds, as a busy machine or network does."""
    while not until():
        for host in hosts * 20:
            c._signal(host, signal.SIGSTOP)
            time.sleep(pause)
            c._signal(host, signal.SIGCONT)
            time.sleep(pause / 2)


def write_beside_stutter(c, writes):
    """Twenty disks on h1 make so many small writes in all, in destage debt, while h2 and h3 stutter. h4 has none of
    their data, and is in service afterwards. Returns the guests, which have stopped."""
    c.run("host", "evacuate", "h4")
    guests = each(
        lambda n: new_guest(c, f"d{n}", "h1", G, unit=512, area=8 * M, group=1, stride=64 * K),
        range(20),
    )
    run(guests, depth=1, rate=400)
    stutter(c, ["h2", "h3"], lambda: sum(it.writes for it in guests) >= writes)
    assert halt(guests) and not complaints(guests)
    c.run("host", "resume", "h4")
    time.sleep(2)
    assert is_protected(c)
    logged = sum(it["log_bytes"] for it in status(c)["disks"])
    assert logged > writes * 512, "the disks are not in debt"
    say(f"{logged >> 20} MiB of log, {report(c, 'h1')['counters']['hedges']} hedges")
    return guests
