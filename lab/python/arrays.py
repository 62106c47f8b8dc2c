"""Real arrays: a tgtd that can be restarted, a TCP valve, a backing file with bad sectors, and a small Ceph."""
from common import *
import json, random, shutil, socket, uuid
from pathlib import Path

def cli(c, *args, timeout=60, env={}):
    """(exit code, all output) of a command as an operator would type it."""
    p = begin(c, *args, timeout=timeout, env=env); text = p.communicate()[0]
    return p.returncode, text.strip()
def begin(c, *args, timeout=60, env={}):
    """The same, without waiting for it."""
    env = {**os.environ, "TANDEM_CONFIG": str(c.dir / "tandem.toml"), **env}
    return subprocess.Popen([c.binary, *map(str, args), "--timeout", f"{timeout}s"], env=env, text=True,
                            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
def empty_etcd(c): c.kill("etcd"); shutil.rmtree(c.dir / "etcd"); c.start("etcd")
def start_anyway(c, host):
    """Starts a host that may never become ready."""
    with contextlib.suppress(CommandError): c.start(host, timeout=2)
def sparse(path, size): path.touch(); os.truncate(path, size); return path
def loopback(): return f"127.79.{random.randrange(256)}.{random.randrange(1, 255)}"
def dying(*argv): return ["setpriv", "--pdeathsig", "KILL", *map(str, argv)]

class Tgt:
    """A tgtd with one LUN, on loopback or `beside` a cluster's array. restart() makes it forget its reservations, as tgt does."""
    def __init__(self, file, params=None, beside=None, env={}):
        array = beside.processes["array"] if beside else {"address": loopback()}
        self.enter = ["nsenter", f"--net={Path('/run/netns') / array['netns']}"] if beside else []
        self.file, self.params, self.env, self.portal = file, params, env, f"{array['address'].split(':')[0]}:{random.randrange(20000, 30000)}"
    def uri(self, portal=None): return f"iscsi://{portal or self.portal}/iqn.2026-01.example:t/1"
    def __enter__(self):
        self.tmp = tempfile.TemporaryDirectory(); self.env = {**os.environ, **self.env, "TGT_IPC_SOCKET": self.tmp.name + "/c"}; self.start(); return self
    def __exit__(self, *_): self.stop(); self.tmp.cleanup()
    def adm(self, *a): return subprocess.run(["tgtadm", "--lld", "iscsi", *map(str, a)], env=self.env, capture_output=True).returncode == 0
    def start(self):
        self.p = subprocess.Popen(dying(*self.enter, "tgtd", "-f", "--iscsi", "portal=" + self.portal), env=self.env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert wait(20, lambda: self.adm("--mode", "system", "--op", "show"))
        assert self.adm("--mode", "target", "--op", "new", "--tid", 1, "--targetname", "iqn.2026-01.example:t")
        assert self.adm("--mode", "logicalunit", "--op", "new", "--tid", 1, "--lun", 1, "--backing-store", self.file)
        if self.params: assert self.adm("--mode", "logicalunit", "--op", "update", "--tid", 1, "--lun", 1, "--params", self.params)
        assert self.adm("--mode", "target", "--op", "bind", "--tid", 1, "--initiator-address", "ALL")
    def stop(self): self.p.kill(); self.p.wait()
    def restart(self): self.stop(); self.start()

class Valve:
    """Another portal that leads to `portal`. While shut, it keeps what initiators send, and delivers that when it opens."""
    def __init__(self, portal):
        host, port = portal.split(":"); self.to, self.flowing, self.refusing, self.pairs = (host, int(port)), threading.Event(), False, []
        self.listener = socket.create_server((loopback(), 0)); self.portal = "%s:%d" % self.listener.getsockname()
        self.flowing.set(); threading.Thread(target=self._accept, daemon=True).start()
    def shut(self): self.flowing.clear()
    def open(self): self.refusing = False; self.flowing.set()
    def drop(self, refuse=False):
        """Closes its connections, and with `refuse` each later one too, until it is opened."""
        self.refusing = refuse
        while self.pairs:
            with contextlib.suppress(OSError): self.pairs.pop().shutdown(socket.SHUT_RDWR)
    def _accept(self):
        while True:
            near = self.listener.accept()[0]
            try:
                if self.refusing: raise OSError
                far = socket.create_connection(self.to)
            except OSError: near.close(); continue
            for s in (near, far): s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1); self.pairs.append(s)
            for a, b in ((near, far), (far, near)): threading.Thread(target=self._pump, args=(a, b, a is near), daemon=True).start()
    def _pump(self, a, b, is_inward):
        with contextlib.suppress(OSError):
            while data := a.recv(1 << 18):
                if is_inward: self.flowing.wait()
                b.sendall(data)
        if is_inward: self.flowing.wait(); time.sleep(0.2)
        with contextlib.suppress(OSError): b.shutdown(socket.SHUT_RDWR)

class WornFile(FaultyFile):
    """A FaultyFile for a LUN. set('badwrite', at) fails writes that touch byte `at`, and set('full') all writes, for want of space."""
    MODES = ["ok", "badwrite", "full"]
    def serve(self, dev, back):
        while True:
            try: req = os.read(dev, M + 8192)
            except FileNotFoundError: continue
            _, op, unique = struct.unpack_from("IIQ", req); mode, at = struct.unpack("QQ", self.ctl[:16]); err, out = 0, b""
            if op in (2, 36, 42): continue
            if op in (15, 16):
                _, off, size = struct.unpack_from("QQI", req, 40)
                if op == 15: out = os.pread(back, size, off)
                elif mode == 1 and off - self.BAD_BYTES < at < off + size: err = errno.EIO
                elif mode == 2: err = errno.ENOSPC
                else: out = struct.pack("II", os.pwrite(back, req[80:], off), 0)
            elif op == 26: out = struct.pack("IIIIHHIIHH32x", 7, 31, 0, 1 | 1 << 5 | 1 << 15 | 1 << 22, 1024, 1024, M, 1, 256, 0)
            elif op in (3, 4):
                s = os.fstat(back).st_size
                out = struct.pack("QII", 3600, 0, 0) + struct.pack("6Q10I", 1, s, s // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0)
            elif op == 14: out = struct.pack("QII", 1, 1 | 1 << 6, 0)
            elif op == 17: out = bytes(80)
            elif op not in (18, 20, 25): err = errno.ENOSYS
            self.reply(dev, unique, err, out)
    def reply(self, dev: int, unique: int, err: int, out: bytes) -> None:
        with contextlib.suppress(OSError): os.write(dev, struct.pack("IiQ", 16 + len(out), -err, unique) + out)

class Ceph:
    """A monitor and `osds` OSDs, on loopback or `beside` a cluster's array, with the pool `rbd`, which keeps one copy."""
    def __init__(self, osds=1, beside=None):
        array = beside.processes["array"] if beside else {"address": loopback()}
        self.enter = ["nsenter", f"--net={Path('/run/netns') / array['netns']}"] if beside else []
        self.osds, self.daemons, self.address = osds, {}, array["address"].split(":")[0]
    def __enter__(self):
        self.dir = Path(tempfile.mkdtemp(prefix="ceph-", dir="/dev/shm")); self.conf = self.dir / "ceph.conf"
        try: self._start(); return self
        except BaseException: self.__exit__(); raise
    def __exit__(self, *_):
        for p in self.daemons.values(): p.kill(); p.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
    def run(self, line, check=True):
        p = subprocess.run([*self.enter, "timeout", "120", *line.split()], env={**os.environ, "CEPH_CONF": str(self.conf)}, cwd=self.dir, capture_output=True, text=True)
        assert not (check and p.returncode), f"{line}: {p.stderr}"
        return p.stdout + p.stderr * bool(p.returncode)
    def image(self, name, size, flags=""):
        self.run(f"rbd create {name} --size {size} {flags}"); return self.uri(name)
    def uri(self, name): return f"rbd://rbd/{name}?conf={self.conf}&id=tandem"
    def size(self, name): return json.loads(self.run(f"rbd info {name} --format json"))["size"]
    def export(self, name):
        self.run(f"rbd export --no-progress {name} export"); data = (self.dir / "export").read_bytes(); (self.dir / "export").unlink(); return data
    def _daemon(self, kind, name):
        self.daemons[f"{kind}.{name}"] = subprocess.Popen(dying(*self.enter, f"ceph-{kind}", "--id", name, "-f", "-c", self.conf), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    def _start(self):
        d, fsid, address = self.dir, uuid.uuid4(), self.address; monitor, port = f"[v2:{address}:3300]", random.randrange(10000, 20000)
        self.conf.write_text("\n".join([
            "[global]", f"fsid = {fsid}", f"mon_host = {monitor}", f"run_dir = {d}", f"crash_dir = {d}", f"keyring = {d}/keyring",
            f"mon_data = {d}/$name", f"osd_data = {d}/$name", "admin_socket =", "log_file =", "mon_cluster_log_file =", "ms_bind_msgr1 = false",
            "mon_data_avail_crit = 0", "osd_pool_default_size = 1", "osd_pool_default_pg_autoscale_mode = off", "osd_crush_chooseleaf_type = 0",
            "[mon]", f"keyring = {d}/$name/keyring", "[osd]", f"public_addr = {address}", f"cluster_addr = {address}", f"ms_bind_port_min = {port}",
            f"ms_bind_port_max = {port + 200}", "bluestore_block_size = 2G", "bluestore_debug_enforce_settings = ssd",
            "bdev_aio_max_queue_depth = 128", "osd_memory_target = 1G", ""]))
        self.run("ceph-authtool --create-keyring keyring")
        users = [("mon.", "allow *", "allow *"), ("client.admin", "allow *", "allow *"), *[(f"osd.{n}", "allow profile osd", "allow *") for n in range(self.osds)],
                 ("client.tandem", 'profile rbd, allow command "osd blocklist" with blocklistop=rm', "profile rbd pool=rbd")]
        for name, mon, osd in users:
            subprocess.run(["ceph-authtool", "keyring", "--gen-key", "-n", name, "--cap", "mon", mon, "--cap", "osd", osd], cwd=d, check=True, capture_output=True)
        self.run(f"monmaptool --create --addv a {monitor} --fsid {fsid} map"); self.run("ceph-mon --id a --mkfs --monmap map --keyring keyring"); self._daemon("mon", "a")
        for n in range(self.osds):
            osd = uuid.uuid4(); (d / f"osd.{n}").mkdir(); self.run(f"ceph osd new {osd} {n}"); self.run(f"ceph-osd --id {n} --mkfs --osd-uuid {osd}"); self._daemon("osd", n)
        self.run("ceph osd pool create rbd 8"); self.run("rbd pool init rbd")
