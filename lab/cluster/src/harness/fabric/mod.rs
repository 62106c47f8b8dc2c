//! Fibre Channel for tests: Linux's own stack and target, over FCoE, in one QEMU guest.
//!
//! Each host has two ports there, and sees only its own paths. Its carriers run in the guest too. Its clients run
//! outside, and reach them through a socket of [`Fabric::socket`].

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::thread;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tempfile::TempDir;

use super::{KillOnDrop, TIMEOUT, run_tool, wait_for};

/// How hosts reach the target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// If a link fails in the middle of a write, this target waits for the rest for ever, and takes no more resets or logins.
    Fcoe,
    /// The kernel's initiator, whose paths a carrier refuses.
    Iscsi,
}

/// A guest with one LUN. Dropping it stops that.
pub struct Fabric {
    _qemu: KillOnDrop,
    dir: TempDir,
    shell: Mutex<(ChildStdin, Receiver<String>)>,
    carriers: Vec<SocketAddr>,
}

impl Fabric {
    /// The LUN.
    pub const URI: &str = "scsi://naa.6001405abcd000100000000000000000";
    /// The target's iSCSI name.
    pub const TARGET: &str = "iqn.2026-01.invalid.tandem:target";

    /// Boots it. Hosts are numbered from 1. `programs` are names for the guest's path, each with its file, and must
    /// include `tandem-scsi-carrier`.
    pub fn start(
        transport: Transport,
        hosts: usize,
        lun_bytes: u64,
        programs: &[(&str, &str)],
    ) -> Result<Self> {
        let fabric = Self::boot(hosts, lun_bytes, programs)?;
        let file = if transport == Transport::Fcoe { "fcoe.sh" } else { "iscsi.sh" };
        fabric.run(&format!(". /programs/functions.sh && . /programs/{file} && start"))?;
        Ok(fabric)
    }

    /// Boots only its target, for `iscsi://`. Also returns two portals, which are in these portal groups.
    pub fn with_portals(groups: [u8; 2], lun_bytes: u64) -> Result<(Self, [SocketAddr; 2])> {
        let (fabric, [first, second]) = (Self::boot(2, lun_bytes, &[])?, groups);
        fabric.run(". /programs/functions.sh && . /programs/iscsi.sh && serve_lun")?;
        fabric.run(&format!("open_portal {first} 7001 && open_portal {second} 7002"))?;
        let portals = [1, 2].map(|host| fabric.carriers(host));
        Ok((fabric, portals))
    }

    /// The guest's folder with the settings of a portal group.
    pub fn portal_group(group: u8) -> String {
        format!("/sys/kernel/config/target/iscsi/{}/tpgt_{group}", Self::TARGET)
    }

    /// Gives each of these initiators an access list in a portal group, which then admits no other.
    pub fn admit_only(&self, group: u8, initiators: &[&str]) -> Result<()> {
        let group = Self::portal_group(group);
        for list in initiators.iter().map(|name| format!("{group}/acls/{name}")) {
            self.run(&format!(
                "mkdir -p {list}/lun_0 && ln -s {group}/lun/lun_0 {list}/lun_0/disk"
            ))?;
        }
        self.run(&format!("echo 0 >{group}/attrib/generate_node_acls")).map(drop)
    }

    /// Changes the command window of every access list of a portal group. LIO then closes their sessions by itself.
    pub fn change_windows(&self, group: u8, commands: u32) -> Result<()> {
        let lists = Self::portal_group(group) + "/acls/*";
        self.run(&format!("for list in {lists}; do (echo {commands} >$list/cmdsn_depth &); done"))?;
        self.wait_for(&format!("grep -qx {commands} {lists}/cmdsn_depth")).map(drop)
    }

    /// Deletes an initiator's access list, which also has LIO close its sessions. The group then generates one as needed.
    pub fn replace_access_list(&self, group: u8, initiator: &str) -> Result<()> {
        let group = Self::portal_group(group);
        let list = format!("{group}/acls/{initiator}");
        self.run(&format!("echo 1 >{group}/attrib/generate_node_acls"))?;
        self.run(&format!("rm {list}/lun_0/disk && rmdir {list}/lun_0 && (rmdir {list} &)"))
            .map(drop)
    }

    fn boot(hosts: usize, lun_bytes: u64, programs: &[(&str, &str)]) -> Result<Self> {
        let dir = super::scratch()?;
        File::create(dir.path().join("lun.raw"))?.set_len(lun_bytes)?;
        let folder = dir.path().join("programs");
        fs::create_dir(&folder)?;
        for (name, file) in programs {
            run_tool(Command::new("strip").arg("-o").arg(folder.join(name)).arg(file))?;
        }
        if let Some(logs) = super::test_logs::new_folder()? {
            std::os::unix::fs::symlink(logs.join("fabric.log"), dir.path().join("console"))?;
        }
        // Addresses of its own, so that nothing takes their ports before it listens.
        let address = |_| {
            let address = [127, 81, fastrand::u8(..), fastrand::u8(1..255)];
            TcpListener::bind(SocketAddr::from((address, 0)))?.local_addr()
        };
        let carriers = (0..hosts).map(address).collect::<io::Result<Vec<_>>>()?;
        let forwards =
            carriers.iter().zip(7001..).map(|(from, to)| format!(",hostfwd=tcp:{from}-:{to}"));

        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]);
        command.arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("src/harness/fabric/boot"));
        command.args([hosts.to_string(), forwards.collect()]).current_dir(dir.path());
        let mut qemu = KillOnDrop(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
        let (input, output) = qemu.stdin.take().zip(qemu.stdout.take()).context("it has pipes")?;
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            BufReader::new(output).lines().map_while(Result::ok).try_for_each(|it| sender.send(it))
        });
        // The first boot downloads the guest.
        ensure!(lines.recv().is_ok_and(|it| it == "READY"), "the guest did not boot");
        Ok(Self { _qemu: qemu, dir, shell: (input, lines).into(), carriers })
    }

    /// Runs a script in the guest's shell, which has `functions.sh`. Returns what it printed, or fails with that.
    pub fn run(&self, script: &str) -> Result<String> {
        let (input, lines) = &mut *self.shell.lock();
        writeln!(input, "{{ {script}\n}} </dev/null; printf '\\nSTATUS %s\\n' $?")?;
        let mut output = String::new();
        loop {
            let line = lines
                .recv_timeout(TIMEOUT)
                .with_context(|| format!("`{script}` hangs after: {output}"))?;
            match line.strip_prefix("STATUS ") {
                Some("0") => return Ok(output.trim().to_owned()),
                Some(status) => bail!("`{script}` failed with status {status}: {}", output.trim()),
                None => output += &(line + "\n"),
            }
        }
    }

    /// Repeats a script until it succeeds.
    pub fn wait_for(&self, script: &str) -> Result<String> {
        wait_for("the guest", || self.run(script))
    }

    /// Where the guest starts a carrier for each of a host's connections.
    pub fn carriers(&self, host: usize) -> SocketAddr {
        self.carriers[host - 1]
    }

    /// Waits until LIO is closing an iSCSI connection that has a command in the drive.
    pub fn wait_for_a_closing_connection(&self) -> Result<()> {
        self.wait_for("grep -qs __transport_wait_for_tasks /proc/[0-9]*/stack").map(drop)
    }

    /// A new socket that stands for a host's `/run/tandem-scsi.sock`.
    pub fn socket(&self, host: usize) -> Result<PathBuf> {
        self.socket_to(self.carriers(host))
    }

    /// The same, for [`Self::carriers`] behind a relay.
    pub fn socket_to(&self, address: SocketAddr) -> Result<PathBuf> {
        let path = self.dir.path().join(format!("{:08x}.sock", fastrand::u32(..)));
        let listener = UnixListener::bind(&path)?;
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                thread::spawn(move || relay(&client, address));
            }
        });
        Ok(path)
    }

    /// The file behind the LUN.
    pub fn lun_path(&self) -> PathBuf {
        self.dir.path().join("lun.raw")
    }

    /// A loop device over the start of that file, for a QEMU outside. It lasts while the file stays open. No
    /// reservation stops its writes.
    pub fn loop_device(&self, bytes: u64) -> Result<(PathBuf, File)> {
        super::loop_device::attach(&self.lun_path(), &["--sizelimit", &bytes.to_string()])
    }

    /// Has the target's drive hold up the writes of one sector that start with the byte 1, and no others.
    pub fn hold_writes(&self) -> Result<()> {
        let _ = fs::remove_file(self.dir.path().join("holding"));
        Ok(fs::write(self.dir.path().join("hold"), "")?)
    }

    /// As [`Self::hold_writes`], and holds up the next write of a counter's sector too.
    pub fn hold_a_counter(&self) -> Result<()> {
        self.hold_writes()?;
        Ok(fs::write(self.dir.path().join("hold-counter"), "")?)
    }

    /// Whether it has held one up.
    pub fn has_held_a_write(&self) -> bool {
        self.dir.path().join("holding").exists()
    }

    /// Lets those writes land.
    pub fn release_writes(&self) -> Result<()> {
        Ok(fs::remove_file(self.dir.path().join("hold"))?)
    }

    /// Waits until every carrier has ended, and makes the LUN as new.
    pub fn wipe(&self) -> Result<()> {
        self.wait_for("[ -z \"$(for host in $(seq $hosts); do carriers $host; done)\" ]")?;
        self.run("clear_reservations")?;
        let file = File::options().write(true).open(self.lun_path())?;
        let len = file.metadata()?.len();
        Ok(file.set_len(0).and_then(|()| file.set_len(len))?)
    }
}

fn relay(client: &UnixStream, address: SocketAddr) -> io::Result<()> {
    let server = TcpStream::connect(address)?;
    server.set_nodelay(true)?;
    thread::scope(|threads| {
        threads.spawn(|| {
            let _ = io::copy(&mut BufReader::new(&server), &mut &*client);
            // The carrier must be able to finish, although nobody reads its answers.
            let _ = io::copy(&mut &server, &mut io::sink());
            client.shutdown(Shutdown::Both)
        });
        let _ = io::copy(&mut BufReader::new(client), &mut &server);
        server.shutdown(Shutdown::Write)
    })
}
