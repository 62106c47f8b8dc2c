//! For opening, formatting and inspecting flash: system calls on the calling thread.
//!
//! A write must meet the file's alignment by itself. Until direct I/O is turned on, any write does.

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use bytes::Bytes;
use tandem_protocol::FlashOp;

use super::buffer::DIRECT_ALIGN;
use super::{Completion, Device, Ticket};

pub struct Blocking<'a> {
    file: &'a File,
    /// These writes share one sync, at the next [`Device::submit`].
    unsynced: Vec<Ticket>,
    finished: VecDeque<Completion>,
}

impl<'a> Blocking<'a> {
    pub fn new(file: &'a File) -> Self {
        Self { file, unsynced: Vec::new(), finished: VecDeque::new() }
    }

    /// A read stops short both at a bad page and at the file's end. Reading on tells which it was.
    fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut memory = vec![0; len + DIRECT_ALIGN];
        let start = memory.as_ptr().align_offset(DIRECT_ALIGN);
        self.file.read_exact_at(&mut memory[start..][..len], offset)?;
        Ok(Bytes::from(memory).slice(start..start + len))
    }

    fn write(&self, request: &FlashOp) -> io::Result<()> {
        let mut offset = request.extent().start;
        for buffer in request.buffers() {
            self.file.write_all_at(buffer, offset)?;
            offset += buffer.len() as u64;
        }
        Ok(())
    }
}

impl Device for Blocking<'_> {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        if let FlashOp::Read { offset, len } = request {
            return self.finished.push_back((ticket, self.read(offset, len as usize)));
        }
        match self.write(&request) {
            Ok(()) => self.unsynced.push(ticket),
            Err(error) => self.finished.push_back((ticket, Err(error))),
        }
    }

    fn submit(&mut self) -> bool {
        if !self.unsynced.is_empty() {
            let synced = rustix::io::retry_on_intr(|| rustix::fs::fdatasync(self.file));
            let result = || synced.map(|()| Bytes::new()).map_err(io::Error::from);
            self.finished.extend(self.unsynced.drain(..).map(|ticket| (ticket, result())));
        }
        true
    }

    fn reap(&mut self) -> Option<Completion> {
        self.finished.pop_front()
    }
}
