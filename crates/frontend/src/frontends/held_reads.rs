//! Answers to reads that wait for another connection's vhost-user writes.
//!
//! A write that is unfinished in its ring is done again after a restart. A client that had read it
//! and then overwritten it would see it come back. So a read is answered only once every vhost-user
//! write whose data it may have has completed. A device does that for its own reads itself.

use std::ops::Range;

use tandem_protocol::ReadData;

use super::Frontends;
use crate::connection::Unanswered;

/// A write, by the key of its connection and its tag there.
type WriteId = (usize, u64);

struct HeldRead {
    request: Unanswered,
    data: ReadData,
    writes: Vec<WriteId>,
}

#[derive(Default)]
pub(super) struct HeldReads(Vec<HeldRead>);

impl HeldReads {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes note that a request has completed, which may be a write that some read waits for.
    pub fn completed(&mut self, request: WriteId) {
        self.0.iter_mut().for_each(|read| read.writes.retain(|it| *it != request));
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
        range: &Range<u64>,
        data: ReadData,
    ) {
        let export = &self.client(request.key).expect("it is no orphan").session.export;
        let (disk, generation) = (export.disk, export.generation);
        let mut writes = Vec::new();
        if !generation.is_checkpoint() {
            for other in self.present_clients(disk).filter(|it| it.session.key != request.key) {
                let tags = other.connection.repeatable_writes(range);
                writes.extend(tags.into_iter().map(|tag| (other.session.key, tag)));
            }
        }
        match writes.is_empty() && !request.permit.are_reads_paused() {
            true => self.deliver(request, Ok(data)),
            false => self.held_reads.0.push(HeldRead { request, data, writes }),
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
