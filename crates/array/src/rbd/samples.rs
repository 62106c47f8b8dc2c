//! Checksums of an owner's last writes, by which the next notices `rbd snap rollback` of an image that has no
//! room for a [stamp](super::spare), or one that ended before it had reached the stamp.
//!
//! They are stored before each write of the superblock, and one is withdrawn before any of its bytes is written
//! again. So each stored sample is true of the image at all times, unless another program has changed that.
//! A login compares them once it has the lock. If one differs, the superblock reads as blank until it is written.
//!
//! Earlier releases withdraw nothing. So the samples are stored with a token, and count only while that is the
//! fence. A taker puts its own token on them in the operation that moves the fence.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::ops::Range;

use futures_util::future::try_join_all;
use rustix::io::Errno;
use tandem_log::checksum;
use tandem_protocol::Token;
use tokio::sync::Mutex;

use super::connection::Connection;
use super::fault::Fault;
use super::open_image::{Held, OpenImage};

/// So many fit in an attribute that is read in one call.
const MAX_SAMPLES: usize = 12;
const MAX_SAMPLE_BYTES: usize = 4096;

/// The first bytes of a write that has succeeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Sample {
    offset: u64,
    len: usize,
    checksum: u32,
}

impl Sample {
    fn of(offset: u64, data: &[u8]) -> Self {
        let len = data.len().min(MAX_SAMPLE_BYTES);
        Self { offset, len, checksum: checksum(&data[..len]) }
    }

    fn parse(text: &str) -> Option<Self> {
        let [offset, len, checksum] = Vec::from_iter(text.split(',')).try_into().ok()?;
        let len = len.parse().ok().filter(|it| *it <= MAX_SAMPLE_BYTES)?;
        Some(Self { offset: offset.parse().ok()?, len, checksum: checksum.parse().ok()? })
    }

    fn bytes(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len as u64)
    }
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> bool {
    a.start < b.end && b.start < a.end
}

fn heading(token: Token) -> String {
    format!("{} {}:", token.epoch.0, token.connection)
}

/// What to store when the fence moves `from` one token `to` another.
pub(super) fn carry_over(stored: &str, from: Token, to: Token) -> String {
    heading(to) + stored.strip_prefix(&heading(from)).unwrap_or_default()
}

/// What to store once all that lay past `end` is known to be lost.
pub(super) fn cut_at(stored: &str, end: u64) -> String {
    let is_kept = |word: &&str| Sample::parse(word).is_none_or(|it| it.bytes().end <= end);
    Vec::from_iter(stored.split(' ').filter(is_kept)).join(" ")
}

/// One login's samples.
#[derive(Default)]
pub(super) struct Samples {
    recent: RefCell<Recent>,
    /// All that may be stored. It is held while they are replaced.
    stored: Mutex<Vec<Sample>>,
    has_gone_back: Cell<bool>,
}

impl Samples {
    /// Compares the image with the samples that `fence` has inherited.
    pub(super) async fn load(
        connection: &Connection,
        disk_bytes: u64,
        fence: Token,
    ) -> Result<Self, Fault> {
        let Connection { image, objects, .. } = connection;
        let text = objects.read_samples().await?;
        let words = text.strip_prefix(&heading(fence)).unwrap_or_default().split_whitespace();
        let mut stored = Vec::from_iter(words.filter_map(Sample::parse));
        stored.retain(|it| it.bytes().end <= disk_bytes);
        let differs = async |it: &Sample| match image.read(it.offset, it.len).await {
            // A damaged object must not keep the rest of the disk closed.
            Err(fault) if fault.is(Errno::IO) => Ok(false),
            read => read.map(|data| checksum(&data) != it.checksum),
        };
        let has_gone_back = try_join_all(stored.iter().map(differs)).await?.contains(&true);
        let samples = if has_gone_back { Vec::new() } else { stored.clone() };
        let recent = Recent { samples, ..Recent::default() }.into();
        Ok(Self { recent, stored: stored.into(), has_gone_back: has_gone_back.into() })
    }

    pub(super) fn has_gone_back(&self) -> bool {
        self.has_gone_back.get()
    }

    /// Runs a `change` of these bytes, which writes `data` unless it zeroes them.
    pub(super) async fn around(
        &self,
        open: &OpenImage,
        (bytes, data): (Range<u64>, Option<&[u8]>),
        change: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
        let id = self.recent.borrow_mut().begin(bytes.clone());
        let withdraw_and_change = async {
            let is_untouched = |it: &Sample| !overlap(&it.bytes(), &bytes);
            self.replace(open, |old| old.iter().copied().filter(is_untouched).collect()).await?;
            change.await
        };
        let result = withdraw_and_change.await;
        let written = data.filter(|_| result.is_ok());
        self.recent.borrow_mut().finish(id, written.map(|it| Sample::of(bytes.start, it)));
        result
    }

    /// Stores those of the latest writes. A host writes the superblock of an image that has gone back only once
    /// the operator has accepted that.
    pub(super) async fn store_before_superblock(&self, open: &OpenImage) -> Result<(), Fault> {
        self.replace(open, |_| self.recent.borrow().samples.clone()).await?;
        self.has_gone_back.set(false);
        Ok(())
    }

    async fn replace(
        &self,
        open: &OpenImage,
        choose: impl FnOnce(&[Sample]) -> Vec<Sample>,
    ) -> Result<(), Fault> {
        let mut stored = self.stored.lock().await;
        let mut new = choose(&stored);
        if new == *stored {
            return Ok(());
        }
        new.truncate(MAX_SAMPLES);
        let words = new.iter().map(|it| format!(" {},{},{}", it.offset, it.len, it.checksum));
        let words = String::from_iter(words);
        // If the call fails, either list may be there.
        stored.extend(&new);
        let store = move |Held { connection, status, .. }: &Held| {
            let own = status.record.get().expect("it has fenced");
            connection.objects.store_samples(own, &(heading(own.token) + &words))
        };
        open.call_with_all(store).await.map(|()| *stored = new)
    }
}

/// The samples of the last writes whose bytes no later change has touched.
#[derive(Default)]
struct Recent {
    samples: Vec<Sample>,
    /// The changes that have not ended, each with whether another has overlapped it.
    changes: HashMap<u64, (Range<u64>, bool)>,
    last_id: u64,
}

impl Recent {
    fn begin(&mut self, bytes: Range<u64>) -> u64 {
        self.samples.retain(|it| !overlap(&it.bytes(), &bytes));
        let mut has_rival = false;
        for rival in self.changes.values_mut().filter(|it| overlap(&it.0, &bytes)) {
            (rival.1, has_rival) = (true, true);
        }
        self.last_id += 1;
        self.changes.insert(self.last_id, (bytes, has_rival));
        self.last_id
    }

    fn finish(&mut self, id: u64, sample: Option<Sample>) {
        if let Some((_, false)) = self.changes.remove(&id) {
            self.samples.extend(sample);
        }
        if self.samples.len() > MAX_SAMPLES {
            // A roll-back goes upwards. So the older half is for writes that lie below all later ones.
            let all = &self.samples;
            let is_undercut = |n: &usize| all[n + 1..].iter().any(|it| it.offset < all[*n].offset);
            let least_useful = (0..MAX_SAMPLES / 2).find(is_undercut).unwrap_or(MAX_SAMPLES / 2);
            self.samples.remove(least_useful);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_write_is_kept_beside_the_latest() {
        let mut recent = Recent::default();
        for offset in [9000, 0].into_iter().chain((20..100).rev().map(|it| it * 512)) {
            let id = recent.begin(offset..offset + 512);
            recent.finish(id, Some(Sample::of(offset, &[1; 512])));
        }
        let kept = recent.samples.iter().map(|it| it.offset / 512);
        assert!(kept.eq([0].into_iter().chain((20..31).rev())));
    }

    #[test]
    fn writes_that_overlap_in_place_and_time_leave_no_sample() {
        let mut recent = Recent::default();
        let ids = [0..1024, 512..2048, 2048..2560].map(|it| (it.start, recent.begin(it)));
        for (offset, id) in ids {
            recent.finish(id, Some(Sample::of(offset, &[1; 512])));
        }
        assert_eq!(recent.samples, [Sample::of(2048, &[1; 512])]);
        recent.begin(0..4096);
        assert_eq!(recent.samples, []);
    }
}
