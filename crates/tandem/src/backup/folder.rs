//! A folder of backups. Each run has a folder of its own there, which is named after its job:
//!
//! ```text
//! backup-20270110T020000-5c1e0b7a/db.qcow2     finished
//! backup-20270111T020000-e07d44b1.partial/     under way if it is locked, and otherwise dead
//! ```
//!
//! One rename finishes a run, so a guest's images appear together. An image is its job's checkpoint, so any
//! finished run can be the base of the next, and nothing else is kept.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use tandem_protocol::JobName;

const PREFIX: &str = "backup-";
const PARTIAL: &str = ".partial";
const IMAGE: &str = ".qcow2";

pub struct Folder(PathBuf);

/// A run that has not finished, and that this process has locked.
pub struct Run {
    pub job: JobName,
    path: PathBuf,
    _lock: File,
}

impl Folder {
    pub fn open(path: &Path) -> io::Result<Self> {
        fs::create_dir_all(path)?;
        path.canonicalize().map(Self)
    }

    /// The jobs whose folders' names end in `suffix`, the oldest first.
    fn jobs(&self, suffix: &str) -> io::Result<Vec<JobName>> {
        let names = names_in(&self.0, suffix)?;
        let jobs = names.iter().filter(|it| it.starts_with(PREFIX) && !it.contains('.'));
        Ok(jobs.filter_map(|it| JobName::new(it)).collect())
    }

    /// Where a finished run has a disk's image, from any run's folder.
    pub fn relative_image(job: JobName, disk: &str) -> PathBuf {
        format!("../{}/{disk}{IMAGE}", String::from(job)).into()
    }

    pub fn image(&self, job: JobName, disk: &str) -> PathBuf {
        self.0.join(String::from(job)).join(format!("{disk}{IMAGE}"))
    }

    /// The last finished run that has any of these disks.
    pub fn last_run_with(&self, disks: &BTreeSet<String>) -> io::Result<Option<JobName>> {
        let has_any = |job: &JobName| disks.iter().any(|disk| self.image(*job, disk).exists());
        Ok(self.jobs("")?.into_iter().rfind(has_any))
    }

    /// Begins a run, with an empty file for each disk that may get a checkpoint. Also returns the dead runs.
    pub fn begin(&self, disks: &BTreeSet<String>) -> io::Result<(Run, Vec<Run>)> {
        // No other run may find the new folder before that is locked.
        let turn = File::open(&self.0)?;
        turn.lock()?;
        let dead = self.jobs(PARTIAL)?.into_iter().filter_map(|job| self.lock(job).transpose());
        let dead = dead.collect::<io::Result<_>>()?;

        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let (time, random) = (
            time.replace(['-', ':', 'Z'], ""),
            getrandom::u32().expect("the kernel has randomness"),
        );
        let job =
            JobName::new(&format!("{PREFIX}{time}-{random:08x}")).expect("it has 31 characters");
        fs::create_dir(self.partial(job))?;
        let run = self.lock(job)?.ok_or(io::ErrorKind::WouldBlock)?;
        disks.iter().try_for_each(|disk| File::create(run.image(disk)).map(drop))?;
        File::open(&run.path)?.sync_all()?;
        turn.sync_all().map(|()| (run, dead))
    }

    fn partial(&self, job: JobName) -> PathBuf {
        self.0.join(String::from(job) + PARTIAL)
    }

    /// Returns `None` if the run is alive, or has ended.
    fn lock(&self, job: JobName) -> io::Result<Option<Run>> {
        let path = self.partial(job);
        let lock = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            lock => lock?,
        };
        match lock.try_lock() {
            Ok(()) => Ok(path.exists().then_some(Run { job, path, _lock: lock })),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }

    /// The images must be durable already.
    pub fn finish(&self, run: &Run) -> io::Result<()> {
        fs::rename(&run.path, self.0.join(String::from(run.job)))?;
        File::open(&self.0)?.sync_all()
    }
}

impl Run {
    pub fn image(&self, disk: &str) -> PathBuf {
        self.path.join(format!("{disk}{IMAGE}"))
    }

    pub fn disks(&self) -> io::Result<BTreeSet<String>> {
        names_in(&self.path, IMAGE)
    }

    /// Its checkpoints must have been released, since nothing else remembers them.
    pub fn discard(&self) -> io::Result<()> {
        fs::remove_dir_all(&self.path)
    }
}

/// The names in a folder that end in `suffix`, without that.
fn names_in(folder: &Path, suffix: &str) -> io::Result<BTreeSet<String>> {
    let names =
        fs::read_dir(folder)?.map(|it| Ok(it?.file_name())).collect::<io::Result<Vec<_>>>()?;
    Ok(names.iter().filter_map(|it| Some(it.to_str()?.strip_suffix(suffix)?.to_owned())).collect())
}
