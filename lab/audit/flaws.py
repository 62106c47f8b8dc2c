"""More episodes, as in episodes.py, whose faults leave most of a thing working: one volume, a few sectors, or one of a host's paths."""
import contextlib
import shutil
import time

from episodes import _outlive_the_other_copy, _recover, _scrubbed, episode, power_cut
from history import Look
from rig import MIB, now


def _vacate(r, host):
    for disk in r.disks_on(host):
        disk.migrate(r.rng.choice(disk.elsewhere()), "write")


def _gather(r, disk):
    """Brings all other disks to this one's host, and returns them."""
    others = [other for other in r.disks if other is not disk]
    for other in others:
        if other.host != disk.host:
            other.migrate(disk.host, "write")
    return others


def _drain(r, disk, promises, **options):
    since = now()
    r.rig.insist(promises, "disk", "drain", disk.name, **options)
    disk.read_volume(Look("C1", "the volume after a drain", since))
    r.rig.count("drains compared")


# ---- One volume

def _all_data(disk):
    """Without the journal, which lies behind it."""
    return [(disk.base * 512, (disk.base + disk.span) * 512)]


def _some_sectors(r, disk, count):
    return [(at * 512, at * 512 + 512) for at in r.rng.sample(range(disk.base, disk.base + disk.span), count)]


@episode("A9 B4")
def volume_full(r, disk):
    """Its log fills the flash. The other disks of its host, whose volumes have room, are still served and drained: both while their
    own logs take the flash past its limit now and then, and once this disk's log holds it there alone."""
    def is_full():
        return disk.show().get("state") == "write-through"

    def fill(seconds):
        end = time.time() + seconds
        while time.time() < end and not is_full():
            r.rig.sleep(0.3)

    def check_others():
        r.rig.sleep(2)
        for _ in range(2):
            r.served("A9 D2", others, despite_faults=True)
            for other in others:
                _drain(r, other, "A9 B5", despite_faults=True)
                other.spare_evidence()
            r.rig.sleep(1)
        r.census("B4")
    others = _gather(r, disk)
    r.strike()
    with r.rig.flawed(disk.name, "full", _all_data(disk)):
        disk.vary("surges and large")
        fill(60)
        check_others()
        # The throttle admits only one record in 0.4 s by now, so a guest with large ones does the rest, while the other logs are empty.
        for other in others:
            for guest in other.guests():
                guest.set(depth=0)
            other.wait(lambda: other.show().get("log_bytes") == 0, "A9 B5", f"{other.name}'s log to be freed", despite_faults=True, every=0.3)
        filler = disk.boot(disk.attachment, "nbd", depth=6, writes=100, large=1000, zeros=0)
        fill(300)
        for other in others:
            for guest in other.guests():
                guest.set(**other.load)
        was_full = is_full()
        check_others()
        if was_full and is_full():
            r.rig.count("times that flash was full")
    disk.served()
    filler.stop()


@episode("A6 A14")
def volume_slow(r, disk):
    """It takes seconds for each command, which is within the deadline. Another disk of its host is served, and drains at about its usual pace.
    Only for large disks, whose dirty blocks can be too far apart to be destaged together."""
    def scatter(disk):
        """It does not read: a queue of reads would miss the deadline, and the volume would count as away."""
        for guest in disk.guests():
            guest.set(depth=8, rate=300, writes=100, large=0, zeros=0, surge=0)
        for _ in range(5):
            disk.spare_evidence()
            r.rig.sleep(0.5)
        for guest in disk.guests():
            guest.set(rate=5)

    def drain_time():
        scatter(other)
        began = time.time()
        r.rig.insist("A6 B5", "disk", "drain", other.name, despite_faults=True)
        took = time.time() - began
        other.served("A6 D2", despite_faults=True)
        for guest in other.guests():
            guest.set(depth=0)
        _drain(r, other, "A6 B5", despite_faults=True)
        return took
    other = _gather(r, disk)[0]
    usual = drain_time()
    with r.rig.flawed(disk.name, "slow", _all_data(disk), 2):
        for pause in (25, 8):  # Meanwhile, all that the host hears of the array is slow.
            scatter(disk)
            r.rig.sleep(pause)
            if (took := drain_time()) > 10 * usual + 15:
                r.rig.give_up("A6 B5", f"{other.name}'s drain took {took:.0f} s beside a slow volume, and {usual:.1f} s before")
    other.vary()


def _writes_fail(r, disk, kind, places):
    """A drain may wait meanwhile. If it succeeds, the volume must have everything."""
    def try_to_drain():
        since = now()
        if not r.rig.command("disk", "drain", disk.name, timeout=1)[0]:
            disk.read_volume(Look("C1", f"the {kind} volume after a drain", since))
    writes_through = r.rng.random() < 0.3
    if writes_through:
        r.rig.insist("C7", "disk", "set", disk.name, "--policy", "write-through")
    with r.rig.flawed(disk.name, kind, places):
        for _ in range(5):
            r.strike()
            r.rig.sleep(0.3, 1)
            try_to_drain()
        r.served("A5 A10 D2", [each for each in r.disks if each is not disk or not writes_through], despite_faults=True)
        for guest in disk.guests():  # so that no overwrite hides a loss
            guest.set(depth=0)
        for _ in range(3):
            try_to_drain()
    disk.rest()
    _drain(r, disk, "A5 A10 C1")
    disk.vary()
    r.rig.insist("C7", "disk", "set", disk.name, "--policy", "write-back")


@episode("A5")
def volume_unwritable(r, disk):
    _writes_fail(r, disk, "unwritable", _some_sectors(r, disk, r.rng.choice([3, 20])))


@episode("A5 A10")
def volume_lossy(r, disk):
    """The target learns of a bad sector only when it syncs, and tells whoever asked for that."""
    _writes_fail(r, disk, "lossy", _some_sectors(r, disk, r.rng.choice([3, 20])))


@episode("A10")
def volume_unsyncable(r, disk):
    _writes_fail(r, disk, "unsyncable", [])


@episode("A5")
def volume_unreadable(r, disk):
    """The disk moves to a host with a cold cache. Only the reads that need a bad sector may fail."""
    places = _some_sectors(r, disk, r.rng.choice([3, 20]))
    r.rig.insist("C1", "disk", "drain", disk.name)
    r.strike()
    since = now()
    disk.history.unreadable += (bad := [[start // 512 - disk.base, since, float("inf")] for start, _ in places])
    with r.rig.flawed(disk.name, "unreadable", places):
        disk.attach(r.rng.choice(disk.elsewhere()), "--force", despite_faults=True)
        r.read_back("A5", despite_faults=True)
        r.rig.sleep(1, 3)
        r.rig.insist("A5 C1", "disk", "drain", disk.name, despite_faults=True)
    for entry in bad:
        entry[2] = now()


# ---- A few sectors of flash

def _flash_counts(r, host):
    def trouble():
        status = r.rig.command("status", timeout=5)[1]
        if not any(view["name"] == host and view["up"] for view in status.get("hosts", ())):
            return "It does not answer"
        return [problem["summary"] for problem in status["problems"] if problem["code"] in ("flash-failing", "host-starting") and host in problem["hosts"]]
    r.rig.wait(lambda: not trouble(), "F16", lambda: f"{host}'s flash to count. {trouble()}", despite_faults=True, every=0.3)


def _bear_bad_sectors(r, disk, kind, offsets, seconds=0):
    """They cost neither a write nor the device, even through a power cut of every host."""
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    r.strike()
    with r.rig.flawed(host, kind, [(at, at + 512) for at in offsets], seconds):
        r.rig.sleep(1, 3)
        r.read_back("F16", despite_faults=True)
        r.strike()
        r.rig.join(*[r.rig.soon(r.rig.killed(each), 0.01) for each in r.hosts])
        r.served("F16", despite_faults=True)
        r.read_back("F16", despite_faults=True)
        _flash_counts(r, host)
    _scrubbed(r)
    _outlive_the_other_copy(r, disk, host)


@episode("F7 F16")
def flash_has_bad_sectors(r, disk):
    _bear_bad_sectors(r, disk, r.rng.choice(["unreadable", "dead"]), [r.rng.randrange(MIB, r.rig.flash_bytes - 4 * MIB, 512)])


@episode("F16")
def flash_has_a_slow_sector(r, disk):
    """It takes 4 s to fail. It is the first of a segment, which every start reads."""
    _bear_bad_sectors(r, disk, "unreadable", [r.rng.randrange(MIB + (64 << 10), r.rig.flash_bytes - 4 * MIB, 128 << 10)], 4)


@episode("F16")
def flash_has_a_dead_superblock(r, disk):
    _bear_bad_sectors(r, disk, "dead", [r.rng.choice([0, r.rig.flash_bytes - 4096])])


@episode("B1 F14")
def flash_unsyncable(r, disk):
    """What a failed sync has lost must not count as a copy, whatever later syncs say."""
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    met, end = r.rig.drives[host].flaws_met(), time.time() + 3
    with r.rig.flawed(host, "unsyncable"):
        while r.rig.drives[host].flaws_met() == met and time.time() < end:
            r.rig.sleep(0.01)
        for each in r.disks:
            each.spare_evidence()
        r.rig.sleep(0.05, 0.3)
        r.census("F14")
        r.served("F8 F14", despite_faults=True)
    r.protected()
    power_cut(r, disk)


# ---- Slow parts

def _bear(r, fault, must_serve=True):
    """The guests go on for long enough for hosts to go round the slow part. What they were told must then have its copies."""
    r.strike()
    with fault:
        r.rig.sleep(3, 8)
        if must_serve:
            r.served(despite_faults=True)
        r.census("B1")
    r.rig.count("slow parts")
    if r.rng.random() < 0.3:
        r.protected()
        with r.lose(r.rng.choice(r.hosts)):
            r.rig.sleep(0, 0.5)


@episode("B1 D2")
def drive_slow(r, disk):
    host = r.rng.choice([disk.host, disk.host, disk.mirrors()[0]])
    _bear(r, r.rig.flawed(host, "slow", [(0, r.rig.flash_bytes)], r.rng.choice([0.02, 0.02, 0.3])))


@episode("B1 D2")
def holder_on_a_slow_link(r, disk):
    """The disk has just left it, so reads are still fetched from there."""
    source = disk.host
    _vacate(r, source)
    disk.vary("reads")
    _bear(r, r.rig.slow_link(source))


@episode("B1 D2")
def packets_lost(r, disk):
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    _bear(r, r.rig.cut(host, [other for other in r.hosts if other != host], "losing packets"))


@episode("B1 D2")
def large_packets_lost(r, disk):
    """As with a wrong MTU. No data can then be read across that link, so guests may wait."""
    host, how = r.rng.choice([(disk.host, "sending only small packets"), (disk.host, "losing large packets"), (disk.mirrors()[0], "losing large packets")])
    _bear(r, r.rig.cut(host, [other for other in r.hosts if other != host], how), must_serve=False)


@episode("A6 D2")
def array_slower(r, disk):
    """The disk's cache is cold, and its host has seen the array at its best."""
    disk.attach(r.rng.choice(disk.elsewhere()), "--force")
    disk.vary("reads")
    disk.served()
    _bear(r, r.rig.slower_array(r.rng.choice([3, 3, 10])))


# ---- One of a host's paths

@episode("B2 B4 B9 M4")
def owner_stranded(r, disk):
    """It loses its peers just after a migration, while its log is still with them. One of them drains the disk, perhaps amid other faults."""
    r.strike()
    disk.migrate(r.rng.choice(disk.elsewhere(*disk.mirrors()) or disk.elsewhere()), "write", hurry=True)
    host, end = disk.host, time.time() + 20
    before = r.rig.log(host).count("letting a holder drain")
    with r.rig.cut(host, disk.elsewhere(), r.rng.choice(["cut", "made deaf", "made mute"])):
        while time.time() < end and not (has_yielded := r.rig.log(host).count("letting a holder drain") > before):
            r.rig.sleep(0.1)
        if has_yielded:
            r.rig.count("disks left to a holder")
        r.rig.join(*r.outages(r.rng.randint(0, 3), delay=6))
        r.rig.sleep(0, 6)
        r.census("B4")


@episode("B3 B6 D4")
def owner_isolated(r, disk):
    """Only etcd and the operator hear it. Its guests are failed over without --force."""
    r.protected()
    r.strike()
    with r.rig.cut(disk.host, [*disk.elsewhere(), "array"], r.rng.choice(["cut", "made deaf", "made mute"])):
        r.fail_over(disk.host, despite_faults=True)
        r.served("B6", despite_faults=True)


@episode("B6 F1 F3")
def mirror_without_etcd(r, disk):
    """It answers its peers, but cannot be sealed. Once no copy is said to be missing, the owner can restart or be replaced."""
    host, mirror = disk.host, disk.mirrors()[0]
    _vacate(r, mirror)
    r.protected()
    with r.rig.cut(mirror, ["etcd"]):
        r.rig.sleep(20)  # Its lease must end, and stay away for 10 s.
        r.protected(despite_faults=True)
        r.strike()
        with r.rig.killed(host):
            if r.rng.random() < 0.5:
                r.fail_over(host, but=[mirror], despite_faults=True)
        r.served("B6 F3", despite_faults=True)
        r.read_back("B6 F3", despite_faults=True)


@episode("B5 F1")
def mirror_without_array(r, disk):
    """The owner dies, and the first hosts in line to be its caretaker cannot reach the array. The disk drains all the same."""
    host, pathless = disk.host, disk.mirrors()[:2]
    for other in r.disks:
        if other.host in pathless:
            other.migrate(host, "write")
    r.protected()
    with contextlib.ExitStack() as faults:
        for each in pathless:
            faults.enter_context(r.rig.cut(each, ["array"]))
        r.strike()
        faults.enter_context(r.rig.killed(host))
        disk.drained_unasked(despite_faults=True)


@episode("B6 F5 M5")
def owner_without_array(r, disk):
    """Its guests are started on hosts that have one, and their disks drain there."""
    host = disk.host
    r.strike()
    with r.rig.cut(host, ["array"]):
        r.rig.sleep(0.5, 5)
        for each in r.disks_on(host):
            each.attach(r.rng.choice(each.elsewhere()), "--force", despite_faults=True)
        r.served("B6", despite_faults=True)
        _drain(r, disk, "B5 C1", despite_faults=True)


# ---- Narrow cases

@episode("B1 B2")
def tail_adopted(r, disk):
    """The owner restarts with writes that only its own flash has, and that were never acknowledged. Once they have been read, they
    must outlive it. Its mirrors' logs and its volume take no writes meanwhile, so that neither repair nor destage can make up for a
    takeover that left them with one copy. The journal has room for them."""
    host, rig = disk.host, r.rig
    with contextlib.ExitStack() as flaws:
        flaws.enter_context(rig.flawed(disk.name, "full", _all_data(disk)))
        with contextlib.ExitStack() as down:
            with rig.cut(host, disk.elsewhere()):
                rig.sleep(0.1)
                for name in [host, *disk.elsewhere()]:
                    down.enter_context(rig.killed(name))
            for guest in disk.guests():  # None of them sends those writes again.
                guest.stop()
            for other in disk.elsewhere():
                flaws.enter_context(rig.flawed(other, "unwritable", [(64 << 10, rig.flash_bytes - 3 * MIB)]))
        r.read_back(despite_faults=True)
        r.census("B2")
        with rig.destroyed(host):
            flaws.close()
    r.read_back()
    disk.boot(disk.attachment, "nbd")
    disk.boot(disk.attachment, "vhost")


@episode("B1 B4 F6")
def watermark_forgotten(r, disk):
    """With its only mirror away, the owner destages its log and then writes through over it. It is lost together with etcd, so only
    the volume can say that the mirror's records are old."""
    host, (mirror,), rig = disk.host, disk.elsewhere(), r.rig
    disk.rest()
    with rig.killed(mirror):
        disk.wait(lambda: disk.show().get("log_bytes") == 0, "B5", f"{disk.name}'s log to be freed", despite_faults=True, every=0.2)
        disk.vary("mixed")
        disk.served("B4", despite_faults=True)
        rig.sleep(0.5, 1.5)
        r.strike()
        disk.may_end()
        with rig.killed("etcd"), rig.destroyed(host):
            rig.count("fault: etcd emptied")
            shutil.rmtree(rig.dir / "etcd")
    # The blank host has founded a new cluster. With one host on each side, the operator must say which is the real one.
    real = rig.wait(lambda: rig.command("recover")[1].get("foreign", {}).get(mirror), "F6", f"`recover` to name {mirror}'s cluster", every=0.3)
    _recover(r, "--cluster", real)
    disk.attach(mirror, "--force")
