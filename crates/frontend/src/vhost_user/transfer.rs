//! Copying large requests' data from and to the guest, on whichever of the host's threads has time.
//!
//! The shard cuts a request into [`CopyJob`]s, and sees it again when all of them have run. A write
//! reaches the host only then, so it is read from the guest once, and while its connection lives.

use std::collections::VecDeque;
use std::sync::{Arc, PoisonError, RwLock, mpsc};

use bytes::BytesMut;
use slab::Slab;
use tandem_log::{WriteData, buffer};
use tandem_protocol::ReadData;

use super::Fault;
use super::block::Request;
use super::chain::Buffers;
use super::memory::{Memory, SharedMemory};
use crate::budget::Permit;
use crate::job::{CopyJob, STEP_BYTES};

/// One connection has at most this many jobs out, so that it cannot crowd out other disks' work.
const MAX_JOBS: usize = 16;

/// One piece of a large request's data, to be copied by any thread.
struct PieceCopy {
    link: Arc<Link>,
    memory: Arc<SharedMemory>,
    guest: Buffers,
    transfer: usize,
    piece: Piece,
}

enum Piece {
    /// An empty part of a write's buffer, and its place among the parts.
    FromGuest(usize, BytesMut),
    ToGuest(ReadData),
    /// All of a small write, at this offset, to be summed as well.
    Small(u64, BytesMut),
    Summed(WriteData),
}

/// What jobs share with their connection.
struct Link {
    /// A job holds this while it copies. Once its connection has ended, the guest may use the
    /// request's memory for something else.
    is_open: RwLock<bool>,
    finished: mpsc::Sender<(PieceCopy, Result<(), Fault>)>,
}

impl PieceCopy {
    fn run(mut self) {
        let link = self.link.clone();
        let is_open = link.is_open.read().unwrap_or_else(PoisonError::into_inner);
        if *is_open {
            let (memory, len) = (self.memory.on_this_thread(), self.guest.len());
            let result = match &mut self.piece {
                Piece::FromGuest(_, data) => self.guest.gather(&memory, data, len),
                Piece::Small(offset, room) => {
                    let result = self.guest.gather(&memory, room, len);
                    let secret =
                        std::hash::BuildHasher::hash_one(&std::hash::RandomState::new(), *offset);
                    let (start, key) = (
                        tandem_log::Sector(*offset / 512),
                        tandem_log::digest::Key::new([secret; 5]),
                    );
                    self.piece = Piece::Summed(WriteData::summed(std::mem::take(room), start, key));
                    result
                }
                Piece::Summed(_) => unreachable!("a job runs once"),
                Piece::ToGuest(data) => {
                    data.buffers().try_for_each(|part| self.guest.scatter(&memory, part))
                }
            };
            link.finished.send((self, result)).expect("an open connection listens");
        }
    }
}

/// A request whose data has all been copied.
pub enum Copied {
    Write { request: Request, permit: Permit, offset: u64, data: WriteData },
    Read { request: Request, permit: Permit },
}

struct Transfer {
    request: Request,
    permit: Permit,
    memory: Arc<SharedMemory>,
    /// The part of the guest's buffers that has been given to no job yet.
    rest: Buffers,
    data: Data,
    jobs: usize,
    fault: Option<Fault>,
}

enum Data {
    Write { offset: u64, unfilled: BytesMut, parts: Vec<BytesMut> },
    Read(ReadData),
    Small(u64, Option<WriteData>),
}

/// One connection's large requests whose data is being copied.
pub struct Transfers {
    link: Arc<Link>,
    finished: mpsc::Receiver<(PieceCopy, Result<(), Fault>)>,
    all: Slab<Transfer>,
    /// The writes and the reads that have data left to hand out. The two queues take turns.
    waiting: [VecDeque<usize>; 2],
    jobs: usize,
}

impl Default for Transfers {
    fn default() -> Self {
        let (sender, finished) = mpsc::channel();
        let link = Arc::new(Link { is_open: true.into(), finished: sender });
        Self { link, finished, all: Slab::new(), waiting: Default::default(), jobs: 0 }
    }
}

impl Transfers {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn requests(&self) -> impl Iterator<Item = &Request> {
        self.all.iter().map(|(_, it)| &it.request)
    }

    pub fn begin_write(&mut self, request: Request, permit: Permit, offset: u64, memory: &Memory) {
        let unfilled = buffer::take(request.data.len());
        let data = Data::Write { offset, unfilled, parts: Vec::new() };
        let key = self.begin(request, permit, data, memory);
        self.waiting[0].push_back(key);
    }

    pub fn begin_small_write(
        &mut self,
        request: Request,
        permit: Permit,
        offset: u64,
        memory: &Memory,
    ) -> CopyJob {
        let key = self.begin(request, permit, Data::Small(offset, None), memory);
        self.jobs += 1;
        let mut job = self.all[key].next_job(key, &self.link);
        job.is_urgent = true;
        job
    }

    pub fn begin_read(
        &mut self,
        request: Request,
        permit: Permit,
        data: ReadData,
        memory: &Memory,
    ) {
        assert_eq!(data.len(), request.data.len(), "a read is answered in full");
        let key = self.begin(request, permit, Data::Read(data), memory);
        self.waiting[1].push_back(key);
    }

    fn begin(&mut self, request: Request, permit: Permit, data: Data, memory: &Memory) -> usize {
        let (memory, rest) = (memory.share(), request.data.clone());
        self.all.insert(Transfer { request, permit, memory, rest, data, jobs: 0, fault: None })
    }

    /// Makes as many jobs as may be out. Returns whether it made any.
    pub fn hand_out(&mut self, jobs: &mut Vec<CopyJob>) -> bool {
        let before = self.jobs;
        while self.jobs < MAX_JOBS && self.waiting.iter().any(|queue| !queue.is_empty()) {
            self.waiting.iter_mut().for_each(|queue| {
                let Some(&key) = queue.front() else { return };
                jobs.push(self.all[key].next_job(key, &self.link));
                self.jobs += 1;
                queue.pop_front_if(|_| self.all[key].rest.len() == 0);
            });
        }
        self.jobs > before
    }

    /// The next request whose jobs have all run.
    pub fn next_copied(&mut self, memory: &Memory) -> Result<Option<Copied>, Fault> {
        while self.jobs > 0
            && let Ok((job, result)) = self.finished.try_recv()
        {
            let transfer = &mut self.all[job.transfer];
            (self.jobs, transfer.jobs) = (self.jobs - 1, transfer.jobs - 1);
            transfer.fault = transfer.fault.take().or(result.err());
            match (job.piece, &mut transfer.data) {
                (Piece::FromGuest(place, part), Data::Write { parts, .. }) => parts[place] = part,
                (Piece::Summed(summed), Data::Small(_, data)) => *data = Some(summed),
                _ => {}
            }
            if transfer.jobs == 0 && transfer.rest.len() == 0 {
                return self.all.remove(job.transfer).finish(memory).map(Some);
            }
        }
        Ok(None)
    }
}

impl Drop for Transfers {
    /// Waits for the jobs that are copying, and makes the others do nothing.
    fn drop(&mut self) {
        *self.link.is_open.write().unwrap_or_else(PoisonError::into_inner) = false;
    }
}

impl Transfer {
    fn next_job(&mut self, transfer: usize, link: &Arc<Link>) -> CopyJob {
        let guest = self.rest.split_to(STEP_BYTES);
        let piece = match &mut self.data {
            Data::Write { unfilled, parts, .. } => {
                let rest = unfilled.split_off(guest.len());
                parts.push(BytesMut::new());
                Piece::FromGuest(parts.len() - 1, std::mem::replace(unfilled, rest))
            }
            Data::Small(offset, _) => Piece::Small(*offset, WriteData::room_for(guest.len())),
            Data::Read(data) => Piece::ToGuest(data.split_to(guest.len())),
        };
        self.jobs += 1;
        let copy =
            PieceCopy { link: link.clone(), memory: self.memory.clone(), guest, transfer, piece };
        CopyJob::new(self.request.data.len() <= STEP_BYTES, || copy.run())
    }

    fn finish(self, memory: &Memory) -> Result<Copied, Fault> {
        let Self { mut request, permit, data, fault, .. } = self;
        match data {
            Data::Write { offset, parts, .. } => {
                fault.map_or(Ok(()), Err)?;
                // The parts are neighbours in one buffer, so joining them copies nothing.
                let mut data = BytesMut::new();
                parts.into_iter().for_each(|part| data.unsplit(part));
                Ok(Copied::Write { request, permit, offset, data: data.freeze().into() })
            }
            Data::Small(offset, data) => {
                fault.map_or(Ok(()), Err)?;
                Ok(Copied::Write { request, permit, offset, data: data.expect("its job has run") })
            }
            Data::Read(_) => {
                request.written_bytes += request.data.len();
                request.data.mark_dirty(memory)?;
                fault.map_or(Ok(Copied::Read { request, permit }), Err)
            }
        }
    }
}
