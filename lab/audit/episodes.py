"""The episodes. Each gets its round, and one of the disks to aim at.

An episode begins with every process up and every write protected, and destroys fewer copies than a disk has before it waits for repair.
Outages destroy nothing, so any number may overlap. `@episode` names the promises that it tries.
"""
import contextlib
import errno
import os
import shutil
import subprocess
import time

from guests import LOADS, SECTORS, Client, socket_of
from hardware import Connection
from history import Look, Spell
from relogging import steer_into_compaction
from rig import MIB, now


def episode(promises):
    def mark(function):
        function.promises = promises.split()
        return function
    return mark


# ---- Outages

@episode("B2 D1 D2 V1 V2")
def outages(r, disk):
    r.strike()
    r.rig.join(*r.outages(1, [disk.host]), *r.outages(r.rng.randint(0, 4), delay=2))
    disk.attach_again()


@episode("F9 V1 V2")
def rolling_restart(r, disk):
    r.strike()
    for host in r.rng.sample(r.hosts, len(r.hosts))[:3]:
        with r.rig.shut_down(host):
            r.rig.sleep(0, r.rng.choice([0, 0, 4]))
        r.served()


@episode("B1 B2")
def everything_killed(r, disk):
    r.strike()
    r.rig.join(*[r.rig.soon(r.rig.killed(name), 0.01) for name in [*r.hosts, *r.rng.sample(["etcd", "array"], r.rng.randint(0, 2))]])


@episode("B6 F3")
def mirror_away(r, disk):
    """Other hosts' guests go on while it is still away."""
    host = r.rng.choice(disk.mirrors())
    r.stop_operators()
    r.strike()
    with r.rng.choice([r.rig.killed, r.rig.paused, r.rig.cut, r.rig.shut_down])(host):
        r.served("B6 F3", [disk for disk in r.disks if disk.host != host], despite_faults=True)
        r.rig.sleep(0.5, 3)


@episode("F5")
def etcd_or_array_away(r, disk, meanwhile=lambda: None):
    """Writes go on meanwhile. The guests do not read, and write too little to fill the flash."""
    r.stop_operators()
    for disk in r.disks:
        disk.vary("trickle")
        r.rig.insist("C7", "disk", "set", disk.name, "--policy", "write-back")
        for guest in disk.guests():
            guest.set(writes=100)
    r.protected()
    for disk in r.disks:
        disk.wait(lambda: disk.show().get("state") == "write-back", "F5", f"{disk.name} to write back", every=0.2)
    r.strike()
    with r.rng.choice([r.rig.killed, r.rig.paused, r.rig.cut])(r.rng.choice(["etcd", "array"])):
        meanwhile()
        r.rig.sleep(1, 5)
        r.served("F5", despite_faults=True)


@episode("B3 B6 D4 M5")
def forced_attach(r, disk):
    """The old host is dead, silent or well. The guests are served elsewhere before it is back."""
    host, rig = disk.host, r.rig
    r.stop_operators()
    r.protected()
    r.strike()
    peers = disk.elsewhere()
    fault = r.rng.choice([rig.killed(host), rig.paused(host), rig.paused(host), rig.cut(host), rig.cut(host, [*peers, "etcd"]),
                          rig.cut(host, [*peers, "etcd"], "made deaf"), rig.cut(host, ["etcd"]), contextlib.nullcontext()])
    with fault:
        rig.sleep(0, r.rng.choice([0, 0.5, 4]))
        r.fail_over(host, alive=True, despite_faults=True)
        r.served("B6", despite_faults=True)
        rig.sleep(0.5, 2)
    if r.rng.random() < 0.5:  # back to where its old guests still knock
        rig.sleep(0, 1)
        disk.attach(host, "--force")


@episode("B3 D4 M5")
def forced_attach_amid_outages(r, disk):
    r.strike()
    faults = r.outages(1, [disk.host], 0.1) + r.outages(r.rng.randint(0, 3), delay=1.5)
    for _ in range(r.rng.randint(1, 3)):
        r.rig.sleep(0, 0.5)
        disk.attach(r.rng.choice(disk.elsewhere()), "--force")
    r.rig.join(*faults)


# ---- Migration

@episode("B6 M1 M2 M3")
def migrations(r, disk):
    for ending in r.rng.sample(["write", "vhost", "finish", "abort", "race", "force"], 6):
        disk.spare_evidence()
        disk.migrate(r.rng.choice(disk.elsewhere()), ending, hurry=r.rng.random() < 0.3)
        r.rig.sleep(0, 0.4)


@episode("B3 M4")
def migrations_amid_outages(r, disk):
    host = r.rng.choice(disk.elsewhere())
    r.strike()
    faults = r.outages(r.rng.randint(1, 2), [disk.host, disk.host, host, host, *disk.mirrors(), "etcd", "array"], delay=0.6)
    r.rig.sleep(0, 0.2)
    disk.migrate(host, hurry=r.rng.random() < 0.3)
    while any(fault.is_alive() for fault in faults) and r.rng.random() < 0.6:
        disk.migrate(r.rng.choice(disk.elsewhere()), hurry=r.rng.random() < 0.3)
    r.rig.join(*faults)


@episode("B1 B9 M4")
def migration_loses_a_host(r, disk):
    host = r.rng.choice(disk.elsewhere())
    fault = r.rig.soon(r.lose(r.rng.choice([disk.host, host, r.rng.choice(disk.mirrors())])), 0.6)
    disk.migrate(host)
    r.rig.join(fault)


@episode("B9 C8")
def maintenance(r, disk):
    """All guests leave a host at once. Once it is evacuated it is wiped, and so is another host."""
    host = disk.host
    r.strike()
    r.rig.join(*[r.rig.spawn(disk.migrate, r.rng.choice(disk.elsewhere()), "write") for disk in r.disks_on(host)])
    r.rig.insist("C8", "host", "evacuate", host)
    with r.rig.destroyed(host), r.rig.destroyed(r.rng.choice([other for other in r.hosts if other != host])):
        r.rig.sleep(0, 1)
    r.rig.insist("C8", "host", "resume", host)


@episode("B3 B9 M4")
def storm(r, disk, may_lose_flash=True):
    """For a while, every disk keeps moving and things keep breaking. One host may lose its flash."""
    def move(disk):
        while time.time() < end:
            disk.spare_evidence()
            if r.rng.random() < 0.7:
                disk.migrate(r.rng.choice(disk.elsewhere()), hurry=r.rng.random() < 0.6)
            else:
                disk.attach(r.rng.choice(disk.elsewhere()), "--force")
            disk.thin_out()
            r.rig.sleep(0, r.rng.choice([0.02, 0.3, 1.5]))

    def wreck():
        while time.time() < end:
            r.rig.join(*r.outages(1, delay=1.5))
    loss = [r.rig.soon(r.lose(r.rng.choice(r.hosts)), 15)] if may_lose_flash and r.rng.random() < 0.5 else []
    r.strike()
    end = time.time() + 20
    r.rig.join(*loss, *[r.rig.spawn(move, disk) for disk in r.disks], *[r.rig.spawn(wreck) for _ in range(r.rng.randint(1, 3))])


# ---- Lost flash

@episode("B1 B6 F1 F2")
def owner_destroyed(r, disk):
    """Its guests start elsewhere, or wait for it."""
    host = disk.host
    r.stop_operators()
    r.protected()
    with r.lose(host):
        r.rig.sleep(0, r.rng.choice([0, 1, 5]))
        if r.rng.random() < 0.6:
            r.fail_over(host, despite_faults=True)
            r.served("B6", despite_faults=True)
            r.read_back("B6", despite_faults=True)


@episode("B1 F2")
def host_destroyed_amid_outages(r, disk):
    fault = r.lose(r.rng.choice([disk.host, r.rng.choice(disk.mirrors())]))
    r.rig.join(r.rig.soon(fault, 0.5), *r.outages(r.rng.randint(1, 3), delay=1))


@episode("B1 F2")
def everything_killed_and_one_destroyed(r, disk):
    host = r.rng.choice([disk.host, r.rng.choice(disk.mirrors())])
    fault = r.lose(host)
    r.rig.join(r.rig.soon(fault, 0.01), *[r.rig.soon(r.rig.killed(other), 0.01) for other in r.hosts if other != host])


@episode("B1 F14")
def power_cut(r, disk):
    """Of every host at once, and one drive does not come back. Only for scenarios with drives."""
    victim = r.rng.choice([disk.host, disk.mirrors()[0]])
    r.strike()
    r.rig.join(*[r.rig.soon((r.rig.destroyed if host == victim else r.rig.killed)(host), 0) for host in r.hosts])


def _boot_in_any_order(r, faults, but=()):
    """Cuts the power of the whole site. Its machines then start up to 8 s apart, on either side of the hosts' leases.
    Returns the faults of those that stay off."""
    off = {name: contextlib.ExitStack() for name in [*r.hosts, "etcd", "array"]}
    r.rig.join(*[r.rig.spawn(stack.enter_context, faults.get(name) or r.rig.killed(name)) for name, stack in off.items()])
    for name in r.rng.sample(list(off), len(off)):
        if name not in but:
            r.rig.sleep(0, r.rng.choice([0, 1, 8]))
            off.pop(name).close()
    r.rig.count("staggered boots")
    return off


@episode("B1 B2 F2 F14")
def staggered_boot(r, disk):
    """One host may come back with blank or older flash."""
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    r.strike()
    _boot_in_any_order(r, {host: r.lose(host)} if r.rng.random() < 0.6 else {})


@episode("B1 B2 F2 F14")
def one_host_boots_much_later(r, disk):
    """A disk may wait for it, but whatever is served without it must be right, even if another host has blank or older flash."""
    late, damaged = r.rng.sample([disk.host, *disk.mirrors()], 2)
    if r.rng.random() < 0.5:  # It is drained, and its flash may be copied, just before its last writes.
        disk.rest()
        r.rig.insist("C1", "disk", "drain", disk.name)
        r.rig.sleep(0, 6)
        r.old_flash = {damaged: r.rig.copy_flash(damaged)}
        disk.vary("trickle")
    r.strike()
    with _boot_in_any_order(r, {damaged: r.lose(damaged)} if r.rng.random() < 0.7 else {}, but=[late])[late]:
        for each in r.disks:
            Client(each, each.attachment, "sweep", "nbd", socket_of(each.attachment.addresses["nbd"]), span=each.span, resend=1)
        r.rig.sleep(8, 14)


@episode("B1 B6 F14 F36")
def one_host_is_excused(r, disk):
    """All flash is as it was, and the operator says so. Every disk is then served without that host, and is right after its return."""
    if r.rig.previous:
        r.rig.commit_upgrade()
        r.protected()
    late = r.rng.choice([disk.host, *disk.mirrors()])
    r.strike()
    with _boot_in_any_order(r, {}, but=[late])[late]:
        def is_open(each):
            r.rig.command("host", "excuse", late, timeout=3)
            return each.show().get("state") in ("write-back", "write-through", "throttled", "caretaker", "closed")
        for each in r.disks:
            each.wait(lambda: is_open(each), "B6", f"{each.name} to go on without {late}", despite_faults=True, every=0.5)
        r.fail_over(late, despite_faults=True)
        r.read_back("B6", despite_faults=True)


@episode("B1 B4 A6")
def array_power_cuts(r, disk):
    """It forgets what it has not synced, perhaps under an owner that writes through. The owner may then lose its cache, or its flash."""
    host = disk.host
    with r.rig.cut(host, disk.elsewhere()) if r.rng.random() < 0.4 else contextlib.nullcontext():
        for _ in range(3):
            r.rig.sleep(0.5, 2)
            r.strike()
            with r.rig.killed("array"):
                r.rig.sleep(0, 0.3)
    with r.rng.choice([r.rig.killed, r.rig.destroyed])(host):
        r.rig.sleep(0, 0.5)


@episode("B1 A6")
def array_power_cut_amid_a_sync(r, disk):
    """A volume has unsynced writes only for moments, which cuts at random times can all miss. This one waits for such a moment."""
    drive = r.rig.volume_drives[disk.name]
    disk.vary("mixed")
    r.strike()
    with contextlib.ExitStack() as outage:
        with r.rig.flawed(disk.name, "lagging"):
            met = drive.flaws_met()
            disk.wait(lambda: drive.flaws_met() > met, "audit", "a sync of many blocks", despite_faults=True, every=0.01)
            disk.spare_evidence()
            outage.enter_context(r.rig.killed("array"))
        r.rig.sleep(0, 0.3)
    r.served()
    with r.rng.choice([r.rig.killed, r.rig.destroyed])(disk.host):
        r.rig.sleep(0, 0.5)


@episode("B8 F3")
def second_loss_after_repair(r, disk):
    """As soon as `underprotected_bytes` is 0, while the first host is still away."""
    host = r.rng.choice(disk.mirrors())
    r.stop_operators()
    r.protected()
    with r.lose(host):
        r.fail_over(host, despite_faults=True)
        r.rig.sleep(1.5)  # "within seconds"
        r.protected("B8 F3", despite_faults=True)
        r.strike()
        with r.rig.destroyed(r.rng.choice([disk.host, disk.host, *disk.elsewhere(host)])):
            r.rig.sleep(0, 1)


@episode("F4")
def two_hosts_destroyed(r, disk):
    """Only for disks with three copies."""
    victims = r.rng.sample([disk.host, *disk.mirrors()[:2]], 2)
    r.strike()
    r.rig.join(*[r.rig.soon(r.rig.destroyed(host), 0.01) for host in victims])


@episode("D8")
def rack_destroyed(r, disk):
    domains = {host["name"]: host["domain"] for host in r.rig.insist("C3", "status")[1]["hosts"]}
    rack = domains[r.rng.choice([disk.host, *disk.mirrors()])]
    r.strike()
    r.rig.join(*[r.rig.soon(r.rig.destroyed(host), 0.01) for host in r.hosts if domains[host] == rack])


@episode("F11")
def every_copy_destroyed(r, disk):
    """An ending. Reads may fail from here on, but none may give older data."""
    for each in r.disks:
        each.may_end()
    with contextlib.ExitStack() as faults:
        with r.rig.frozen("array"):
            r.rig.sleep(0.5)
            r.strike()
            for host in r.rng.sample(r.hosts, len(r.hosts)):
                faults.enter_context(r.rig.destroyed(host))
    for each in r.disks:
        reader = Client(each, each.attachment, "sweep", "nbd", socket_of(each.attachment.addresses["nbd"]), span=each.span, resend=1)
        each.wait(lambda: not reader.running() or each.show().get("state") == "lost", "F11", f"{each.name} to be served, or to say that it is lost", every=0.3)
        if reader.running():
            r.rig.count("disks that said lost")
        for client in each.clients:
            client.stop()
        r.rig.insist("F11", "disk", "attach", each.name, "--host", each.host, "--force", "--accept-loss")
    return "ended"


@episode("F10")
def host_retired(r, disk):
    host = r.rng.choice([disk.host, r.rng.choice(disk.mirrors())])
    r.old_flash.clear()  # retired flash is refused
    r.strike()
    with r.rig.destroyed(host):
        r.rig.insist("F10", "host", "retire", host, *["--keep-key"] * r.rng.randint(0, 1), despite_faults=True)
        r.fail_over(host, despite_faults=True)


@episode("B1")
def copies_counted(r, disk):
    """Amid outages of the network, every acknowledged write is found on enough flashes, or on the array."""
    r.stop_operators()
    r.protected()
    host = r.rng.choice([disk.host, *disk.mirrors()])
    with r.rig.cut(host, r.rng.sample([other for other in r.hosts if other != host], 2), r.rng.choice(["cut", "made mute", "losing packets"])):
        r.rig.sleep(0, 1)
        r.census("B1")


@episode("B4")
def owner_alone(r, disk):
    """Cut off from its peers, it goes on acknowledging. Then it is destroyed."""
    host, without_etcd = disk.host, r.rng.random() < 0.5
    r.stop_operators()
    r.protected()
    r.strike()
    with contextlib.ExitStack() as loss:
        # Without etcd no watermark rises, so a takeover will find older records of the blocks that were written through.
        with r.rig.cut(host, disk.elsewhere() + ["etcd"] * without_etcd, "cut" if without_etcd else r.rng.choice(["cut", "made deaf", "made mute"])):
            r.rig.sleep(0.1, r.rng.choice([0.5, 3]))
            writer = disk.boot(disk.attachment, "nbd", writes=100)  # the others may be stuck in reads that need a peer
            disk.wait(lambda: writer["wrote"] > 30 or without_etcd and disk.show().get("owner") != host, "B4", f"{host} to write through", despite_faults=True)
            r.census("B4")
            r.rig.sleep(0, 1)
            r.strike()
            loss.enter_context(r.rig.destroyed(host))
        if r.rng.random() < 0.5:
            r.fail_over(host, despite_faults=True)
    disk.served()
    writer.set(depth=0)
    disk.wait(lambda: writer.source is not disk.attachment or not writer["oldest"], "D2", "the last answers")
    writer.stop()


@episode("B4 B7")
def flash_full(r, disk):
    """The guests write more than the array takes. They are slowed, and all that is acknowledged has its copies."""
    def slowed():
        return any(view.get("state") in ("throttled", "write-through") for view in r.rig.command("status")[1].get("disks", ()))
    r.stop_operators()
    with r.rig.paused("array"):
        end = time.time() + 8
        while time.time() < end and not slowed():
            r.rig.sleep(0.3)
        if not slowed():
            for guest in [guest for each in r.disks for guest in each.guests()]:
                guest.set(**LOADS["surges"])
            while time.time() < end + 8 and not slowed():
                r.rig.sleep(0.3)
    if slowed():
        r.rig.count("times that flash was full")
    for each in r.disks:
        each.resume_load()
    r.served("B4 B7")
    r.census("B4")


@episode("D2 F28")
def tides(r, disk):
    """Guests go from all that they can send to nothing, so that link threads take turns, sleep and wake. No request may be left behind when the load ends."""
    for _ in range(5):
        for each in r.disks:
            each.vary()
            for guest in each.guests():
                guest.set(rate=30_000)
        r.rig.sleep(0.05, 0.8)
        r.rig.join(*[r.rig.spawn(each.rest) for each in r.disks])
        r.rig.sleep(0, 1)
    for each in r.disks:
        each.vary("trickle")


@episode("B1 B7 C1")
def in_debt(r, disk):
    """Flash stays full of scattered writes for long enough that destage does all it can to free some. Then a host loses its flash."""
    flash_full(r, disk)
    r.rig.sleep(3, 8)
    end = time.time() + 30  # Two laps of a log.
    while not (has_relogged := any(r.rig.metric(each.host, "relogged_bytes") for each in r.disks)) and time.time() < end:
        r.rig.sleep(0.5)
    if has_relogged or steer_into_compaction(r):
        r.rig.count("owners that logged data again")
    r.rng.choice([drain, checkpoint, lambda *_: None, lambda *_: None])(r, disk)
    r.census("B7")
    r.protected()
    with r.lose(r.rng.choice(r.hosts)):
        r.rig.sleep(0, 1)


# ---- Flash that goes bad under its daemon

def _outlive_the_other_copy(r, disk, host):
    """`host` restarts, and another that holds the disk is destroyed."""
    other = disk.host if host != disk.host else disk.mirrors()[0]
    with r.rig.killed(host), r.rig.destroyed(other):
        r.rig.sleep(0, 0.5)


def _scrubbed(r):
    """Allows for the scrub's pause of 5 s between passes, and for two passes by one of three shards."""
    r.rig.sleep(8 + 6 * r.rig.flash_bytes / r.scenario.tuning["scrub_bytes_per_second"])
    r.protected("F7")


def _rot(r, host, places):
    with r.rig.fault("flash rotted", host), r.rig.medium(host) as fd:
        for _ in range(places):
            os.pwrite(fd, r.rng.randbytes(r.rng.choice([1, 512, 4096])), r.rng.randrange(MIB, r.rig.flash_bytes - 4 * MIB, 512))


@episode("F7 M4")
def flash_rots_in_a_storm(r, disk):
    def rot(host):
        for _ in range(10):
            r.rig.sleep(0.5, 3)
            with r.rig.paused(host):  # and so not being started
                _rot(r, host, r.rng.choice([3, 30, 300]))
    rotting = r.rig.spawn(rot, r.rng.choice(r.hosts))
    storm(r, disk, may_lose_flash=False)
    r.rig.join(rotting)
    _scrubbed(r)


@episode("F7")
def flash_rots(r, disk):
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    r.strike()
    _rot(r, host, r.rng.choice([30, 300, 3000]))
    r.read_back("F7")
    _scrubbed(r)
    _outlive_the_other_copy(r, disk, host)


@episode("F7")
def flash_forgets(r, disk):
    """Under its daemon, it goes back to what it had a moment ago. Every checksum on it is right."""
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    older = r.rig.copy_flash(host)
    r.rig.sleep(0.5, 4)
    r.protected()
    r.strike()
    with r.rig.fault("flash rolled back under its daemon", host):
        r.rig.overwrite_flash(host, older)
    r.read_back("F7")
    _scrubbed(r)
    _outlive_the_other_copy(r, disk, host)


@episode("F7 F13")
def flash_zeroed_while_busy(r, disk):
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    r.strike()
    with r.rig.fault("flash zeroed under its daemon", host):
        r.rig.overwrite_flash(host)
    r.read_back("F7")
    _scrubbed(r)
    _outlive_the_other_copy(r, disk, host)


@episode("F13")
def flash_zeroed_while_clean(r, disk):
    """Nothing is dirty, so that loses nothing. The writes that follow must have their two copies."""
    host = r.rng.choice([disk.host, disk.mirrors()[0]])
    for each in r.disks:
        each.rest()
        r.rig.insist("C1", "disk", "drain", each.name)
    with r.rig.fault("flash zeroed under its daemon", host):
        r.rig.overwrite_flash(host)
    for each in r.disks:
        each.vary("trickle")
    r.protected()
    _outlive_the_other_copy(r, disk, host)


@episode("F8")
def flash_fails(r, disk):
    """It gives errors or hangs. Guests carry on, its copies are replaced, and then another host can be lost."""
    host, mode = r.rng.choice(list(r.rig.drives)), r.rng.choice(["eio", "hang"])
    r.strike()
    with r.rig.fault(f"flash gives {mode}", host):
        r.rig.drives[host].set(mode)
        if r.rng.random() < 0.3:
            r.rig.sleep(0, 2)
        else:
            r.rig.sleep(5)  # "within seconds"
            r.read_back("F8", despite_faults=True)
            r.protected("F8", despite_faults=True)
            r.strike()
            if mode == "eio" and r.rng.random() < 0.5:
                with r.rig.killed(host):
                    pass
                r.served("F8", despite_faults=True)
                r.rig.drives[host].set("ok")
                with r.rig.shut_down(host):  # a device that could not be opened is not tried again until then
                    pass
            else:
                with r.rig.destroyed(r.rng.choice([other for other in r.hosts if other not in r.rig.drives])):
                    r.rig.sleep(0, 1)
        r.rig.drives[host].set("ok")


@episode("F12")
def volume_rolled_back(r, disk):
    """The array fails over to a replica from before a drain, and later back."""
    volume = r.rig.cluster.raw(disk.name)
    old, right = r.rig.dir / "old.raw", r.rig.dir / "right.raw"
    with r.rig.paused("array"):
        subprocess.run(["cp", "--sparse=always", volume, old], check=True)
    disk.served()
    r.rig.insist("C1", "disk", "drain", disk.name)
    r.strike()
    with r.rig.killed("array"):
        r.rig.count("fault: volume rolled back")
        volume.rename(right)
        changed = old.rename(volume).stat().st_mtime_ns
    r.rig.join(*r.outages(r.rng.randint(0, 2), r.hosts, delay=2))
    r.rig.sleep(1, 3)
    with r.rig.killed("array"):
        if volume.stat().st_mtime_ns != changed:
            r.rig.broken("F12", f"{disk.name}'s volume was written to while it was behind its stamp")
        right.rename(volume)


# ---- etcd loses its data

def _recover(r, *flags):
    r.rig.sleep(0, r.rng.choice([0, 3]))
    r.rig.insist("F6", "recover", "--yes", *flags)


@episode("F20")
def etcd_mislaid(r, disk):
    """It starts on an empty folder, and later on its real one."""
    data, real = r.rig.dir / "etcd", r.rig.dir / "etcd.real"
    r.strike()
    with r.rig.killed("etcd"):
        r.rig.count("fault: etcd mislaid")
        data.rename(real)
    r.rig.join(*r.outages(r.rng.randint(0, 2), r.hosts, delay=2))
    r.rig.sleep(1, 4)
    with r.rig.killed("etcd"):
        shutil.rmtree(data)
        real.rename(data)


@episode("F6")
def etcd_and_a_host_lost(r, disk):
    """That host's own disks may come back detached, so their guests are started again."""
    host = r.rng.choice([disk.host, r.rng.choice(disk.mirrors())])
    r.stop_operators()
    r.protected()
    r.strike()
    for each in r.disks_on(host):
        each.may_end()
    with r.rig.killed("etcd"), r.rig.destroyed(host):
        r.rig.count("fault: etcd emptied")
        shutil.rmtree(r.rig.dir / "etcd")
    _recover(r)
    for each in r.disks_on(host):
        each.attach(r.rng.choice(each.elsewhere()), "--force")


@episode("F6 F21")
def etcd_lost(r, disk):
    r.strike()
    with r.rig.killed("etcd"):
        r.rig.count("fault: etcd emptied")
        shutil.rmtree(r.rig.dir / "etcd")
    faults = r.outages(r.rng.randint(0, 2), r.hosts, delay=1)
    _recover(r)
    r.rig.join(*faults)


@episode("F6 M4")
def etcd_lost_amid_moves(r, disk):
    def lose():
        r.rig.sleep(1, 15)
        etcd_lost(r, disk)
    loss = r.rig.spawn(lose)
    storm(r, disk, may_lose_flash=False)
    r.rig.join(loss)


@episode("F6")
def etcd_restored(r, disk):
    """From a snapshot that is older than a move or two."""
    data, snapshot = r.rig.dir / "etcd", r.rig.dir / "etcd.snapshot"
    with r.rig.paused("etcd"):
        shutil.copytree(data, snapshot)
    r.rng.choice([migrations, forced_attach_amid_outages, outages])(r, disk)
    r.stop_operators()
    r.protected()
    r.strike()
    with r.rig.killed("etcd"):
        r.rig.count("fault: etcd restored")
        shutil.rmtree(data)
        snapshot.rename(data)
    _recover(r, "--restored")


# ---- The operator, who works on every disk all through an episode

def drain(r, disk):
    since = now()
    r.rig.insist("C1", "disk", "drain", disk.name)
    disk.read_volume(Look("C1", "the volume after a drain", since))
    r.rig.count("drains compared")


def resize(r, disk):
    span = disk.span + r.rng.choice([128, 136, SECTORS, 2 * SECTORS])
    if span < 48 * SECTORS and not r.rig.insist("C6", "disk", "resize", disk.name, "--size", (disk.base + span) * 512, accept=["migrating"])[0]:
        disk.span = span
        for guest in disk.guests():
            guest.set(span=span)
        r.rig.count("resizes")


def change(r, disk):
    limits = [] if r.rig.previous else [("--read-limit", r.rng.choice([0, 1000])), ("--bandwidth-limit", r.rng.choice([0, "30M"]))]
    setting = r.rng.choice([*limits, ("--copies", 2), ("--copies", 3), ("--policy", "write-back"), ("--policy", "write-back"), ("--policy", "write-through"),
                            ("--weight", r.rng.randint(1, 8)), ("--write-limit", r.rng.choice([0, 0, 2000]))])
    if r.rig.insist("C7", "disk", "set", disk.name, *setting, accept=["migrating"])[0]:
        return
    r.rig.count("settings changed")
    disk.copies = 2 if setting == ("--copies", 2) else disk.copies  # the fewest that any of its writes may have
    if setting[1] == "write-through":  # once it is drained, all that is acknowledged is on the volume
        r.rig.insist("C1", "disk", "drain", disk.name)
        r.rig.sleep(0.2, 0.6)
        disk.read_volume(Look("C9", "the volume of a write-through disk", now()))
        r.rig.count("write-through volumes compared")
        r.rig.insist("C7", "disk", "set", disk.name, "--policy", "write-back")


def read_only(r, disk):
    if r.rig.previous:  # The setting needs the commit.
        return
    disk.history.read_only.append(spell := Spell(now()))
    if not r.rig.insist("V8", "disk", "set", disk.name, "--read-only", accept=["migrating"])[0]:
        spell.begun = now()
    r.rig.sleep(0.1, 1.5)
    spell.may_end = now()
    r.rig.insist("V8", "disk", "set", disk.name, "--read-only=false")
    spell.ended = now()
    r.rig.sleep(1, 2)


def retune(r, disk):
    r.rig.retune(hold=r.rng.choice(["0s", "1s", "5s"]), standbys=r.rng.randint(0, 2), hedge_after=r.rng.choice(["1us", "500us", "50ms"]),
                 large_write_window_bytes=r.rng.choice([64, 256, 4096]) << 10, fetch_ahead=r.rng.random() < 0.5, bridge_from_array=r.rng.random() < 0.5)
    if not r.rig.command("host", "reload", timeout=3)[0]:
        r.rig.count("reloads")


def checkpoint(r, disk):
    """A checkpoint may break. Whatever its export gives must be right even so. The volume must be, if it held to the end."""
    rig, words, span = r.rig, ("disk", "checkpoint", disk.name, "--job", "audit"), disk.span
    again = (*words, "--existing")  # even the first command is repeated, if a try is cut short
    look, readers, volume = Look("C4", "a checkpoint", now()), [], None
    refused, export = rig.insist("C4", *again, accept=["no-checkpoint", "checkpoint-broken"])
    look.end = now()
    for _ in range(0 if refused else 2):
        rig.sleep(0, 1)
        readers.append(reader := Client(disk, look, "sweep", "nbd", socket_of(export["nbd"]), span=span, resend=1))
        patience = time.time() + 3  # for an address whose host has gone
        disk.wait(lambda: not reader.running() or not reader["connected"] and time.time() > patience, "C10", "a read of the checkpoint")
        if reader.running():  # Repeating the command gives an address on the disk's present host.
            export |= rig.insist("C10", *again, accept=["no-checkpoint", "checkpoint-broken"])[1]
        rig.count("checkpoints read" if not reader.running() and not reader["failed"] else "checkpoints not read to the end")
        reader.stop()
    if not refused and r.rng.random() < 0.5 and not rig.insist("C5", *again, "--to-array", accept=["no-checkpoint", "checkpoint-broken"])[0]:
        rig.sleep(0, 1)
        disk.unjudged.add(volume := disk.read_volume(look, span))
    broke = rig.insist("C4", *words, "--release", accept=["released-broken", "checkpoint-broken", "no-checkpoint"])[0]
    rig.count("checkpoints that broke" if broke else "checkpoints that held")
    if volume and not broke:
        disk.unjudged.remove(volume)
        rig.count("checkpoints compared on the array")
    if not broke and any(reader["failed"] for reader in readers):
        rig.broken("C10", f"the export of {disk.name}'s checkpoint gave errors, though its release says that it held")


@episode("C2")
def detached(r, disk, waits=True):
    """By force, under its guests. The volume then has everything, and they get errors."""
    r.stop_operators()
    faults = r.outages(r.rng.randint(0, 2), delay=1)
    disk.may_end()
    if waits:
        r.rig.insist("C2", "disk", "detach", disk.name, "--force")
        disk.end(disk.attachment, "C2")
    else:
        r.rig.insist("C21", "disk", "detach", disk.name, "--force", "--no-wait")
        disk.end(disk.attachment, "C21")
        disk.wait(lambda: r.rig.insist("C3", "disk", "show", disk.name)[1]["state"] == "detached", "C21", "a drain that nobody waits for")
        r.rig.count("detaches that did not wait")
    r.rig.sleep(0.3)
    disk.read_volume(Look("C2", "the detached volume", now()))
    r.rig.count("move: detach")
    disk.attachment = None
    if r.rig.counts["move: detach"] % 2:  # The old guests' addresses must not serve a new disk of the same name.
        volume = r.rig.insist("C3", "disk", "show", disk.name)[1]["volume"]
        r.rig.insist("C13", "disk", "remove", disk.name)
        r.rig.insist("C13", "disk", "add", disk.name, "--volume", volume, "--size", (disk.base + disk.span) * 512, "--copies", disk.copies)
        disk.share()
        r.rig.count("disks removed and added again")
    disk.attach(r.rng.choice(r.hosts))
    r.rig.join(*faults)


@episode("C2 C21")
def detached_without_waiting(r, disk):
    detached(r, disk, waits=False)


@episode("C2 M6")
def refusals(r, disk):
    for promise, words in [("M6", ("disk", "attach", disk.name, "--host", disk.elsewhere()[0])), ("M6", ("host", "failover", disk.host)),
                           ("C2", ("disk", "detach", disk.name))]:
        if not r.rig.command(*words)[0]:
            r.rig.give_up(promise, f"`{' '.join(words)}` succeeded under a running guest")


@episode("D6")
def invalid_requests(r, disk):
    link, start = Connection(disk.attachment.addresses["nbd"]), disk.base * 512
    for kind, offset, length, expected in [("write", start + 1, 512, errno.EINVAL), ("write", start, 513, errno.EINVAL), ("zero", start + 100, 4096, errno.EINVAL),
                                           ("write", link.size - 512, 1024, errno.ENOSPC), ("read", link.size, 512, errno.EINVAL),
                                           ("read", 2**64 - 512, 1024, errno.EINVAL), ("read", 0, 33 * MIB, errno.EINVAL)]:
        if (got := link.request(kind, offset, length, b"!" * length * (kind == "write"))[0]) != expected:
            r.rig.broken("D6", f"a {kind} of {length} bytes at {offset} got {got}, not {expected}")
    link.close()


# ---- Where the documents promise less than the requirements. The ids are those of the exceptions in journal/exceptions.md.

@episode("B3 D4")
def etcd_restored_under_a_stale_owner(r, disk):
    """X5. The hosts that know of the fail-over are away, and the old owner meets one that does not."""
    rig, old, data, snapshot = r.rig, disk.host, r.rig.dir / "etcd", r.rig.dir / "etcd.snapshot"
    ignorant = r.rng.choice(disk.wait(lambda: disk.elsewhere(*disk.mirrors()), "audit", "a host that is no holder"))
    with rig.paused("etcd"):
        shutil.copytree(data, snapshot)
    with contextlib.ExitStack() as away:
        with rig.cut(old), rig.killed(ignorant):
            disk.attach(r.rng.choice(disk.elsewhere(ignorant)), "--force", despite_faults=True)
            disk.served("B6", despite_faults=True)
            for host in set(r.hosts) - {old, ignorant}:
                away.enter_context(rig.killed(host))
            if r.rng.random() < 0.7:
                away.enter_context(rig.paused("array"))
            with rig.killed("etcd"):
                rig.count("fault: etcd restored")
                shutil.rmtree(data)
                snapshot.rename(data)
        rig.sleep(8)
    _recover(r, "--restored")


@episode("B5")
def owner_never_returns_amid_restarts(r, disk):
    """X19. An ending. The owner dies during a rolling upgrade, which restarts the last of the disk's holders a moment later."""
    host, standby = disk.host, disk.mirrors()[-1]
    r.strike()
    with r.rig.killed(host):
        r.rig.sleep(0, 1)
        with r.rig.shut_down(standby):
            pass
        disk.drained_unasked(despite_faults=True)
        for client in disk.clients:
            client.stop()
    return "ended"


@episode("F5 C7")
def change_while_a_service_is_away(r, disk):
    """X25. The command cannot succeed, and the guests go on writing."""
    def command():
        r.rig.command("disk", "set", disk.name, "--copies", 3, timeout=2)
    etcd_or_array_away(r, disk, command)
    r.rig.insist("C7", "disk", "set", disk.name, "--copies", 2)


@episode("C2")
def detach_while_its_host_restarts(r, disk):
    """X22. The guests are only waiting, so the command must not end their attachment."""
    with r.rig.shut_down(disk.host):
        r.rig.sleep(0, 3)
        if not r.rig.command("disk", "detach", disk.name)[0]:
            r.rig.give_up("C2", "`disk detach` succeeded without --force, under guests whose daemon was restarting")


# ---- Endings

@episode("B5")
def calm_ending(r, _):
    for disk in r.disks:
        disk.rest()
    for disk in r.disks:
        disk.drained_unasked()
    r.read_back()
    return "ended"


@episode("B5 F1")
def owner_never_returns(r, disk):
    """Nobody steps in. All disks drain all the same."""
    host = disk.host
    r.strike()
    with r.rig.destroyed(host):
        for each in r.disks:
            if each.host != host:
                for guest in each.guests():
                    guest.set(depth=0)
                each.wait(lambda: not any(guest["oldest"] for guest in each.guests()), "D2", "the last answers", despite_faults=True)
        r.rig.sleep(0.2)
        for each in r.disks:
            each.drained_unasked(despite_faults=True)
        for each in r.disks:
            for client in each.clients:
                client.stop()
    return "ended"
