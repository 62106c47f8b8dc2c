//! For files in memory, where an operation is a copy and never waits. io_uring would hand each
//! one to a worker thread, at many times the cost.
//!
//! What a small request may be waiting for is copied at once. Bulk is handed to whichever thread has
//! time, so that it passes the shard by, as it does with a drive.

use std::collections::VecDeque;
use std::io;
use std::sync::mpsc;

use bytes::Bytes;
use tandem_protocol::{FlashOp, SMALL_REQUEST_BYTES};

use super::buffer::Buffer;
use super::memory_file::MemoryFile;
use super::{Completion, Device, Ticket};
use crate::bulk::HandOut;
use crate::flash::Class;

pub struct Inline {
    file: MemoryFile,
    hand_out: HandOut,
    /// These make one job, at the next [`Device::submit`].
    bulk: Vec<(Ticket, FlashOp)>,
    finished: VecDeque<Completion>,
    /// How many jobs are out, and where their results come back.
    jobs: usize,
    results: (mpsc::Sender<Vec<Completion>>, mpsc::Receiver<Vec<Completion>>),
}

fn copy(file: &MemoryFile, request: &FlashOp) -> io::Result<Bytes> {
    if let &FlashOp::Read { offset, len } = request {
        let mut buffer = Buffer::new(len as usize, 1);
        return file.read(offset, len as usize, &mut buffer).map(|()| buffer.into_bytes());
    }
    let mut offset = request.extent().start;
    for buffer in request.buffers() {
        file.write(offset, buffer)?;
        offset += buffer.len() as u64;
    }
    Ok(Bytes::new())
}

impl Inline {
    pub fn new(file: MemoryFile, hand_out: HandOut) -> Self {
        let (results, (bulk, finished)) = (mpsc::channel(), Default::default());
        Self { file, hand_out, bulk, finished, jobs: 0, results }
    }
}

impl Device for Inline {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let is_bulk = match ticket.class {
            Class::GuestWrite | Class::GuestRead => false,
            Class::LargeRead => true,
            Class::Background => ticket.len > SMALL_REQUEST_BYTES,
        };
        match is_bulk {
            true => self.bulk.push((ticket, request)),
            false => self.finished.push_back((ticket, copy(&self.file, &request))),
        }
    }

    fn submit(&mut self) -> bool {
        if !self.bulk.is_empty() {
            let bulk = std::mem::take(&mut self.bulk);
            let (file, results) = (self.file.clone(), self.results.0.clone());
            self.jobs += 1;
            (self.hand_out)(Box::new(move || {
                let done =
                    bulk.into_iter().map(|(ticket, request)| (ticket, copy(&file, &request)));
                // The shard may have ended.
                results.send(done.collect()).unwrap_or_default();
            }));
        }
        true
    }

    fn reap(&mut self) -> Option<Completion> {
        if self.jobs > 0
            && let Ok(done) = self.results.1.try_recv()
        {
            self.jobs -= 1;
            self.finished.extend(done);
        }
        self.finished.pop_front()
    }
}
