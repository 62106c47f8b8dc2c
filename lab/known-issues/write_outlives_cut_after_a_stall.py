"""tgt stalls for 4 s, and its owner is then cut off for 7 s. Meanwhile the disk is taken over, overwritten and detached, and the LUN mapped anew. The old writes land on the newer data.

Cause: While a target's window is shut, its owner extends the limit of 6 s, and notices a cut only when two probes have gone unanswered. They are some 6 s apart by then.
Remedy: End the session at the first. See journal/bugs/closed-socket-delivers-stale-writes.md. With the argument `control`, tgt stalls only for a moment."""
from arrays import *

STALL, CUT, BLOCKS = 0 if "control" in sys.argv else 4, 7, range(0, 16 * M, 256 * K)
with Cluster(hosts=3, netns=True, flash_size="64M") as c, Tgt(lun := sparse(c.dir / "lun", 100 * M), beside=c) as san:
    subprocess.run([*san.enter, "sh", "-c", "echo 4096 8192 8192 >/proc/sys/net/ipv4/tcp_rmem"], check=True); san.restart()  # A window that soon shuts.
    c.run("disk", "add", "d", "--volume", san.uri(), "--size", "32M", "--allow-preempt-without-abort", timeout=60)
    old, on_lun = connect(attach(c, "h1")), lambda: lun.read_bytes()[:BLOCKS.stop:BLOCKS.step]
    sockets = ["ip", "netns", "exec", c.processes["h1"]["netns"], "ss", "-Htn", "state", "established", "dst", san.portal]
    def scatter(guest, byte): assert all(write(guest, at, byte) == 0 for at in BLOCKS)
    def stalls_with_writes_waiting(attempt):
        for _ in range(10): scatter(old, b"x"); c.run("disk", "drain", "d")  # Destage widens its window.
        scatter(old, b"o"); assert read(old, (20 + attempt) * M)[0] == 0
        san.p.send_signal(signal.SIGSTOP); drain = begin(c, "disk", "drain", "d", timeout=5); time.sleep(0.3)
        if int(subprocess.check_output(sockets).split()[1]) > 16 * K: return True
        san.p.send_signal(signal.SIGCONT); drain.wait()
    assert any(map(stalls_with_writes_waiting, range(12)))
    time.sleep(STALL); c.cut("h1"); heal_at = time.time() + CUT; san.p.send_signal(signal.SIGCONT)
    scatter(connect(attach(c, "h2", "--force", timeout=60)), b"N"); c.run("disk", "detach", "d", "--force")
    time.sleep(max(0, heal_at - time.time())); assert set(on_lun()) == set(b"N")
    unit = ["--mode", "logicalunit", "--tid", 1, "--lun", 1, "--op"]
    assert wait(10, lambda: san.adm(*unit, "delete")) and san.adm(*unit, "new", "--backing-store", lun)
    c.heal(); has_landed = wait(10, lambda: b"o" in on_lun())
finish(has_landed, f"a replaced owner's writes landed on newer data, after a cut of {CUT} s")
