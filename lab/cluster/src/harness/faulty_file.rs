//! Flash that fails or hangs under a running daemon: a FUSE file system that consists of one file.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{
    Config, Errno, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request,
    Session, SessionACL, WriteFlags,
};
use parking_lot::{Mutex, RwLock};
use rustix::mount::{MountFlags, UnmountFlags, mount, unmount};

const THREADS: usize = 2;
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
    /// Reads that include this byte fail with `EIO`.
    BadSector(u64),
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
        let size = file.metadata()?.len();
        let device = Device { file, size, queue_depth, mode: mode.into(), held: Mutex::default() };
        let this = Self(Arc::new(device));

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

    /// Changes the mode. When it returns, whatever was hung has been treated by the new mode.
    pub fn set(&self, new: FileMode) {
        let mut mode = self.0.mode.write();
        *mode = new;
        if new != FileMode::Hung {
            self.0.held.lock().drain(..).for_each(|operation| operation(&self.0.file, new));
        }
    }

    /// Turns a hang into errors, as a driver does when it gives up on its device.
    pub fn fail_if_hung(&self) {
        if *self.0.mode.read() == FileMode::Hung {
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

type Operation = Box<dyn FnOnce(&File, FileMode) + Send>;

struct Device {
    queue_depth: u16,
    file: File,
    size: u64,
    mode: RwLock<FileMode>,
    held: Mutex<Vec<Operation>>,
}

struct Server(Arc<Device>);

impl Server {
    fn submit(&self, operation: impl FnOnce(&File, FileMode) + Send + 'static) {
        match *self.0.mode.read() {
            FileMode::Hung => self.0.held.lock().push(Box::new(operation)),
            mode => operation(&self.0.file, mode),
        }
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
        let attributes = FileAttr {
            ino,
            size: self.0.size,
            blocks: self.0.size / 512,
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
        self.submit(move |file, mode| {
            let bytes = offset..offset + u64::from(size);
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
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        let data = data.to_vec();
        self.submit(move |file, mode| match mode {
            FileMode::Failing => reply.error(Errno::EIO),
            _ => match file.write_all_at(&data, offset) {
                Ok(()) => reply.written(data.len() as u32),
                Err(error) => reply.error(error.into()),
            },
        });
    }

    /// The real file is not synced, since no test that uses this cuts the machine's power.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.submit(move |_, mode| match mode {
            FileMode::Failing => reply.error(Errno::EIO),
            _ => reply.ok(),
        });
    }
}
