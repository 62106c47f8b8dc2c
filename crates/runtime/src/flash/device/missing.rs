//! Stands in for a drive that has been closed.

use std::collections::VecDeque;
use std::io;

use tandem_protocol::FlashOp;

use super::{Completion, Device, Ticket};

/// Fails every operation.
#[derive(Default)]
pub struct Missing(VecDeque<Ticket>);

impl Device for Missing {
    fn start(&mut self, ticket: Ticket, _: FlashOp) {
        self.0.push_back(ticket);
    }

    fn reap(&mut self) -> Option<Completion> {
        Some((self.0.pop_front()?, Err(io::ErrorKind::NotFound.into())))
    }
}
