//! Flash that fails, hangs or loses power under a running daemon: a FUSE file system that consists
//! of one file, and has a volatile cache.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    Session, SessionACL, SetAttr, WriteFlags,
};
use parking_lot::{Mutex, RwLock};
use rustix::mount::{MountFlags, UnmountFlags, mount, mount_bind, unmount};

use super::loop_device;
use super::volatile_cache::VolatileCache;

const THREADS: usize = 2;
/// Long enough for writes to overlap, and so to share syncs.
const SYNC_TIME: Duration = Duration::from_micros(500);
const SYNCS_PER_FAILURE: u32 = 50;
/// As many as one shard ever has in flight.
const QUEUE_DEPTH: u16 = 1024;

/// How a [`FaultyFile`] treats reads, writes and syncs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileMode {
    /// They go to the real file.
    Working,
    /// All of them fail with `EIO`.
    Failing,
    /// They get no answer until the mode changes, and are then treated by the new mode.
    Hung,
    /// The same, but only for syncs.
    SyncsHung,
    /// The same, but only for writes.
    WritesHung,
    /// The same, but only for reads that include this byte.
    SectorHung(u64),
    /// Reads that include this byte fail with `EIO`.
    BadSector(u64),
    /// Now and then a sync fails with `EIO`, and the cache is lost as in a power cut.
    FlakySyncs,
}

/// What a daemon takes a [`FaultyFile`] for. It drives either through io_uring and direct I/O.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FlashKind {
    /// A file, on which each write syncs itself.
    File,
    /// A block device that needs flushes, on which writes share their syncs.
    Device,
}

/// The switch of a file that a process has opened through FUSE. Dropping it heals the file.
///
/// The file system is detached as soon as that process has opened it, and goes away when the
/// process does. So there is no mount to leave behind, and the path leads to the real file again.
pub struct FaultyFile(Arc<Device>);

impl FaultyFile {
    /// Covers `path` while `open` runs, which starts the process that is to suffer.
    pub fn interpose(
        path: &Path,
        mode: FileMode,
        open: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        Self::interpose_with_queue(path, mode, QUEUE_DEPTH, open)
    }

    /// The same, for a file that takes only so many operations before it makes their sender wait.
    pub fn interpose_with_queue(
        path: &Path,
        mode: FileMode,
        queue_depth: u16,
        open: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let read_write = |path: &Path| File::options().read(true).write(true).open(path);
        let file = read_write(path).with_context(|| format!("cannot open {}", path.display()))?;
        let medium = Medium { file, cache: Mutex::default(), lost_sectors: AtomicU64::new(0) };
        let (mode, held) = (RwLock::new(Some(mode)), Mutex::default());
        let this =
            Self(Arc::new(Device { medium, queue_depth, mode, held, is_served: true.into() }));

        let fuse = read_write("/dev/fuse".as_ref()).context("faulty flash needs /dev/fuse")?;
        let options = format!("fd={},rootmode=100000,user_id=0,group_id=0", fuse.as_raw_fd());
        mount("faulty-flash", path, "fuse", MountFlags::empty(), &*CString::new(options)?)
            .context("cannot mount faulty flash, which only root can do")?;
        let mut config = Config::default();
        config.n_threads = Some(THREADS);
        let opened = Session::from_fd(Server(this.0.clone()), fuse.into(), SessionACL::All, config)
            .and_then(Session::spawn)
            .context("cannot serve faulty flash")
            .and_then(|_detached| open());
        unmount(path, UnmountFlags::DETACH).context("cannot unmount faulty flash")?;
        opened.map(|()| this)
    }

    /// The same as [`Self::interpose`], but `path` leads to a block device over the file.
    pub fn interpose_device(
        path: &Path,
        mode: FileMode,
        open: impl FnOnce() -> Result<()>,
    ) -> Result<Self> {
        let mut device = None;
        let this = Self::interpose(path, FileMode::Working, || {
            device = Some(loop_device::attach(path, &["--direct-io=on", "--sector-size=512"])?);
            Ok(())
        })?;
        let (node, _held_open) = device.context("no loop device was attached")?;
        this.set(mode);
        mount_bind(node, path).context("cannot put a loop device in the flash's place")?;
        let opened = open();
        unmount(path, UnmountFlags::DETACH).context("cannot unmount the loop device")?;
        opened.map(|()| this)
    }

    /// Changes the mode, unless the power is cut. When it returns, whatever was hung has been treated
    /// by the new mode.
    pub fn set(&self, new: FileMode) {
        // A daemon would take the real file for its drive, come back as another device.
        let is_served = self.0.is_served.lock();
        if new == FileMode::Failing && *is_served {
            self.0.medium.file.try_lock().ok();
        }
        self.switch(new);
        if new != FileMode::Failing {
            self.0.medium.file.unlock().ok();
        }
    }

    /// Fails every operation, as after a controller's reset, and lets the daemon open the real file.
    pub fn come_back_as_another_device(&self) {
        self.switch(FileMode::Failing);
    }

    fn switch(&self, new: FileMode) {
        let Some(mode) = &mut *self.0.mode.write() else { return };
        *mode = new;
        if !matches!(
            new,
            FileMode::Hung | FileMode::SyncsHung | FileMode::WritesHung | FileMode::SectorHung(_)
        ) {
            self.0.held.lock().drain(..).for_each(|operation| operation(&self.0.medium, Some(new)));
        }
    }

    /// Stops syncs from finishing, unless the file is failing or hung already.
    pub fn hold_syncs(&self) {
        let mode = *self.0.mode.read();
        if !matches!(mode, Some(FileMode::Hung | FileMode::Failing)) {
            self.set(FileMode::SyncsHung);
        }
    }

    /// Loses and tears the writes that are unsynced or hung, and fails every operation from now on.
    pub fn cut_power(&self) -> io::Result<()> {
        let mut mode = self.0.mode.write();
        *mode = None;
        self.0.held.lock().drain(..).for_each(|operation| operation(&self.0.medium, None));
        self.0.medium.lose_cache().and(self.0.medium.file.unlock())
    }

    /// How many written sectors have been lost from the cache.
    pub fn lost_sectors(&self) -> u64 {
        self.0.medium.lost_sectors.load(Relaxed)
    }

    /// Turns a hang into errors, as a driver does when it gives up on its device.
    pub fn fail_if_hung(&self) {
        if *self.0.mode.read() == Some(FileMode::Hung) {
            self.set(FileMode::Failing);
        }
    }

    /// How many operations are hung.
    pub fn hung_operations(&self) -> usize {
        self.0.held.lock().len()
    }
}

impl Drop for FaultyFile {
    fn drop(&mut self) {
        self.set(FileMode::Working);
    }
}

/// It is given the mode, or `None` if the power is being cut.
type Operation = Box<dyn FnOnce(&Medium, Option<FileMode>) + Send>;

struct Device {
    /// Whether a process may still reach it through FUSE.
    is_served: Mutex<bool>,
    queue_depth: u16,
    medium: Medium,
    /// `None` once the power is cut.
    mode: RwLock<Option<FileMode>>,
    held: Mutex<Vec<Operation>>,
}

/// The real file is never synced, since no test that uses this cuts the machine's own power.
struct Medium {
    file: File,
    cache: Mutex<VolatileCache>,
    lost_sectors: AtomicU64,
}

impl Medium {
    fn lose_cache(&self) -> io::Result<()> {
        let lost = self.cache.lock().lose(&self.file, &mut fastrand::Rng::new())?;
        self.lost_sectors.fetch_add(lost, Relaxed);
        Ok(())
    }

    /// Makes the first `writes` durable.
    fn sync(&self, writes: u64, mode: Option<FileMode>) -> io::Result<()> {
        match mode {
            Some(FileMode::FlakySyncs) if fastrand::u32(..SYNCS_PER_FAILURE) == 0 => {
                self.lose_cache().and_then(|()| Err(io_error()))
            }
            Some(FileMode::Failing) | None => Err(io_error()),
            Some(_) => {
                self.cache.lock().sync(writes);
                Ok(())
            }
        }
    }
}

fn io_error() -> io::Error {
    io::Error::from_raw_os_error(libc::EIO)
}

struct Server(Arc<Device>);

impl Server {
    fn submit(
        &self,
        is_write: bool,
        is_sync: bool,
        reads: Range<u64>,
        operation: impl FnOnce(&Medium, Option<FileMode>) + Send + 'static,
    ) {
        match *self.0.mode.read() {
            Some(mode)
                if mode == FileMode::Hung
                    || (is_sync && mode == FileMode::SyncsHung)
                    || (is_write && mode == FileMode::WritesHung)
                    || matches!(mode, FileMode::SectorHung(at) if reads.contains(&at)) =>
            {
                self.0.held.lock().push(Box::new(operation))
            }
            mode => operation(&self.0.medium, mode.or(Some(FileMode::Failing))),
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        *self.0.is_served.lock() = false;
        self.0.medium.file.unlock().ok();
    }
}

impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        config
            .set_max_background(self.0.queue_depth)
            .map(drop)
            .map_err(|_| io::Error::other("too deep"))
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let Ok(size) = self.0.medium.file.metadata().map(|it| it.len()) else {
            return reply.error(Errno::EIO);
        };
        let attributes = FileAttr {
            ino,
            size,
            blocks: size / 512,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(3600), &attributes);
    }

    /// Formatting a file sets its size.
    fn setattr(
        &self,
        request: &Request,
        ino: INodeNo,
        changes: SetAttr,
        _: Option<FileHandle>,
        _: bool,
        reply: ReplyAttr,
    ) {
        match changes.size.map_or(Ok(()), |size| self.0.medium.file.set_len(size)) {
            Ok(()) => self.getattr(request, ino, None, reply),
            Err(error) => reply.error(error.into()),
        }
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let like_a_device = FopenFlags::FOPEN_DIRECT_IO
            | FopenFlags::FOPEN_PARALLEL_DIRECT_WRITES
            | FopenFlags::FOPEN_NOFLUSH;
        reply.opened(FileHandle(0), like_a_device);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let bytes = offset..offset + u64::from(size);
        self.submit(false, false, bytes.clone(), move |Medium { file, .. }, mode| {
            let mode = mode.unwrap_or(FileMode::Failing);
            let is_bad = matches!(mode, FileMode::BadSector(at) if bytes.contains(&at));
            if is_bad || mode == FileMode::Failing {
                return reply.error(Errno::EIO);
            }
            let mut data = vec![0; size as usize];
            match file.read_at(&mut data, offset) {
                Ok(len) => reply.data(&data[..len]),
                Err(error) => reply.error(error.into()),
            }
        });
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        data: &[u8],
        _: WriteFlags,
        flags: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let (data, syncs_itself) = (data.to_vec(), flags.0 & libc::O_DSYNC != 0);
        self.submit(true, syncs_itself, 0..0, move |medium, mode| {
            if mode == Some(FileMode::Failing) {
                return reply.error(Errno::EIO);
            }
            let mut cache = medium.cache.lock();
            let (written, writes) = (cache.write(&medium.file, offset, &data), cache.writes());
            drop(cache);
            let must_sync = syncs_itself || mode.is_none();
            match written.and_then(|()| if must_sync { medium.sync(writes, mode) } else { Ok(()) })
            {
                Ok(()) => reply.written(data.len() as u32),
                Err(error) => reply.error(error.into()),
            }
        });
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        let writes = self.0.medium.cache.lock().writes();
        std::thread::sleep(SYNC_TIME);
        self.submit(false, true, 0..0, move |medium, mode| match medium.sync(writes, mode) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(error.into()),
        });
    }
}
