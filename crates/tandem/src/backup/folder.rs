//! A folder of backups. Each run has a folder of its own there, which is named after its job:
//!
//! ```text
//! backup-20270110T020000-5c1e0b7a/db.qcow2     finished
//! backup-20270111T020000-e07d44b1.partial/     under way if the folder is locked, and otherwise dead
//! .lock
//! ```
//!
//! One rename finishes a run, so a guest's images appear together. Runs take turns, their names sort in their
//! order, and an image rests only on the run just before its own. So nothing from a full run on needs an earlier one.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Metadata, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rustix::process::{getegid, getgroups};
use rustix::thread::{CapabilitySet, capabilities};
use tandem_admin::Config;
use tandem_protocol::JobName;

const PREFIX: &str = "backup-";
const PARTIAL: &str = ".partial";
const IMAGE: &str = ".qcow2";
/// An unfinished run has an empty file for each disk that may have its checkpoint. The image will not do for
/// that, because `qemu-img` deletes a file that it has failed to format.
const CHECKPOINT: &str = ".checkpoint";
const LOCK: &str = ".lock";
/// The group's bits in a mode.
const GROUP: u32 = 0o070;

pub struct Folder {
    path: PathBuf,
    /// Release 0.6.0 locks only this, which other machines do not see.
    directory: File,
    /// NFS passes the lock of a regular file on to its server, if the file is open for writing.
    lock: File,
    socket_dirs: BTreeSet<PathBuf>,
}

/// A run that has not finished.
pub struct Run {
    pub job: JobName,
    path: PathBuf,
}

impl Folder {
    pub fn open(path: &Path, config: &Config) -> io::Result<Self> {
        let socket_dirs = config.hosts.values().map(|it| it.socket_dir.clone()).collect();
        let absolute = std::path::absolute(path)?;
        let new = Vec::from_iter(absolute.ancestors().take_while(|it| !it.exists()));
        absolute.parent().map_or(Ok(()), fs::create_dir_all)?;
        // It may inherit a setgid bit, which can keep its mode from being changed.
        DirBuilder::new().recursive(true).mode(0o771).create(path)?;
        new.iter().filter_map(|it| it.parent()).try_for_each(|it| File::open(it)?.sync_all())?;
        let directory = File::open(path)?;
        // Whoever can open the folder can lock it. The rights of one that was made for others to write to stay.
        withhold(&directory, |it| {
            let is_shared_with = |writers| new.is_empty() && it.mode() & writers != 0;
            let is_guests = has_guests_group(it, &socket_dirs) && !is_shared_with(0o020);
            (if is_guests { GROUP } else { 0 }) | if is_shared_with(0o002) { 0 } else { 0o006 }
        })?;
        let lock = File::options()
            .append(true)
            .create(true)
            .mode(0o600)
            .custom_flags(libc::O_NOFOLLOW)
            .open(path.join(LOCK))?;
        // Users of one group may take turns, whatever the umask is. Only the file's owner can do this.
        let mode = if has_guests_group(&lock.metadata()?, &socket_dirs) { 0o600 } else { 0o660 };
        let _ = lock.set_permissions(Permissions::from_mode(mode));
        let folder = Self { path: path.canonicalize()?, directory, lock, socket_dirs };
        // Release 0.6.0 has left its runs open. Another user's run may be out of reach, and a live one may go.
        for name in names_in(path, "")?.iter().filter(|it| it.starts_with(PREFIX)) {
            let _ = folder.keep_from_guests(&path.join(name));
        }
        Ok(folder)
    }

    fn keep_from_guests(&self, run: &Path) -> io::Result<()> {
        let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
        let run = File::options().read(true).custom_flags(flags).open(run)?;
        withhold(&run, |it| if has_guests_group(it, &self.socket_dirs) { GROUP } else { 0 })
    }

    /// Returns whether this process now has the folder to itself, which the other methods need.
    pub fn try_lock(&self) -> io::Result<bool> {
        match self.directory.try_lock().and_then(|()| self.lock.try_lock()) {
            Ok(()) => Ok(true),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The jobs whose folders' names end in `suffix`, the oldest first.
    fn jobs(&self, suffix: &str) -> io::Result<Vec<JobName>> {
        let names = names_in(&self.path, suffix)?;
        let jobs = names.iter().filter(|it| it.starts_with(PREFIX) && !it.contains('.'));
        Ok(jobs.filter_map(|it| JobName::new(it)).collect())
    }

    /// Where a finished run has a disk's image, from any run's folder.
    pub fn relative_image(job: JobName, disk: &str) -> PathBuf {
        format!("../{}/{disk}{IMAGE}", String::from(job)).into()
    }

    pub fn image(&self, job: JobName, disk: &str) -> PathBuf {
        self.path.join(String::from(job)).join(format!("{disk}{IMAGE}"))
    }

    /// The last finished run.
    pub fn last_run(&self) -> io::Result<Option<JobName>> {
        Ok(self.jobs("")?.pop())
    }

    /// The disks of the last finished run. It fails if none of `disks` is among them.
    pub fn last_disks(&self, disks: &BTreeSet<String>) -> io::Result<BTreeSet<String>> {
        let Some(last) = self.last_run()?.map(String::from) else { return Ok(BTreeSet::new()) };
        let others = names_in(&self.path.join(&last), IMAGE)?;
        // Whoever deletes this guest's old runs would take the other's backups with them.
        if !others.is_empty() && others.is_disjoint(disks) {
            let others = Vec::from_iter(others).join(", ");
            return Err(io::Error::other(format!(
                "its last run, {last}, is of other disks ({others}): give each guest a folder of its own"
            )));
        }
        Ok(others)
    }

    pub fn dead_runs(&self) -> io::Result<Vec<Run>> {
        Ok(self.jobs(PARTIAL)?.into_iter().map(|job| self.partial(job)).collect())
    }

    /// Begins a run, which may make checkpoints of these disks.
    pub fn begin(&self, disks: &BTreeSet<String>) -> io::Result<Run> {
        let run = self.partial(job_after(self.last_run()?, SystemTime::now()));
        // An image is all of a guest's data. `qemu-img` keeps the mode of a file that exists.
        DirBuilder::new().mode(0o750).create(&run.path)?;
        self.keep_from_guests(&run.path)?;
        let create = |path| File::options().write(true).create_new(true).mode(0o640).open(path);
        let mut files = disks.iter().flat_map(|disk| [run.checkpoint_note(disk), run.image(disk)]);
        files.try_for_each(|path| create(path).map(drop))?;
        File::open(&run.path)?.sync_all()?;
        self.directory.sync_all().map(|()| run)
    }

    fn partial(&self, job: JobName) -> Run {
        Run { job, path: self.path.join(String::from(job) + PARTIAL) }
    }

    /// The images must be durable already, and the checkpoints released.
    pub fn finish(&self, run: &Run) -> io::Result<()> {
        run.disks()?.iter().try_for_each(|disk| fs::remove_file(run.checkpoint_note(disk)))?;
        File::open(&run.path)?.sync_all()?;
        fs::rename(&run.path, self.path.join(String::from(run.job)))?;
        self.directory.sync_all()
    }
}

impl Run {
    pub fn image(&self, disk: &str) -> PathBuf {
        self.path.join(format!("{disk}{IMAGE}"))
    }

    fn checkpoint_note(&self, disk: &str) -> PathBuf {
        self.path.join(format!("{disk}{CHECKPOINT}"))
    }

    /// A run of release 0.6.0 has only images.
    pub fn disks(&self) -> io::Result<BTreeSet<String>> {
        Ok(&names_in(&self.path, CHECKPOINT)? | &names_in(&self.path, IMAGE)?)
    }

    /// Its checkpoints must have been released, since nothing else remembers them.
    pub fn discard(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.path)
    }
}

/// Whether a file's group is that of a `socket_dir`. Every guest's QEMU is in that group.
fn has_guests_group(file: &Metadata, socket_dirs: &BTreeSet<PathBuf>) -> bool {
    socket_dirs.iter().any(|dir| dir.metadata().is_ok_and(|it| it.gid() == file.gid()))
}

/// Clears some bits of a file's mode, if this user may and the file system has modes.
fn withhold(file: &File, bits: impl FnOnce(&Metadata) -> u32) -> io::Result<()> {
    let found = file.metadata()?;
    let mode = found.mode() & !bits(&found);
    // A group that keeps its rights needs the setgid bit to read new runs.
    let needs_setgid = mode & libc::S_ISGID != 0 && mode & GROUP != 0;
    if mode != found.mode() && (!needs_setgid || keeps_setgid(found.gid())?) {
        let _ = file.set_permissions(Permissions::from_mode(mode));
    }
    Ok(())
}

/// Whether Linux leaves the setgid bit when this process changes the mode of a file of `group`.
fn keeps_setgid(group: u32) -> io::Result<bool> {
    let is_member = getgroups()?.iter().chain([&getegid()]).any(|it| it.as_raw() == group);
    Ok(is_member || capabilities(None)?.effective.contains(CapabilitySet::FSETID))
}

/// Whether `tandem backup` has made up this name, for any folder.
pub fn is_runs_name(job: JobName) -> bool {
    let name = String::from(job);
    name.starts_with(PREFIX) && name.len() == 31 && time_of(job).is_some()
}

/// A new name, which sorts after `last` even within one second, or if the clock is behind another host's.
fn job_after(last: Option<JobName>, now: SystemTime) -> JobName {
    let time = last.and_then(time_of).map_or(now, |it| now.max(it + Duration::from_secs(1)));
    let time = humantime::format_rfc3339_seconds(time).to_string().replace(['-', ':', 'Z'], "");
    let random = getrandom::u32().expect("the kernel has randomness");
    JobName::new(&format!("{PREFIX}{time}-{random:08x}")).expect("it has 31 characters")
}

fn time_of(job: JobName) -> Option<SystemTime> {
    let mut time = String::from(job).get(PREFIX.len()..)?.get(..15)?.to_owned();
    for (at, sign) in [(15, 'Z'), (13, ':'), (11, ':'), (6, '-'), (4, '-')] {
        time.insert(at, sign);
    }
    humantime::parse_rfc3339(&time).ok()
}

/// The names in a folder that end in `suffix`, without that.
fn names_in(folder: &Path, suffix: &str) -> io::Result<BTreeSet<String>> {
    let names =
        fs::read_dir(folder)?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|it| Some(it.to_str()?.strip_suffix(suffix)?.to_owned())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_runs_name_sorts_after_the_last_whatever_the_clock_says() {
        let last = JobName::new("backup-20270110T235959-ffffffff");
        for (now, time) in [
            ("2027-01-10T23:59:59.5Z", "20270111T000000"),
            ("2027-01-10T20:00:00Z", "20270111T000000"),
            ("2027-01-12T02:00:00Z", "20270112T020000"),
        ] {
            let job = String::from(job_after(last, humantime::parse_rfc3339(now).unwrap()));
            assert!(job.starts_with(&format!("backup-{time}-")), "{job}");
        }
    }
}
