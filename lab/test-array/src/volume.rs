//! One raw file, and the fence that guards it.

use std::fs::{File, OpenOptions};
use std::io::{self, Seek};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, seek};
use rustix::io::Errno;
use tandem_protocol::{ArrayError, ArrayOp, HoleMap, MAX_ARRAY_BYTES, Token, VolumeId};
use tokio::runtime::Handle;

use crate::connection::{Claim, Reply};
use crate::faults::Faults;
use crate::{fence_file, identity_file};
use tandem_array::{VolumeInfo, wire};

pub(crate) struct Volume {
    path: PathBuf,
    number: usize,
    /// Who fenced last in this run of the array. Never held across I/O.
    tenure: Mutex<Option<Arc<Tenure>>>,
    /// Shared from a request's check of the fence to the end of its I/O.
    landing: RwLock<()>,
    /// Held while the fence file is read or changed.
    fencing: Mutex<()>,
    pub(crate) faults: Mutex<Faults>,
}

/// One token's use of a volume, over one connection.
pub(crate) struct Tenure {
    claim: Claim,
    file: File,
    size_bytes: u64,
    syncs: Mutex<Syncs>,
}

#[derive(Default)]
struct Syncs {
    waiting: Vec<Reply>,
    running: bool,
    /// The kernel drops dirty pages after a failed sync, so no later one can vouch for them.
    failure: Option<ArrayError>,
}

impl Volume {
    pub(crate) fn new(path: PathBuf, number: usize) -> Self {
        let (tenure, landing, fencing, faults) = Default::default();
        Self { path, number, tenure, landing, fencing, faults }
    }

    pub(crate) fn number(&self) -> usize {
        self.number
    }

    /// Whether nothing under `token` can ever land.
    pub(crate) fn has_fenced(&self, token: Token) -> bool {
        self.tenure.lock().as_ref().is_some_and(|tenure| token < tenure.claim.token)
    }

    /// Raises the fence: on disk first, so that no restart lowers one that anybody has seen.
    pub(crate) fn fence(&self, claim: Claim, expected: Option<VolumeId>) -> Result<(), ArrayError> {
        let _fencing = self.fencing.lock();
        self.check_identity(expected)?;
        match self.stored_fence()? {
            Some(fence) if claim.token < fence => return Err(ArrayError::Fenced),
            Some(fence) if claim.token == fence => {
                return self.tenure_of(claim).map(drop).map_err(|_| ArrayError::TokenUsed);
            }
            _ => {}
        }
        // Opened anew, in case the operator has replaced or grown the file.
        let (file, size_bytes) = self.open()?;
        fence_file::store(&self.fence_path(), claim.token).map_err(|error| self.failed(error))?;
        let tenure = Tenure { claim, file, size_bytes, syncs: Mutex::default() };
        *self.tenure.lock() = Some(Arc::new(tenure));
        // Waits for whatever passed its check under the old fence.
        drop(self.landing.write());
        Ok(())
    }

    /// Checks the fence and does the I/O, as one step. Syncing is left to the caller.
    pub(crate) fn apply(
        &self,
        claim: Claim,
        op: &ArrayOp,
    ) -> Result<(Arc<Tenure>, Bytes), ArrayError> {
        let _landing = self.landing.read();
        let tenure = self.tenure_of(claim)?;
        wire::check_range(op, tenure.size_bytes)?;
        self.faults.lock().admit(op)?;
        let mut read = Vec::new();
        match *op {
            ArrayOp::Fence | ArrayOp::Probe | ArrayOp::Flush => Ok(()),
            ArrayOp::Grow { .. } => {
                return Err(ArrayError::Rejected("its journal is not kept apart".into()));
            }
            ArrayOp::Read { offset, len } => {
                read.resize(len as usize, 0);
                tenure.file.read_exact_at(&mut read, offset)
            }
            ArrayOp::Holes { offset, len } => allocated(&tenure.file, offset..offset + len)
                .map(|data| read = HoleMap::encode(offset..offset + len, data).into()),
            ArrayOp::Write { offset, ref data, .. } => write_sparse(&tenure.file, data, offset),
            ArrayOp::Zero { offset, len, unmap, .. } => zero(&tenure.file, offset, len)
                .and_then(|()| if unmap { Ok(()) } else { allocate(&tenure.file, offset, len) }),
        }
        .map_err(|error| match Errno::from_io_error(&error) {
            Some(Errno::NOSPC | Errno::DQUOT) => ArrayError::NoSpace,
            Some(Errno::IO | Errno::NODATA) => ArrayError::Medium,
            _ => self.failed(error),
        })?;
        Ok((tenure, read.into()))
    }

    fn tenure_of(&self, claim: Claim) -> Result<Arc<Tenure>, ArrayError> {
        match &*self.tenure.lock() {
            Some(tenure) if tenure.claim == claim => Ok(tenure.clone()),
            Some(tenure) if claim.token < tenure.claim.token => Err(ArrayError::Fenced),
            _ => Err(ArrayError::Broken("this token has not fenced over this connection".into())),
        }
    }

    pub(crate) fn inspect(&self) -> Result<VolumeInfo, ArrayError> {
        let _fencing = self.fencing.lock();
        let fence = self.stored_fence()?.unwrap_or_default();
        Ok(VolumeInfo { identity: self.identity()?, size_bytes: self.open()?.1, fence })
    }

    /// Gives the file its size, if it holds nothing and no disk can be using it.
    pub(crate) fn size_blank(
        &self,
        size_bytes: u64,
        is_new: bool,
    ) -> Result<VolumeInfo, ArrayError> {
        let _fencing = self.fencing.lock();
        let (fence, (file, old_bytes)) = (self.stored_fence()?, self.open()?);
        let is_blank = seek(&file, SeekFrom::Data(0)) == Err(Errno::NXIO);
        if !is_blank || (fence.is_some() && !is_new) {
            return Err(ArrayError::Broken(format!(
                "{} has been used: choose another name, keep its data with `disk add`, or delete it",
                self.path.display()
            )));
        }
        if is_new {
            identity_file::remove(&self.path).map_err(|error| self.failed(error))?;
        }
        // Never shrunk: of two racing calls, the one that asked for more may be the one that counts.
        let size_bytes = size_bytes.max(old_bytes);
        file.set_len(size_bytes).and_then(|()| file.sync_all()).map_err(|e| self.failed(e))?;
        Ok(VolumeInfo { identity: self.identity()?, size_bytes, fence: fence.unwrap_or_default() })
    }

    /// Makes the file at least this large, durably.
    pub(crate) fn grow(
        &self,
        expected: Option<VolumeId>,
        size_bytes: u64,
    ) -> Result<VolumeInfo, ArrayError> {
        let fencing = self.fencing.lock();
        self.check_identity(expected)?;
        let (file, old_bytes) = self.open()?;
        let grown = file.set_len(size_bytes.max(old_bytes)).and_then(|()| file.sync_all());
        grown.map_err(|error| self.failed(error))?;
        drop(fencing);
        self.inspect()
    }

    fn check_identity(&self, expected: Option<VolumeId>) -> Result<(), ArrayError> {
        let Some(expected) = expected else { return Ok(()) };
        let found = self.identity()?;
        (found == expected).then_some(()).ok_or(ArrayError::WrongVolume { expected, found })
    }

    /// Reads, whatever the fence is.
    pub(crate) fn peek(&self, offset: u64, len: u64) -> Result<Bytes, ArrayError> {
        let (file, size_bytes) = self.open()?;
        wire::check_range(&ArrayOp::Read { offset, len }, size_bytes)?;
        self.faults.lock().admit(&ArrayOp::Read { offset, len })?;
        let mut read = vec![0; len as usize];
        file.read_exact_at(&mut read, offset).map_err(|error| self.failed(error))?;
        Ok(read.into())
    }

    fn identity(&self) -> Result<VolumeId, ArrayError> {
        identity_file::load_or_create(&self.path).map_err(|error| self.failed(error))
    }

    fn stored_fence(&self) -> Result<Option<Token>, ArrayError> {
        fence_file::load(&self.fence_path()).map_err(|error| self.failed(error))
    }

    fn fence_path(&self) -> PathBuf {
        self.path.with_extension("fence")
    }

    fn open(&self) -> Result<(File, u64), ArrayError> {
        let opened = OpenOptions::new().read(true).write(true).open(&self.path);
        opened
            .and_then(|mut file| file.seek(io::SeekFrom::End(0)).map(|size| (file, size)))
            .map_err(|error| self.failed(error))
    }

    fn failed(&self, error: io::Error) -> ArrayError {
        ArrayError::Broken(format!("the array cannot use {}: {error}", self.path.display()))
    }
}

impl Tenure {
    /// Makes nothing durable. If the disk fails, the next sync says so.
    #[allow(unsafe_code)]
    pub(crate) fn start_writeback(&self, offset: u64, len: usize) {
        let (offset, len) = (offset.cast_signed(), len as i64);
        // SAFETY: the call takes only numbers, and the file is open.
        unsafe {
            libc::sync_file_range(self.file.as_raw_fd(), offset, len, libc::SYNC_FILE_RANGE_WRITE)
        };
    }

    /// Answers after a sync that starts later than this call. All who wait share one.
    pub(crate) fn sync_then(self: Arc<Self>, reply: Reply, pool: &Handle) {
        let mut syncs = self.syncs.lock();
        syncs.waiting.push(reply);
        let was_running = std::mem::replace(&mut syncs.running, true);
        drop(syncs);
        if !was_running {
            self.start_sync(pool.clone());
        }
    }

    /// One round at a time, so that busy volumes cannot keep the whole pool to themselves.
    fn start_sync(self: Arc<Self>, pool: Handle) {
        pool.clone().spawn_blocking(move || {
            let group = std::mem::take(&mut self.syncs.lock().waiting);
            let synced = self.file.sync_data();
            let mut syncs = self.syncs.lock();
            if let Err(error) = synced {
                syncs.failure = Some(ArrayError::Broken(format!("the array cannot sync: {error}")));
            }
            for reply in group {
                reply.done(syncs.failure.clone().map_or(Ok(()), Err));
            }
            syncs.running = !syncs.waiting.is_empty();
            if syncs.running {
                drop(syncs);
                self.start_sync(pool);
            }
        });
    }
}

/// The parts of a file that have data, as far as they overlap `range`.
fn allocated(file: &File, mut range: Range<u64>) -> io::Result<Vec<Range<u64>>> {
    let mut data = Vec::new();
    while !range.is_empty() {
        let start = match seek(file, SeekFrom::Data(range.start)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        range.start = seek(file, SeekFrom::Hole(start))?.max(start + 1);
        data.push(start..range.start);
    }
    Ok(data)
}

/// Leaves a hole where it would be filled with zeros. Destage bridges gaps with what it read from
/// them, which would otherwise make a sparse file in memory many times the size of its data.
fn write_sparse(file: &File, data: &[u8], offset: u64) -> io::Result<()> {
    const BLOCK_BYTES: usize = 4096;
    let (head, data) = data.split_at(data.len().min(offset.wrapping_neg() as usize % BLOCK_BYTES));
    file.write_all_at(head, offset)?;
    let mut offset = offset + head.len() as u64;
    let blocks: Vec<_> = data.chunks(BLOCK_BYTES).map(|block| block == [0; BLOCK_BYTES]).collect();
    let mut rest = data;
    for run in blocks.chunk_by(|a, b| a == b) {
        let (bytes, after) = rest.split_at(rest.len().min(run.len() * BLOCK_BYTES));
        let end = offset + bytes.len() as u64;
        let is_hole = || match seek(file, SeekFrom::Data(offset)) {
            Ok(next_data) => next_data >= end,
            Err(error) => error == Errno::NXIO,
        };
        if !(run[0] && is_hole()) {
            file.write_all_at(bytes, offset)?;
        }
        (rest, offset) = (after, end);
    }
    Ok(())
}

fn zero(file: &File, offset: u64, len: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len) {
        // Also for an empty range, which fallocate rejects.
        Err(Errno::OPNOTSUPP | Errno::INVAL) => {
            let zeros = vec![0; MAX_ARRAY_BYTES as usize];
            (0..len).step_by(zeros.len()).try_for_each(|done| {
                let step = MAX_ARRAY_BYTES.min(len - done) as usize;
                file.write_all_at(&zeros[..step], offset + done)
            })
        }
        result => Ok(result?),
    }
}

fn allocate(file: &File, offset: u64, len: u64) -> io::Result<()> {
    match fallocate(file, FallocateFlags::KEEP_SIZE, offset, len) {
        // Where `zero` had to write zeros, they are allocated already.
        Err(Errno::OPNOTSUPP | Errno::INVAL) => Ok(()),
        result => Ok(result?),
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn zeros_replace_data_and_leave_holes_alone() {
        let file = tempfile::tempfile().unwrap();
        file.set_len(2 << 20).unwrap();
        file.write_all_at(&[1; 512], 20_000).unwrap();
        let mut data = vec![0; 1 << 20];
        (data[40_000], data[(1 << 20) - 1]) = (2, 3);
        write_sparse(&file, &data, 512).unwrap();

        let mut found = vec![9; data.len()];
        file.read_exact_at(&mut found, 512).unwrap();
        assert!(found == data);
        assert!(file.metadata().unwrap().blocks() * 512 < 512 << 10);
    }
}
