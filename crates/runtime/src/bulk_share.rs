//! The part of the host's work on bulk bytes that one shard does itself.
//!
//! Waking the bulk thread takes a shard longer than copying or verifying 64 KiB does. So the shard keeps
//! a job that is so short, unless it has small writes to serve and that thread is awake anyway.
//!
//! It also helps with the jobs that have waited in the host's queue. A step of those can take as long as
//! several small writes do, so it prefers the pauses between them. See journal/mixed-traffic.md.

use std::sync::Arc;
use std::time::Duration;

use tandem_protocol::{Message, Time};

use crate::bulk::{BulkQueue, Job, Work};
use crate::clock;
use crate::peers::Peers;

/// The most bytes that a short job goes through.
pub const SHORT_JOB_BYTES: u64 = 64 << 10;
/// This long after a small write, it has been answered and its burst is over.
const PAUSE: Duration = Duration::from_micros(100);
/// A shard waits no longer than this for a pause, before it helps all the same.
const LONGEST_WAIT_FOR_A_PAUSE: Duration = Duration::from_millis(10);
/// A shard that has had no small write for this long has time for short jobs.
const REST: Duration = Duration::from_millis(1);

pub struct BulkShare {
    queue: Arc<BulkQueue>,
    shard: usize,
    /// It keeps only one, so a stream of short jobs still spreads over the host's threads.
    kept: Option<Work>,
    small_write_at: Time,
}

impl BulkShare {
    pub fn new(queue: Arc<BulkQueue>, shard: usize) -> Self {
        Self { queue, shard, kept: None, small_write_at: Time(0) }
    }

    /// A small write has come, from a guest or from another host.
    pub fn note_small_write(&mut self, now: Time) {
        self.small_write_at = now;
        self.queue.note_small_write(now);
    }

    /// Leaves a job to whichever thread has time.
    pub fn hand_out(&self, job: Job, now: Time) {
        self.queue.push(job, self.shard, now);
    }

    /// Takes a short job. The shard must call [`Self::run_kept`] before it sleeps.
    pub fn keep_or_hand_out(&mut self, work: Work, now: Time) {
        let has_time = now >= self.small_write_at + REST;
        if self.kept.is_none() && (has_time || !self.queue.is_bulk_thread_awake()) {
            self.kept = Some(work);
        } else {
            self.hand_out(Job::Run(work), now);
        }
    }

    /// From when there is a job for this shard.
    pub fn deadline(&self) -> Option<Time> {
        if self.kept.is_some() {
            return Some(Time(0));
        }
        let due = self.queue.help_due(self.shard)?;
        Some((self.small_write_at + PAUSE).clamp(due, due + LONGEST_WAIT_FOR_A_PAUSE))
    }

    /// Does the short job that it has kept. Returns whether there was one.
    pub fn run_kept(&mut self) -> bool {
        self.kept.take().map(|work| work()).is_some()
    }

    /// Takes one step of a job that is due, or of what `peers` has begun to send. Returns whether there was any.
    pub fn help(&self, peers: &mut Peers<Message>) -> bool {
        self.queue.step(peers, self.deadline().is_some_and(|due| due <= clock::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::doorbell::Doorbell;
    use crate::event_loop::WAKE;

    const NOW: Time = Time(1_000_000_000);

    /// A shard's share, and the bulk thread's bell.
    fn share() -> (BulkShare, Arc<Doorbell>) {
        let bell = || Doorbell::new(mio::Poll::new().unwrap().registry(), WAKE).unwrap();
        let bulk_thread = bell();
        let queue = BulkQueue::new(Some(bulk_thread.clone()), vec![bell()]);
        (BulkShare::new(queue.into(), 0), bulk_thread)
    }

    fn keeps_a_short_job(share: &mut BulkShare) -> bool {
        share.keep_or_hand_out(Box::new(|| {}), NOW);
        share.queue.help_due(0).is_none()
    }

    #[test]
    fn a_shard_keeps_one_short_job_and_cannot_sleep_on_it() {
        let (mut share, _) = share();
        assert!(keeps_a_short_job(&mut share));
        assert_eq!(share.deadline(), Some(Time(0)));
        assert!(!keeps_a_short_job(&mut share));
    }

    #[test]
    fn beside_small_writes_a_short_job_is_kept_only_to_spare_a_wake() {
        for is_asleep in [false, true] {
            let (mut share, bulk_thread) = share();
            assert!(!is_asleep || bulk_thread.prepare_to_sleep());
            share.note_small_write(NOW);
            assert_eq!(keeps_a_short_job(&mut share), is_asleep);
        }
    }

    #[test]
    fn a_shard_helps_in_a_pause_between_small_writes_or_when_none_has_come_for_long() {
        let (mut share, _) = share();
        share.note_small_write(NOW);
        share.hand_out(Job::Run(Box::new(|| {})), NOW);
        let due = share.deadline().unwrap();
        share.note_small_write(due);
        assert_eq!(share.deadline(), Some(due + PAUSE));
        share.note_small_write(due + LONGEST_WAIT_FOR_A_PAUSE);
        assert_eq!(share.deadline(), Some(due + LONGEST_WAIT_FOR_A_PAUSE));
    }
}
