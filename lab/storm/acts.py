"""The steps that all machines take together.

Every machine runs the same code, and so comes to the same meetings in the same order. What only
some machines do, and whatever can fail, lies between meetings and inside `attempt`.
"""

import contextlib
import functools
import http.server
import json
import random
import shutil
import signal
import socketserver
import threading
import time
import urllib.request
from collections.abc import Callable

import gauges
from cluster import CommandError
from diary import Diary
from fleet import LEDGER_PORT, Disk, Machine
from meeting import Meeting
from station import Station, each, insist
from tenancy import Tenancy, cast

# As multiples of a pause. With less, owners take lateness for the usual and hedge less.
RUNS_BETWEEN_PAUSES = (1, 4)
STALE_EVERY = 4  # of a rack's hosts, in a wave
STALE_SECONDS = 3  # before the operator steps in, and again before the cut heals
HAUNT_SECONDS = 15
DRAIN_SECONDS = 240


class Play:
    def __init__(self, station: Station, diary: Diary) -> None:
        self.station, self.diary, self.attempt = station, diary, diary.attempt
        self.fleet, self.me, self.options = station.fleet, station.me, station.options
        self.guests = Tenancy(station, diary)
        self.meeting = Meeting(self.fleet, self.me)
        self.meet = self.meeting.meet
        self.gauges: gauges.Gauges | None = None
        self.graveyard = station.folder / "state/dead.json"
        names = json.loads(self.graveyard.read_text()) if self.graveyard.exists() else []
        self.dead = [self.fleet.named(it) for it in names]

    def close(self) -> None:
        self.guests.end()
        if self.gauges:
            self.gauges.ended.set()
        self.meeting.close()

    def begin(self, act: str) -> None:
        self.meet()
        self.diary.act = act
        self.diary.note("begin")
        if self.me.index == 0:
            print(time.strftime("%T"), act)

    def begin_under_load(self, act: str, age_rate: int = 0) -> float:
        if not self.gauges:
            self.gauges = gauges.Gauges(self.station, self.diary)
            self.gauges.start()
        with self.attempt("starting the guests", False):
            self.guests.start(age_rate)
        self.begin(act)
        with self.attempt("the guests", False):
            if self.guests.disks:
                self.guests.move("mark", name=act)
        if self.station.pid("daemon"):
            threading.Thread(
                target=gauges.trace, args=(self.station, self.diary), daemon=True
            ).start()
        return time.time()

    def end(self) -> None:
        self.meet()
        self.diary.note("end")

    def require(self, act: str, work: Callable[[], None]) -> None:
        """For a step without which the rest would be wasted."""
        self.begin(act)
        problems = self.diary.problems
        with self.attempt("done"):
            work()
        if not self.meet(self.diary.problems == problems):
            raise SystemExit(f"`{act}` failed on some machine, which has said why")
        self.end()

    def up(self) -> None:
        """Starts etcd, the arrays and the hosts. A dead host comes back with empty flash."""
        self.require("up", self.station.set_up)
        self.dead = []
        self.graveyard.unlink(missing_ok=True)
        gauges.measure_link(self.station, self.diary, self.meeting)

    def disks(self) -> None:
        """Creates and attaches each host's disks."""
        self.require("disks", self.guests.create)

    def age(self) -> None:
        """Puts the quieter disks in debt while all daemons stutter, so that their logs have hedges."""
        self.guests.end()
        end = self.begin_under_load("age", self.options.age_rate) + self.options.age_seconds
        pause, pid = self.options.pause_ms / 1000, self.station.pid("daemon")
        with self.attempt("stuttering", False):
            while time.time() < end:
                time.sleep(random.uniform(*RUNS_BETWEEN_PAUSES) * pause)
                if pid:
                    self.station.send("daemon", signal.SIGSTOP)
                    time.sleep(pause)
                    self.station.send("daemon", signal.SIGCONT)
        self.end()
        self.guests.end()

    def load(self) -> None:
        """Runs the peak's load with no fault. The load goes on through the faults that follow."""
        self.begin_under_load("load")
        time.sleep(self.options.load_seconds)
        self.end()

    def host(self) -> None:
        """Kills a host of average load, erases its flash, fails it over, and waits for repair."""
        self.kill("host", [self.fleet.doomed_host])

    def rack(self) -> None:
        """Does the same to every host of the last rack at once."""
        self.kill("rack", self.fleet.doomed_rack)

    def wave(self) -> None:
        """Takes racks out of service in turn, and cuts some of their hosts off on the way."""
        for rack in self.fleet.wave:
            self.maintain(rack)

    def await_protection(self) -> bool:
        """Until every live host says at once that its disks have their copies. All return the same."""
        deadline = time.time() + self.options.patience
        while True:
            try:
                is_live = self.me.role == "host" and self.me not in self.dead
                is_protected = not is_live or gauges.is_protected(self.station.report())
            except Exception:
                is_protected = False
            if self.meet(is_protected):
                return True
            if not self.meet(time.time() < deadline):
                if not is_protected:
                    self.diary.problem("repair has not ended")
                return False
            time.sleep(0.3)

    def may_strike(self, act: str) -> bool:
        """A fault during a repair may take the last copy, and no promise covers that."""
        if not (is_safe := self.await_protection()):
            self.diary.problem(f"`{act}` was left out, because repair had not ended")
        return is_safe

    def kill(self, act: str, hosts: list[Machine]) -> None:
        if not self.may_strike(act):
            return
        died = self.begin_under_load(act)
        victims = [it for it in hosts if it not in self.dead]
        self.dead += victims
        self.graveyard.write_text(json.dumps([it.name for it in self.dead]))
        if self.me in victims:
            with self.attempt("killing", False):
                self.diary.note("killed")
                self.station.destroy()
        if lost := self.guests.on(victims):
            with self.attempt("failed over"):
                homes = {self.guests.places[it].name for it in lost}
                each(functools.partial(self.fail_over, lost, died), homes)
        # The trace ends, and every owner has had time to notice.
        time.sleep(max(0, died + gauges.TRACE_SECONDS - time.time()))
        self.end_with_repair()

    def fail_over(self, disks: list[Disk], died: float, host: str) -> None:
        moved = {it["name"]: it for it in self.guests.command("host", "failover", host)["disks"]}

        def restart(disk: Disk) -> None:
            self.guests.restart(disk, moved[disk.name]["host"], moved[disk.name], died)

        each(restart, [it for it in disks if self.guests.places[it].name == host])

    def maintain(self, rack: str) -> None:
        if not self.may_strike(f"wave {rack}"):
            return
        self.begin_under_load(f"wave {rack}")
        guests, me = self.guests, self.me
        hosts = [it for it in self.fleet.rack(rack) if it not in self.dead]
        stale = hosts[::STALE_EVERY]
        others = [it for it in self.fleet.hosts if it.rack != rack and it not in self.dead]
        step = max(1, len(others) // self.options.disks)
        targets = {it: others[(me.index + it.rank * step) % len(others)] for it in guests.on(hosts)}
        # A host that will be cut off has sent half of its disks away by then, but has their data.
        stranded = [it for it in guests.on(stale) if it.rank % 2]

        def leave(disk: Disk) -> None:
            sockets = guests.prepare(disk, targets[disk])
            if disk not in stranded:
                guests.switch(disk, targets[disk], sockets)

        if targets:
            with self.attempt("migrated away"):
                each(leave, targets, 10)
        self.meet()
        haunts = self.cut_off(stale, {it: targets[it] for it in stranded})
        if me in hosts:
            self.service(haunts)
        self.end_with_repair()
        self.begin_under_load(f"back to {rack}")
        if me in hosts:
            with self.attempt("migrated back"):
                away = [it for it in guests.disks if guests.places[it] != me]
                each(lambda it: guests.switch(it, me, guests.prepare(it, me)), away, 10)
        self.end()

    def end_with_repair(self) -> None:
        self.meet()
        if self.await_protection():
            self.diary.note("repaired")
        self.end()

    def cut_off(self, stale: list[Machine], targets: dict[Disk, Machine]) -> list[threading.Thread]:
        """Takes these disks from under their running guests. Returns the old guests' threads."""
        cut, guests = time.time(), self.guests
        haunts = []
        if self.me in stale:
            with self.attempt("cutting off", False):
                self.diary.note("cut")
                turn = self.fleet.wave.index(self.me.rack) + stale.index(self.me)
                self.station.cut_off(keeps_array=turn % 2 == 0)

        def haunt(disk: Disk) -> None:
            with self.attempt("the old guest", False):
                guests.move("haunt", disk=disk.name, seconds=HAUNT_SECONDS)
                self.diary.note("haunted", disk=disk.name)

        def take(disk: Disk) -> None:
            host = targets[disk].name
            sockets = guests.command("disk", "attach", disk.name, "--host", host, "--force")
            guests.restart(disk, host, sockets, cut)
            haunts.append(thread := threading.Thread(target=haunt, args=(disk,)))
            thread.start()

        time.sleep(STALE_SECONDS)
        if targets:
            with self.attempt("taken from a stale owner"):
                each(take, targets)
        self.meet()
        time.sleep(STALE_SECONDS)
        if self.me in stale:
            with self.attempt("healing", False):
                self.station.heal()
        self.meet()
        return haunts

    def service(self, haunts: list[threading.Thread]) -> None:
        """As the runbook says. A host that could not be evacuated stays on."""
        station, name = self.station, self.me.name
        with self.attempt("restarted"):
            self.diary.note("evacuating")
            self.guests.command("host", "evacuate", name)
            self.diary.note("phase", phase="evacuated")
            for thread in haunts:
                thread.join()
            station.stop("daemon", signal.SIGTERM)
            station.start_daemon()
        with self.attempt("resuming", False):
            self.guests.command("host", "resume", name)

    def verify(self) -> None:
        """Reads the disks back, drains them into unthrottled arrays, and checks the arrays' files."""
        station, guests = self.station, self.guests
        guests.end()
        if self.gauges:
            self.gauges.ended.set()
            self.gauges = None
        self.begin("verify")
        if guests.disks:
            with self.attempt("read back"):
                printed = station.tool("tandem-lab", "bench-guests", "read", guests.cast())
                self.diary.note("read back", **json.loads(printed))
        self.restart_array(throttled=False)
        is_drained = False
        if guests.disks:
            with self.attempt("drained"):
                each(self.drain, guests.disks)
                is_drained = True
        self.check_images(is_drained)
        self.restart_array(throttled=True)
        self.end()

    def drain(self, disk: Disk) -> None:
        host, path = self.guests.places[disk], f"/v1/disks/{disk.name}/drain"
        insist(DRAIN_SECONDS, lambda: self.station.ask(host, "POST", path, DRAIN_SECONDS))

    def restart_array(self, throttled: bool) -> None:
        self.meet()
        if self.me.role == "array":
            with self.attempt("restarting the array", False):
                self.station.stop("array")
                self.station.configure(throttled)
                self.station.start_array()
        self.meet()

    def check_images(self, is_drained: bool) -> None:
        """Each array fetches its guests' ledgers, which their machines offer for that long.

        A machine whose disks have not drained offers none, or its volumes would pass for damaged.
        """

        def check(host: Machine) -> None:
            with self.attempt(f"checking {host.name}'s volumes", False):
                self.check_images_of(host)

        with contextlib.ExitStack() as offer:
            if is_drained:
                files = functools.partial(QuietFiles, directory=str(self.station.ledgers))
                server = offer.enter_context(FileServer(("", LEDGER_PORT), files))
                threading.Thread(target=server.serve_forever, daemon=True).start()
                offer.callback(server.shutdown)
            self.meet()
            if self.me.role == "array":
                with self.attempt("array checked"):
                    each(check, self.fleet.hosts_of(self.me), 3)
            self.meet()

    def check_images_of(self, host: Machine) -> None:
        station, disks = self.station, self.fleet.disks(host)
        ledgers = station.ledgers / host.name
        ledgers.mkdir(parents=True, exist_ok=True)
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for name in (f"{it.name}.ledger" for it in disks):
            with direct.open(f"http://{host.address}:{LEDGER_PORT}/{name}", timeout=60) as ledger:
                (ledgers / name).write_bytes(ledger.read())
        images = {it: str(station.memory / f"array/{it.name}.raw") for it in disks}
        path = cast(ledgers / "cast.json", ledgers, images)
        printed = json.loads(station.tool("tandem-lab", "bench-guests", "images", path))
        if not printed["checked_sectors"]:
            raise CommandError(f"nothing of {host.name}'s was checked")
        sectors = sum(it.hot_bytes + it.aged_bytes for it in disks) // 512
        self.diary.note("images", host=host.name, sectors=sectors, **printed)
        shutil.rmtree(ledgers)


class FileServer(socketserver.TCPServer):
    """`HTTPServer` looks up its own name, which takes long where there is no DNS."""

    allow_reuse_address = True


class QuietFiles(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass
