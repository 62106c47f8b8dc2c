//! Every read and write of flash goes through a [`Device`]. These are its kinds, and the choice between them.
//!
//! A shard drives its device through [`super::Flash`]. All other code uses an [`Access`].

mod access;
mod blocking;
mod buffer;
mod inline;
mod memory_file;
mod missing;
mod queue_room;
mod ring;
mod shared_cache;
mod shared_sync;
mod threads;
mod wake;

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use access::Access;
use bytes::Bytes;
pub use inline::Inline;
pub use memory_file::MemoryFile;
use mio::{Registry, Token};
pub use missing::Missing;
pub use ring::{Poller, Ring, Syncs, check_io_uring};
use rustix::fs::{
    Advice, AtFlags, IFlags, OFlags, StatxFlags, fadvise, fcntl_getfl, fcntl_setfl, fstatfs,
    ioctl_getflags, major, minor, statx,
};
pub use shared_sync::FailedSyncs;
use tandem_protocol::{FlashOp, OpId, Time};
pub use threads::Threads;

use self::buffer::DIRECT_ALIGN;
use self::queue_room::QueueRoom;
use self::shared_cache::SharedCache;
use super::{Class, FlashError, Medium, SEGMENTS_OFFSET};
use crate::StandIn;
use crate::bulk::HandOut;
use crate::doorbell::Doorbell;

/// A device is never given more operations at once.
pub const MAX_IN_FLIGHT: usize = 1024;
/// `STATX_DIO_READ_ALIGN`, which rustix does not name.
const DIO_READ_ALIGN: StatxFlags = StatxFlags::from_bits_retain(0x2_0000);

/// What comes back with an operation's result.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub op: OpId,
    pub class: Class,
    pub len: u64,
    /// It may not be reported complete before this.
    pub due: Time,
}

/// A finished operation. Only a read returns bytes.
pub type Completion = (Ticket, io::Result<Bytes>);

/// Offsets count from the start of the file. A write that succeeds is durable.
pub trait Device {
    /// Takes an operation, which may wait for [`Self::submit`].
    fn start(&mut self, ticket: Ticket, request: FlashOp);

    /// Passes on what was started. Returns false if this must be tried again.
    fn submit(&mut self) -> bool {
        true
    }

    /// The next finished operation. This may start more, which waits for [`Self::submit`].
    fn reap(&mut self) -> Option<Completion>;

    /// Has any operation that has not been reaped end the coming sleep, once it is finished. Returns
    /// false if that cannot be arranged.
    fn prepare_to_sleep(&mut self) -> bool {
        true
    }

    /// How long a read must be held back, if this only plays a drive.
    fn injected_read_latency(&self) -> Duration {
        Duration::ZERO
    }
}

/// A locked file that must stay open for as long as a write to a drive may land.
pub type WriteLock = Option<Arc<File>>;

/// Opened flash, from which each data thread makes a [`Device`] of its own.
#[derive(Clone)]
pub enum Drive {
    Memory(MemoryFile),
    /// A file in memory, and the thread that makes it play a drive.
    StandIn {
        file: Arc<File>,
        sector_bytes: u64,
        poller: Arc<Poller>,
    },
    File {
        file: Arc<File>,
        sector_bytes: u64,
        syncs: Syncs,
        /// Writes that sync themselves need this too, since they share the drive's cache.
        failed: FailedSyncs,
        room: Option<Arc<QueueRoom>>,
        /// `None` if its writes need no flush.
        cache: Option<SharedCache>,
        lock: WriteLock,
    },
}

impl Drive {
    /// Finds the fastest way that works for `medium`.
    pub fn new(medium: Medium) -> Result<Self, FlashError> {
        let Medium { file, is_device, superblock } = medium;
        if !is_device && super::format::is_in_memory(&file) {
            tracing::warn!(
                "flash is a file in memory: it outlives the daemon, but not the machine"
            );
            return Ok(Self::Memory(MemoryFile::new(file, superblock.size_bytes)?));
        }
        let sector_bytes = superblock.geometry.sector_bytes;
        let syncs = match is_device || shared_sync::needs_no_flushes(&file) {
            true => Syncs::Own,
            false => Syncs::Shared,
        };
        // The page cache would write whole pages, and with them the records that share a page.
        bypass_cache(&file, sector_bytes).map_err(|error| match error.kind() {
            io::ErrorKind::InvalidInput => FlashError::NoDirectIo(sector_bytes),
            _ => error.into(),
        })?;
        Ok(Self::direct(file, sector_bytes, syncs))
    }

    fn direct(file: File, sector_bytes: u64, syncs: Syncs) -> Self {
        let (room, failed) = (QueueRoom::of(&file), FailedSyncs::default());
        let cache = (!shared_sync::needs_no_flushes(&file)).then(SharedCache::default);
        Self::File { file: Arc::new(file), sector_bytes, syncs, failed, room, cache, lock: None }
    }

    /// Has each of its devices keep a lock. A write to memory cannot outlast its process.
    pub fn keeping(mut self, kept: WriteLock) -> Self {
        if let Self::File { lock, .. } = &mut self {
            *lock = kept;
        }
        self
    }

    /// Reaches `medium`, which must be a file in memory, as if it were a drive. The first such
    /// drive starts the `shared` thread.
    pub fn stand_in(
        medium: Medium,
        stand_in: StandIn,
        shared: &OnceLock<Arc<Poller>>,
    ) -> io::Result<Self> {
        let Medium { file, is_device, superblock } = medium;
        if is_device || !super::format::is_in_memory(&file) {
            return Err(io::Error::other("it is not a file in memory: remove flash_stand_in"));
        }
        // With NONBLOCK the polling thread makes each copy itself, and wakes no kernel worker.
        let poller = fcntl_setfl(&file, fcntl_getfl(&file)? | OFlags::DIRECT | OFlags::NONBLOCK)
            .map_err(io::Error::from)
            .and_then(|()| Poller::start(stand_in.core))
            .map_err(|error| {
                io::Error::other(format!(
                    "flash_stand_in needs Linux 6.6, io_uring and a core that exists: {error}"
                ))
            })?;
        let sector_bytes = superblock.geometry.sector_bytes;
        Ok(Self::StandIn {
            file: Arc::new(file),
            sector_bytes,
            poller: shared.get_or_init(|| poller.into()).clone(),
        })
    }

    /// A device for the calling thread. Its completions ring `bell`, or show up in `registry` as
    /// `token`. The event needs no handling.
    pub fn device(
        &self,
        registry: &Registry,
        token: Token,
        bell: &Arc<Doorbell>,
        hand_out: HandOut,
    ) -> io::Result<Box<dyn Device>> {
        Ok(match self {
            Self::Memory(file) => Box::new(Inline::new(file.clone(), hand_out)),
            Self::StandIn { file, sector_bytes, poller } => {
                Box::new(poller.ring(file.clone(), *sector_bytes, registry, token)?)
            }
            Self::File { file, sector_bytes, syncs, failed, room, cache, lock } => {
                let device: Box<dyn Device> = match Ring::new(
                    file.clone(),
                    *sector_bytes,
                    *syncs,
                    failed.clone(),
                    registry,
                    token,
                ) {
                    Ok(ring) => Box::new(ring.within(room.clone()).keeping(lock)?),
                    Err(error) => {
                        tracing::warn!(%error, "no io_uring: flash will be slower");
                        Box::new(Threads::new(file.clone(), lock, failed, bell)?)
                    }
                };
                match cache {
                    Some(cache) => cache.guard(device, bell),
                    None => device,
                }
            }
        })
    }

    /// Reads whole sectors on the calling thread. The page cache would fail a page for one of them.
    pub fn read_now(&self, offset: u64, len: u64) -> io::Result<Bytes> {
        Access::blocking(self.file()).read(offset, len)
    }

    /// Sends the later operations of all of this drive's devices to the file of `other`.
    #[allow(unsafe_code)]
    pub fn redirect_to(&self, other: &Self) -> io::Result<()> {
        let Self::File { file, failed, .. } = self else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        // No sync of the new device may vouch for a write to the old.
        failed.add();
        // SAFETY: both descriptors are open, and stay so under the same owners.
        match unsafe { libc::dup3(other.file().as_raw_fd(), file.as_raw_fd(), libc::O_CLOEXEC) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    fn file(&self) -> &File {
        match self {
            Self::Memory(memory) => memory.file(),
            Self::File { file, .. } | Self::StandIn { file, .. } => file,
        }
    }
}

/// Whether the device under `path` can be read now. It asks for a place that holds nothing.
pub fn answers(path: &Path) -> bool {
    let file = File::options().read(true).custom_flags(libc::O_DIRECT).open(path);
    let len = DIRECT_ALIGN as u64;
    let access = file.and_then(|file| Access::queued(&Drive::direct(file, len, Syncs::Own)));
    access.is_ok_and(|it| it.read(SEGMENTS_OFFSET / 2, len).is_ok())
}

/// The alignment that a regular file needs for direct I/O, or 0 if the kernel does not say.
///
/// Fails for the file systems that accept `O_DIRECT` and then use the page cache without a word:
/// ext4 with `data=journal`, and Btrfs for anything less than a block.
pub fn direct_io_alignment(file: &File, sector_bytes: u64) -> Result<u64, FlashError> {
    let stated = stated_alignments(file).map(|(read, _)| read);
    let needs_larger_blocks = fstatfs(file)
        .is_ok_and(|it| it.f_type == libc::BTRFS_SUPER_MAGIC && it.f_bsize as u64 > sector_bytes);
    if needs_larger_blocks || stated == Some(0) || journals_data(file) {
        return Err(FlashError::NoDirectIo(sector_bytes));
    }
    Ok(stated.unwrap_or(0))
}

/// What the kernel says that direct reads need, and what direct writes do.
fn stated_alignments(file: &File) -> Option<(u64, u64)> {
    let stated = (statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN | DIO_READ_ALIGN).ok())
        .filter(|it| it.stx_mask & StatxFlags::DIOALIGN.bits() != 0)?;
    let (read, write) = (stated.stx_dio_read_offset_align, stated.stx_dio_offset_align);
    Some((if read == 0 { write } else { read }.into(), write.into()))
}

/// Whether XFS writes a sector of this file through the page cache, because `cp` has shared its blocks.
pub fn has_shared_blocks(file: &File, sector_bytes: u64) -> bool {
    stated_alignments(file).is_some_and(|(read, write)| read.max(sector_bytes) < write)
}

/// Whether ext4 puts this file's data through its journal. Before Linux 6.1, `statx` does not show that.
pub fn journals_data(file: &File) -> bool {
    let options = || {
        let number = rustix::fs::fstat(file).ok()?.st_dev;
        let device =
            std::fs::read_link(format!("/sys/dev/block/{}:{}", major(number), minor(number)))
                .ok()?;
        std::fs::read_to_string(
            Path::new("/proc/fs/ext4").join(device.file_name()?).join("options"),
        )
        .ok()
    };
    options().is_some_and(|options| {
        options.lines().any(|it| it == "data=journal")
            || ioctl_getflags(file).is_ok_and(|it| it.contains(IFlags::JOURNALING))
    })
}

/// Turns on direct I/O. Fails unless it works for single sectors.
pub fn bypass_cache(file: &File, sector_bytes: u64) -> io::Result<()> {
    // A direct write that finds its range in the page cache takes a slow path.
    fadvise(file, 0, None, Advice::DontNeed)?;
    fcntl_setfl(file, fcntl_getfl(file)? | OFlags::DIRECT)?;
    match Access::blocking(file).read(sector_bytes, sector_bytes) {
        Err(error) if error.kind() == io::ErrorKind::InvalidInput => Err(error),
        _ => Ok(()),
    }
}
