//! Reaching files as a guest's QEMU does, which is seldom as root.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use rustix::fs::{Access, access};
use rustix::process::{Gid, Uid};
use rustix::thread::{set_thread_gid, set_thread_groups, set_thread_uid};
use tandem_frontend::Qemu;

/// The user and the groups that a QEMU runs with.
pub struct Credentials {
    pub user: Uid,
    group: Gid,
    groups: Vec<Gid>,
}

impl Credentials {
    /// Those of a running guest. It fails unless the daemon could tell which process that is.
    pub fn of(guest: &str) -> Result<Self> {
        let found = Qemu::all_named(guest);
        let [qemu] = found[..] else {
            bail!("{} QEMUs have the name {guest}: check `virsh list`", found.len())
        };
        let status = fs::read_to_string(format!("/proc/{}/status", qemu.process.pid))?;
        let numbers = |name| {
            let line = status.lines().find_map(|it| it.strip_prefix(name)).unwrap_or_default();
            line.split_whitespace().filter_map(|it| it.parse::<u32>().ok())
        };
        // The last of a line is the one that files go by.
        let last = |name| numbers(name).next_back().with_context(|| format!("QEMU has no {name}"));
        Ok(Self {
            user: Uid::from_raw(last("Uid:")?),
            group: Gid::from_raw(last("Gid:")?),
            groups: numbers("Groups:").map(Gid::from_raw).collect(),
        })
    }

    /// Whether it lacks the group of `socket_dir` only because its user has joined that since it started. It fails
    /// if the guest's next QEMU could not reach the sockets either.
    pub fn is_older_than_its_group(&self, socket_dir: &Path) -> Result<bool> {
        let group = fs::metadata(socket_dir)?.gid();
        if self.user.is_root()
            || self.groups.iter().chain([&self.group]).any(|it| it.as_raw() == group)
        {
            return Ok(false);
        }
        let user = self.user.as_raw().to_string();
        let listed =
            Command::new("id").args(["--groups", &user]).output().context("cannot run `id`")?;
        let is_member =
            String::from_utf8(listed.stdout)?.split_whitespace().any(|it| it.parse() == Ok(group));
        ensure!(
            is_member || self.act(|| Ok(access(socket_dir, Access::EXEC_OK)?)).is_ok(),
            "the guest's QEMU runs as user {user}, who cannot enter {}: add that user to the folder's group, \
             as in `usermod --append --groups tandem libvirt-qemu`",
            socket_dir.display()
        );
        Ok(is_member)
    }

    /// Does `work` on a thread that has these in place of root's. A program that it starts has them too.
    pub fn act<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        let act = || {
            set_thread_groups(&self.groups)?;
            set_thread_gid(self.group)?;
            set_thread_uid(self.user)?;
            work()
        };
        std::thread::scope(|scope| scope.spawn(act).join().expect("it does not panic"))
    }
}

/// Does `work` as root or, if that is refused, as the guest's QEMU. libvirt does so too, since NFS squashes root.
pub fn as_root_or_qemu<T: Send>(guest: &str, work: impl Fn() -> io::Result<T> + Sync) -> Result<T> {
    match work() {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
            Ok(Credentials::of(guest).context(error)?.act(&work)?)
        }
        outcome => Ok(outcome?),
    }
}
