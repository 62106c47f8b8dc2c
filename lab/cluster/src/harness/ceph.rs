//! A real Ceph for tests: a monitor, three OSDs, and a pool that keeps two copies.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Write;
use std::net::IpAddr;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

use super::{KillOnDrop, run_tool, wait_for, wait_until};
use crate::roster::Member;

const MONITOR: &str = "mon.a";
/// Ceph's tools wait for ever for a daemon that has died.
const TOOL_TIMEOUT: &str = "180s";

/// Its daemons end when it is dropped, or when the thread that started them ends.
pub struct Ceph {
    daemons: BTreeMap<&'static str, KillOnDrop>,
    address: IpAddr,
    netns: Option<String>,
    dir: TempDir,
}

impl Ceph {
    /// The names of its OSDs.
    pub const OSDS: [&str; 3] = ["osd.0", "osd.1", "osd.2"];
    /// The names of all its daemons.
    pub const DAEMONS: [&str; 4] = [MONITOR, "osd.0", "osd.1", "osd.2"];

    /// Starts it on a loopback address of its own.
    pub fn start() -> Result<Self> {
        Self::start_at([127, 79, fastrand::u8(..), fastrand::u8(1..255)].into(), None)
    }

    /// Starts it where partitions cannot tell it from one of a cluster's processes.
    pub fn start_beside(process: &Member) -> Result<Self> {
        match &process.netns {
            Some(netns) => Self::start_at(process.address.into(), Some(netns.clone())),
            None => Self::start(),
        }
    }

    fn start_at(address: IpAddr, netns: Option<String>) -> Result<Self> {
        let mut ceph = Self { daemons: BTreeMap::new(), address, netns, dir: super::scratch()? };
        let (id, dir) = (uuid(), ceph.dir.path().display().to_string());
        let (monitor, first_port) = (format!("[v2:{address}:3300]"), fastrand::u16(10_000..20_000));
        let config = format!(
            "[global]
             fsid = {id}
             mon_host = {monitor}
             run_dir = {dir}
             crash_dir = {dir}
             keyring = {dir}/keyring
             mon_data = {dir}/$name
             osd_data = {dir}/$name
             admin_socket =
             log_file =
             mon_cluster_log_file =
             ms_bind_msgr1 = false
             mon_data_avail_crit = 0
             mon_osd_reporter_subtree_level = osd
             osd_pool_default_size = 2
             osd_pool_default_pg_autoscale_mode = off
             osd_crush_chooseleaf_type = 0
             [mon]
             keyring = {dir}/$name/keyring
             [osd]
             public_addr = {address}
             cluster_addr = {address}
             ms_bind_port_min = {first_port}
             ms_bind_port_max = {}
             bluestore_block_size = 4G
             bluestore_debug_enforce_settings = ssd
             bdev_aio_max_queue_depth = 128
             osd_memory_target = 1G
             ",
            first_port + 200
        );
        // Ceph does not accept an indented section.
        fs::write(
            ceph.conf(),
            config.lines().flat_map(|line| [line.trim(), "\n"]).collect::<String>(),
        )?;
        ceph.make_keyring()?;
        ceph.run(&format!("monmaptool --create --addv a {monitor} --fsid {id} map"))?;
        ceph.run("ceph-mon --id a --mkfs --monmap map --keyring keyring")?;
        ceph.restart(MONITOR)?;
        let make_osd = |number: usize| {
            let id = uuid();
            fs::create_dir(ceph.dir.path().join(Self::OSDS[number]))?;
            ceph.run(&format!("ceph osd new {id} {number}"))?;
            ceph.run(&format!("ceph-osd --id {number} --mkfs --osd-uuid {id}"))
        };
        std::thread::scope(|scope| {
            let threads = [0, 1, 2].map(|number| scope.spawn(move || make_osd(number)));
            threads.into_iter().try_for_each(|it| it.join().expect("it does not panic").map(drop))
        })?;
        Self::OSDS.into_iter().try_for_each(|osd| ceph.restart(osd))?;
        ceph.run("ceph osd pool create rbd 16")?;
        ceph.wait_for_osds()?;
        ceph.run("rbd pool init rbd")?;
        Ok(ceph)
    }

    /// `tandem` has the capabilities that docs/ceph.md gives, `plain` has only those that Ceph recommends
    /// for RBD, and `no-blocklist` lacks the one to fence.
    fn make_keyring(&self) -> Result<()> {
        let everything = ["mon", "allow *", "osd", "allow *"];
        let osd = ["mon", "allow profile osd", "osd", "allow *"];
        let collector = r#"profile rbd, allow command "osd blocklist" with blocklistop=rm"#;
        let users = [
            ("mon.", everything),
            ("client.admin", everything),
            ("client.tandem", ["mon", collector, "osd", "profile rbd pool=rbd"]),
            ("client.plain", ["mon", "profile rbd", "osd", "profile rbd pool=rbd"]),
            ("client.no-blocklist", ["mon", "allow r", "osd", "profile rbd pool=rbd"]),
        ];
        self.run("ceph-authtool --create-keyring keyring")?;
        for (name, caps) in users.into_iter().chain(Self::OSDS.map(|name| (name, osd))) {
            let mut add = self.command(&format!("ceph-authtool keyring --gen-key -n {name}"));
            run_tool(add.arg("--cap").args(&caps[..2]).arg("--cap").args(&caps[2..]))?;
        }
        Ok(())
    }

    /// Its configuration file.
    pub fn conf(&self) -> PathBuf {
        self.dir.path().join("ceph.conf")
    }

    /// Limits the writes a second that each of Tandem's clients makes to its image.
    pub fn limit_writes(&self, iops: u64) -> Result<()> {
        let limit = format!("[client.tandem]\nrbd_qos_write_iops_limit = {iops}\n");
        Ok(fs::write(self.conf(), fs::read_to_string(self.conf())? + &limit)?)
    }

    /// The URI of an image in its pool.
    pub fn uri(&self, image: &str) -> String {
        format!("rbd://rbd/{image}?conf={}&id=tandem", self.conf().display())
    }

    /// Makes an image with Ceph's default features, and returns its URI.
    pub fn create_image(&self, image: &str, size_bytes: u64) -> Result<String> {
        self.run(&format!("rbd create {image} --size {size_bytes}B")).map(|_| self.uri(image))
    }

    /// Copies an image to a file, as a backup would.
    pub fn export(&self, image: &str) -> Result<tempfile::TempPath> {
        let path = tempfile::NamedTempFile::new_in(self.dir.path())?.into_temp_path();
        fs::remove_file(&path)?;
        self.run(&format!("rbd export --no-progress {image} {}", path.display())).map(|_| path)
    }

    /// How much of an image has space on the OSDs, counting one copy.
    pub fn allocated_bytes(&self, image: &str) -> Result<u64> {
        let info = self.json(&format!("rbd info {image}"))?;
        let prefix = info["block_name_prefix"].as_str().context("it has no objects")?;
        let mut bytes = 0;
        for object in self.run("rados -p rbd ls")?.lines().filter(|it| it.starts_with(prefix)) {
            for extent in self.run(&format!("rados -p rbd mapext {object}"))?.lines() {
                let len = extent.split_whitespace().last().context("an extent has no length")?;
                bytes += u64::from_str_radix(len, 16)?;
            }
        }
        Ok(bytes)
    }

    /// Each blocklisted address, and the year in which its entry expires.
    pub fn blocklist(&self) -> Result<BTreeMap<String, u32>> {
        let entry = |line: &str| {
            let (address, until) = line.split_once(' ')?;
            Some((address.to_owned(), until.get(..4)?.parse().ok()?))
        };
        Ok(self.run("ceph osd blocklist ls")?.lines().filter_map(entry).collect())
    }

    /// Runs one of Ceph's tools as its administrator, and returns what it printed.
    pub fn run(&self, line: &str) -> Result<String> {
        run_tool(&mut self.command(&format!("timeout {TOOL_TIMEOUT} {line}")))
    }

    /// Starts `rbd` on `image`. It gets the lock, and stands still until its report of progress is read.
    pub fn begin_stalled(&self, words: &[&str], image: &str) -> Result<(KillOnDrop, UnixStream)> {
        let (report, mut stderr) = UnixStream::pair()?;
        stderr.set_nonblocking(true)?;
        while stderr.write(&[0; 512]).is_ok() {}
        stderr.set_nonblocking(false)?;
        let mut command = self.command("rbd --rbd-concurrent-management-ops 1");
        let program = KillOnDrop(command.args(words).stderr(OwnedFd::from(stderr)).spawn()?);
        wait_until("its lock", || matches!(self.lock_holder(image), Ok(Some(_))))?;
        Ok((program, report))
    }

    fn json(&self, line: &str) -> Result<Value> {
        Ok(serde_json::from_str(&self.run(&format!("{line} --format json"))?)?)
    }

    fn command(&self, line: &str) -> Command {
        let (program, args) = line.split_once(' ').unwrap_or((line, ""));
        let mut command = Command::new(program);
        command.args(args.split_whitespace()).env("CEPH_CONF", self.conf()).current_dir(&self.dir);
        command
    }

    /// Waits until the monitor has every OSD up.
    pub fn wait_for_osds(&self) -> Result<()> {
        wait_for("Ceph's OSDs", || {
            let stat = self.json("ceph osd stat")?;
            ensure!(stat["num_up_osds"] == Self::OSDS.len(), "not all are up: {stat}");
            Ok(())
        })
    }

    /// Starts a daemon, after killing it if it runs. It does not wait for it.
    pub fn restart(&mut self, name: &'static str) -> Result<()> {
        self.kill(name);
        let (kind, id) = name.split_once('.').context("a daemon's name has a dot")?;
        let enter =
            self.netns.as_ref().map(|it| format!("ip netns exec {it} ")).unwrap_or_default();
        let mut command =
            self.command(&format!("{enter}setpriv --pdeathsig KILL ceph-{kind} --id {id} -f"));
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.dir.path().join(format!("{name}.log")))?;
        command.stdin(Stdio::null()).stderr(log.try_clone()?).stdout(log);
        self.daemons.insert(name, KillOnDrop(command.spawn()?));
        Ok(())
    }

    /// Sends a daemon SIGKILL, and waits until it has gone.
    pub fn kill(&mut self, name: &str) {
        self.daemons.remove(name);
    }

    /// Stalls a daemon with SIGSTOP, or lets it go on.
    pub fn set_paused(&self, name: &str, is_paused: bool) -> Result<()> {
        let Some(daemon) = self.daemons.get(name) else { return Ok(()) };
        Ok(kill_process(
            Pid::from_child(daemon),
            if is_paused { Signal::STOP } else { Signal::CONT },
        )?)
    }

    /// A process's connections to it, each as its own port and the daemon's. The first alone is not enough, since
    /// the kernel can give the same one to a connection between two OSDs.
    pub fn ports_of(&self, pid: u32) -> Result<BTreeSet<(u16, u16)>> {
        let sockets =
            run_tool(Command::new("ss").args(["-Htnp", "dst", &self.address.to_string()]))?;
        let port = |line: &str, column| {
            line.split_whitespace().nth(column)?.rsplit_once(':')?.1.parse().ok()
        };
        let owned = sockets.lines().filter(|line| line.contains(&format!("pid={pid},")));
        Ok(owned.filter_map(|line| port(line, 3).zip(port(line, 4))).collect())
    }

    /// Holds in the network whatever is sent to it over these connections. Only root can.
    pub fn hold(&self, ports: &BTreeSet<(u16, u16)>) -> Result<Hold> {
        let pairs = Vec::from_iter(ports.iter().map(|(from, to)| format!("{from} . {to}")));
        let (address, pairs) = (self.address, pairs.join(", "));
        let matches = format!("ip daddr {address} tcp sport . tcp dport {{ {pairs} }}");
        Hold::new(&format!("{matches} ip length > 4096 counter; {matches} drop"))
    }

    /// Lets about this many bytes of writes' data reach it, and holds the rest. Only root can.
    pub fn hold_data_after(&self, bytes: u64) -> Result<Hold> {
        let data = format!(
            "ip daddr {} tcp sport != 3300 tcp dport != 3300 ip length > 16384",
            self.address
        );
        Hold::new(&format!("{data} quota over {bytes} bytes counter drop"))
    }

    /// Makes its pools full or gives them room, and waits until the monitor says so.
    pub fn set_full(&self, is_full: bool) -> Result<()> {
        let ratio = if is_full { 0.0001 } else { 0.97 };
        for level in ["nearfull", "backfillfull", "full"] {
            self.run(&format!("ceph osd set-{level}-ratio {ratio}"))?;
        }
        wait_for("the pools' flags", || {
            let pools = self.run("ceph osd pool ls detail")?;
            ensure!(pools.contains(",full") == is_full, "{pools}");
            Ok(())
        })
    }

    /// The address of the client that has an image's exclusive lock.
    pub fn lock_holder(&self, image: &str) -> Result<Option<String>> {
        Ok(self.json(&format!("rbd lock ls {image}"))?[0]["address"].as_str().map(Into::into))
    }
}

/// Drops packets, which TCP sends again once this is dropped.
pub struct Hold {
    table: String,
}

impl Hold {
    fn new(rules: &str) -> Result<Self> {
        let hold = Self { table: format!("tandem-hold-{:x}", fastrand::u64(..)) };
        let chain = format!("chain input {{ type filter hook input priority 0; {rules}; }}");
        run_tool(Command::new("nft").arg(format!("table ip {} {{ {chain}; }}", hold.table)))?;
        Ok(hold)
    }

    /// Whether it has caught a packet that is large enough to be a write's data.
    pub fn has_data(&self) -> bool {
        let listed = run_tool(Command::new("nft").args(["list", "table", "ip", &self.table]));
        listed.is_ok_and(|rules| !rules.contains("packets 0 "))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        let _ = run_tool(Command::new("nft").args(["delete", "table", "ip", &self.table]));
    }
}

/// A random UUID, as Ceph's tools want one.
pub fn uuid() -> String {
    format!("00000000-0000-4000-8000-{:012x}", fastrand::u64(..1 << 48))
}
