//! For files in memory, where an operation is a copy and never waits. io_uring would hand each
//! one to a worker thread, at many times the cost.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;
use tandem_protocol::FlashOp;

use super::buffer::Buffer;
use super::memory_file::View;
use super::{Completion, Device, Ticket};
use crate::flash::Class;

/// Large operations are done in pieces of under ten microseconds. Two of the largest records fit.
const STEP_BYTES: usize = 72 << 10;

pub struct Inline {
    file: View,
    /// They take turns, a piece each. The windows in front of the device keep this short.
    unfinished: VecDeque<(Ticket, Transfer)>,
    finished: VecDeque<Completion>,
}

/// What is left of an operation.
enum Transfer {
    Read { offset: u64, len: usize, buffer: Buffer },
    Write { request: FlashOp, done: usize },
}

impl Transfer {
    fn new(request: FlashOp) -> Self {
        match request {
            FlashOp::Read { offset, len } => {
                Self::Read { offset, len: len as usize, buffer: Buffer::new(len as usize, 1) }
            }
            _ => Self::Write { request, done: 0 },
        }
    }

    /// Moves up to `limit` bytes. Returns whether that was the last of them.
    fn advance(&mut self, file: &View, limit: usize) -> io::Result<bool> {
        match self {
            Self::Read { offset, len, buffer } => {
                let done = buffer.contents().len();
                file.read(*offset + done as u64, limit.min(*len - done), buffer)?;
                Ok(buffer.contents().len() == *len)
            }
            Self::Write { request, done } => {
                let (offset, end, mut start) = (request.extent().start, *done + limit, 0);
                for buffer in request.buffers() {
                    let until = end.min(start + buffer.len());
                    if *done < until {
                        file.write(offset + *done as u64, &buffer[*done - start..until - start])?;
                        *done = until;
                    }
                    start += buffer.len();
                }
                Ok(*done == start)
            }
        }
    }
}

impl Inline {
    pub fn new(file: View) -> Self {
        Self { file, unfinished: VecDeque::new(), finished: VecDeque::new() }
    }

    fn advance(&mut self, ticket: Ticket, mut transfer: Transfer) {
        let result = match (transfer.advance(&self.file, STEP_BYTES), transfer) {
            (Ok(false), rest) => return self.unfinished.push_back((ticket, rest)),
            (Ok(true), Transfer::Read { buffer, .. }) => Ok(buffer.into_bytes()),
            (Ok(true), Transfer::Write { .. }) => Ok(Bytes::new()),
            (Err(error), _) => Err(error),
        };
        self.finished.push_back((ticket, result));
    }
}

impl Device for Inline {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let transfer = Transfer::new(request);
        match ticket.class {
            Class::GuestWrite | Class::GuestRead | Class::LargeRead => {
                self.advance(ticket, transfer)
            }
            Class::Background => self.unfinished.push_back((ticket, transfer)),
        }
    }

    fn step(&mut self) -> bool {
        let Some((ticket, transfer)) = self.unfinished.pop_front() else { return false };
        self.advance(ticket, transfer);
        true
    }

    fn reap(&mut self) -> Option<Completion> {
        self.finished.pop_front()
    }
}
