//! Answers to reads that wait for another connection's vhost-user writes.
//!
//! A write that is unfinished in its ring is done again after a restart. A client that had read it
//! and then overwritten it would see it come back. So a read is answered only once every vhost-user
//! write whose data it may have has completed. A device does that for its own reads itself.

use std::ops::Range;

use tandem_protocol::ReadData;

use super::{Frontends, Role};
use crate::connection::{Connection, Unanswered};

/// A write, by the key of its connection and its number there.
type WriteId = (usize, u64);

struct HeldRead {
    request: Unanswered,
    range: Range<u64>,
    data: ReadData,
    writes: Vec<WriteId>,
}

#[derive(Default)]
pub(super) struct HeldReads(Vec<HeldRead>);

impl HeldReads {
    /// Stops waiting for those writes of a connection that have ended.
    fn review(&mut self, key: usize, connection: &dyn Connection) {
        for read in self.0.iter_mut().filter(|read| read.writes.iter().any(|it| it.0 == key)) {
            let mut left = connection.repeatable_writes(&read.range);
            left.sort_unstable();
            read.writes.retain(|(writer, it)| *writer != key || left.binary_search(it).is_ok());
        }
    }

    /// A connection has gone. If its client is to repeat those writes, others' reads are paused.
    pub fn forget_writes_of(&mut self, key: usize) {
        self.0.iter_mut().for_each(|read| read.writes.retain(|(writer, _)| *writer != key));
    }
}

impl Frontends {
    /// Answers a read of `range` now, or when it may be.
    #[cold]
    pub(super) fn answer_in_company(
        &mut self,
        request: Unanswered,
        range: Range<u64>,
        data: ReadData,
    ) {
        let export = &self.client(request.key).expect("it is no orphan").session.export;
        let (disk, generation) = (export.disk, export.generation);
        let mut writes = Vec::new();
        if !generation.is_checkpoint() {
            for other in self.present_clients(disk).filter(|it| it.session.key != request.key) {
                let numbers = other.connection.repeatable_writes(&range);
                writes.extend(numbers.into_iter().map(|number| (other.session.key, number)));
            }
        }
        match writes.is_empty() && !request.permit.are_reads_paused() {
            true => self.deliver(request, Ok(data)),
            false => self.held_reads.0.push(HeldRead { request, range, data, writes }),
        }
    }

    /// Follows anything that may have ended a write of the connection `key`.
    pub(super) fn review_held_reads(&mut self, key: usize) {
        if !self.held_reads.0.is_empty()
            && let Some(Role::Client(writer)) = self.endpoints.get(key)
        {
            self.held_reads.review(key, &*writer.connection);
            self.release_reads();
        }
    }

    /// Answers the held reads that have nothing more to wait for.
    pub(super) fn release_reads(&mut self) {
        let is_free = |read: &mut HeldRead| {
            let permit = &read.request.permit;
            permit.is_orphan() || read.writes.is_empty() && !permit.are_reads_paused()
        };
        for read in Vec::from_iter(self.held_reads.0.extract_if(.., is_free)) {
            self.deliver(read.request, Ok(read.data));
        }
    }
}
