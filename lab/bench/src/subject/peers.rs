//! Starts what Tandem is compared with, in the same shape: a server for each host.
//!
//! QEMU and nbdkit write in place, with no injected wait, no checksums and no TLS. All of that
//! favours them. Ceph is in [`super::ceph`], and the floor in [`super::floor`].

use std::fs::File;
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};
use tandem_cluster::harness::{KillOnDrop, LoopDevice, TIMEOUT, wait_guarded};
use tandem_guest::Client;
use tempfile::TempDir;

use super::usage::Server;
use crate::args::FrontEnd;
use crate::load::Seat;
use crate::plan::{Plan, host_name, is_in_memory};

/// Writing in place costs the same at any size, and these files are fully allocated.
pub const IMAGE_BYTES: u64 = 32 << 20;
/// Where a server that has one socket for all its disks listens.
const SOCKET: &str = "socket";

/// Running servers and their files. Dropping it ends and removes them.
pub struct Peers {
    children: Vec<(KillOnDrop, String)>,
    /// They are let go of once the servers have ended.
    pub(super) devices: Vec<LoopDevice>,
    dir: TempDir,
    front_end: FrontEnd,
}

impl Peers {
    pub fn new(plan: &Plan) -> Result<Self> {
        let dir =
            tempfile::Builder::new().prefix("tandem-peer-").tempdir_in(plan.args.flash_dir())?;
        Ok(Self {
            children: Vec::new(),
            devices: Vec::new(),
            dir,
            front_end: plan.args.front_end(),
        })
    }

    pub fn servers(&self) -> Vec<Server> {
        self.children
            .iter()
            .map(|(child, name)| Server { name: name.clone(), pid: child.id() })
            .collect()
    }

    pub fn start_nbdkit(&mut self, plan: &Plan, seats: &[Seat]) -> Result<()> {
        ensure!(self.front_end == FrontEnd::Nbd, "nbdkit has no vhost-user: pass --front-end nbd");
        for disks in seats.chunks(plan.disks) {
            let dir = self.host_dir(disks[0].host)?;
            disks.iter().try_for_each(|seat| write_zeros(&dir.join(&seat.name), IMAGE_BYTES))?;
            let args = ["--foreground", "--unix", SOCKET, "file", "dir=."];
            self.spawn(&host_name(disks[0].host), Command::new("nbdkit").args(args))?;
        }
        Ok(())
    }

    pub fn start_qemu(&mut self, plan: &Plan, seats: &[Seat]) -> Result<()> {
        // On a real disk, an acknowledgement must mean what Tandem's does.
        let (cache, sync) = if is_in_memory(self.dir.path()) {
            ("", "off")
        } else {
            (",cache.direct=on,aio=native", "on")
        };
        for disks in seats.chunks(plan.disks) {
            let (host, dir) = (disks[0].host, self.host_dir(disks[0].host)?);
            let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
            let inet =
                |key| format!("{key}.type=inet,{key}.host=127.0.0.1,{key}.port={}", address.port());
            let mut mirror = format!("--nbd-server {},max-connections=0", inet("addr"));
            let mut owner = format!("--nbd-server addr.type=unix,addr.path={}", SOCKET);
            for Seat { name, .. } in disks {
                write_zeros(&dir.join(name), IMAGE_BYTES)?;
                write_zeros(&dir.join(format!("{name}.copy")), IMAGE_BYTES)?;
                // Each VM has a QEMU of its own, so no two disks share a thread.
                let thread = format!(" --object iothread,id={name}.thread");
                mirror += &thread;
                owner += &thread;
                let terms = format!(
                    "id={name},node-name={name},iothread={name}.thread,writable=on,writethrough={sync}"
                );
                let export = match self.front_end {
                    FrontEnd::Nbd => "nbd".to_owned(),
                    FrontEnd::Vhost => {
                        format!("vhost-user-blk,addr.type=unix,addr.path={name}.sock")
                    }
                };
                mirror += &format!(
                    " --blockdev file,node-name={name},filename={name}.copy{cache} \
                     --export nbd,{terms}"
                );
                owner += &format!(
                    " --blockdev file,node-name={name}.a,filename={name}{cache} \
                     --blockdev nbd,node-name={name}.b,export={name},{} \
                     --blockdev quorum,node-name={name},children.0={name}.a,children.1={name}.b,\
                     vote-threshold=2,read-pattern=fifo \
                     --export {export},{terms}",
                    inet("server")
                );
            }
            self.spawn(
                &host_name(host),
                Command::new("qemu-storage-daemon").args(mirror.split(' ')),
            )?;
            self.wait_for("QEMU's mirror", || Ok(TcpStream::connect(address)?))?;
            self.spawn(
                &host_name(host),
                Command::new("qemu-storage-daemon").args(owner.split(' ')),
            )?;
        }
        Ok(())
    }

    /// Waits until the disk is served.
    pub fn connect(&mut self, seat: &Seat) -> Result<Client> {
        let (dir, name, front_end) = (self.host_dir(seat.host)?, &seat.name, self.front_end);
        let (shared, own) = (dir.join(SOCKET), dir.join(format!("{name}.sock")));
        self.wait_for(name, || {
            // Some servers have a socket for each disk, and some have one for all.
            let socket = if own.exists() { &own } else { &shared }.display();
            let uri = match front_end {
                FrontEnd::Nbd => format!("nbd+unix:///{name}?socket={socket}"),
                FrontEnd::Vhost => format!("vhost-user:{socket}"),
            };
            Ok(Client::connect(&uri, TIMEOUT)?)
        })
    }

    /// Gives up at once if a server has exited.
    pub(super) fn wait_for<T>(
        &mut self,
        what: &str,
        attempt: impl FnMut() -> Result<T>,
    ) -> Result<T> {
        wait_guarded(what, || self.check_alive(), attempt)
    }

    fn check_alive(&mut self) -> Result<()> {
        for (child, name) in &mut self.children {
            if let Some(status) = child.try_wait()? {
                let log = std::fs::read_to_string(self.dir.path().join(&name).join("log"))?;
                bail!("{name}'s server ended with {status}: {log}");
            }
        }
        crate::interrupt::check()
    }

    fn host_dir(&self, host: usize) -> Result<PathBuf> {
        self.dir_of(&host_name(host))
    }

    pub(super) fn dir_of(&self, server: &str) -> Result<PathBuf> {
        let dir = std::path::absolute(self.dir.path().join(server))?;
        std::fs::create_dir_all(&dir)?;
        Ok(dir)
    }

    /// Processes of one `server` share a directory and a log, and their costs are added up.
    pub(super) fn spawn(&mut self, server: &str, command: &mut Command) -> Result<()> {
        let dir = self.dir_of(server)?;
        let log = File::options().create(true).append(true).open(dir.join("log"))?;
        let child =
            command.current_dir(dir).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log).spawn();
        let child =
            child.with_context(|| format!("can't run {:?}: install it", command.get_program()))?;
        self.children.push((KillOnDrop(child), server.to_owned()));
        Ok(())
    }
}

/// Really writes them, so that no measured write has to allocate.
pub(super) fn write_zeros(path: &Path, bytes: u64) -> Result<()> {
    let mut file = std::io::BufWriter::with_capacity(1 << 20, File::create(path)?);
    std::io::copy(&mut std::io::repeat(0).take(bytes), &mut file)?;
    Ok(file.into_inner()?.sync_all()?)
}
