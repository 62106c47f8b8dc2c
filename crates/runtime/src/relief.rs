//! A shard that falls behind its guests has a shard on another thread send its records, and its
//! acknowledgements and requests for leases too.
//!
//! A disk belongs to one shard, so one disk's surge can ask more of a core than it has while the
//! host's other cores poll. Encrypting and sending are the largest part of a small write that needs
//! none of the disk's state. The sibling uses its own link, so the mirror's sibling does the receiving.
//!
//! A record then visits two more cores, which is worth it only while writes queue. And each change of
//! path may reorder two records, which splits the mirror's copy of the log. So relief begins with a
//! backlog, and lasts for a while. See journal/mixed-traffic.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Message, Time};

use crate::data_thread::ShardSet;

/// A shard is behind if one look at its guests finds this many new requests.
const BACKLOG_REQUESTS: usize = 2;
/// It counts as behind for this long afterwards.
const LASTS: Duration = Duration::from_millis(1);

/// Messages for a sibling to send, in order.
pub type Records = Vec<(HostId, Message)>;

/// Until when a shard is behind. It has a cache line to itself.
#[derive(Default)]
#[repr(align(128))]
struct BehindUntil(AtomicU64);

/// What a host's shards know of one another.
pub struct Backlogs(Arc<[BehindUntil]>);

impl Backlogs {
    pub fn new(shards: usize) -> Self {
        Self((0..shards).map(|_| BehindUntil::default()).collect())
    }

    pub fn relief_for(&self, shard: usize) -> Relief {
        Relief { shards: self.0.clone(), shard, sibling: None, records: Vec::new() }
    }
}

/// Decides who sends one shard's records.
pub struct Relief {
    shards: Arc<[BehindUntil]>,
    shard: usize,
    /// The sibling that does, and until when.
    sibling: Option<(usize, Time)>,
    records: Records,
}

impl Relief {
    /// Takes note of a look at the guests. Call it only while no record is held. Only a sibling that
    /// is `elsewhere`, on another thread, is any relief.
    pub fn found(&mut self, requests: usize, elsewhere: ShardSet, now: Time) {
        if requests < BACKLOG_REQUESTS {
            return;
        }
        let (count, until) = (self.shards.len(), now + LASTS);
        self.shards[self.shard].0.store(until.0, Relaxed);
        let present = self.sibling.map(|(sibling, _)| sibling);
        let mut siblings =
            present.into_iter().chain((1..count).map(|it| (self.shard + it) % count));
        let has_time = |sibling: &usize| {
            elsewhere.has(*sibling) && self.shards[*sibling].0.load(Relaxed) <= now.0
        };
        self.sibling = siblings.find(has_time).map(|sibling| (sibling, until));
    }

    /// Whether a sibling should send this message.
    pub fn is_for_sibling(&self, message: &Message, now: Time) -> bool {
        self.sibling.is_some_and(|(_, until)| now < until) && message.is_routine()
    }

    /// Keeps a message that is for the sibling, until [`Self::take`].
    pub fn hold(&mut self, to: HostId, message: Message) {
        self.records.push((to, message));
    }

    /// The records that are held, if any, and the shard that is to send them.
    pub fn take(&mut self) -> Option<(usize, Records)> {
        let (sibling, _) = self.sibling.filter(|_| !self.records.is_empty())?;
        Some((sibling, std::mem::take(&mut self.records)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Time = Time(1_000_000);

    fn three_shards() -> [Relief; 3] {
        let backlogs = Backlogs::new(3);
        [0, 1, 2].map(|shard| backlogs.relief_for(shard))
    }

    fn sibling_after_a_backlog(relief: &mut Relief, now: Time) -> Option<usize> {
        relief.found(BACKLOG_REQUESTS, ShardSet::first(3), now);
        relief.sibling.map(|(sibling, _)| sibling)
    }

    #[test]
    fn a_shard_that_keeps_up_or_is_alone_sends_its_own_records() {
        let mut first = Backlogs::new(3).relief_for(0);
        first.found(BACKLOG_REQUESTS - 1, ShardSet::first(3), NOW);
        assert_eq!(first.sibling, None);
        assert_eq!(sibling_after_a_backlog(&mut Backlogs::new(1).relief_for(0), NOW), None);
    }

    #[test]
    fn a_sibling_on_the_same_thread_is_not_asked() {
        let [mut first, ..] = three_shards();
        first.found(BACKLOG_REQUESTS, ShardSet::default(), NOW);
        assert_eq!(first.sibling, None);
        first.found(BACKLOG_REQUESTS, ShardSet::of(2), NOW);
        assert_eq!(first.sibling, Some((2, NOW + LASTS)));
    }

    #[test]
    fn only_a_sibling_that_keeps_up_is_asked() {
        let mut shards = three_shards();
        let asked = [1, 0, 2, 0].map(|shard| sibling_after_a_backlog(&mut shards[shard], NOW));
        assert_eq!(asked, [Some(2), Some(2), None, None]);
        assert_eq!(sibling_after_a_backlog(&mut shards[0], NOW + LASTS), Some(1));
    }

    #[test]
    fn a_shard_stays_with_its_sibling_when_a_nearer_one_has_caught_up() {
        let mut shards = three_shards();
        shards[1].found(BACKLOG_REQUESTS, ShardSet::first(3), NOW);
        assert_eq!(sibling_after_a_backlog(&mut shards[0], NOW), Some(2));
        assert_eq!(sibling_after_a_backlog(&mut shards[0], NOW + LASTS), Some(2));
    }
}
