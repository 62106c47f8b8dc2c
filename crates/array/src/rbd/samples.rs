//! Checksums of an owner's last writes and trims, by which the next notices `rbd snap rollback` of an image that has
//! no [stamp](super::spare) past its snapshots yet, and some of what other programs write to any image.
//!
//! They are stored before each write of the superblock, and one is withdrawn before any of its bytes is written
//! again. The latest is not withdrawn, but made to allow both the old bytes and the new, so that an owner which dies
//! leaves one. So each stored sample is true of the image at all times, unless another program has changed that.
//! A login compares them once it has the lock. If one differs, the superblock reads as blank until it is written.
//!
//! Earlier releases withdraw nothing. So the samples are stored with a token, and count only while that is the
//! fence. A taker puts its own token on them in the operation that moves the fence.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::ops::Range;

use crc_fast::CrcAlgorithm::Crc64Nvme;
use futures_util::future::try_join_all;
use rustix::io::Errno;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::Token;
use tokio::sync::Mutex;

use super::connection::Connection;
use super::fault::Fault;
use super::open_image::{Held, OpenImage};
use crate::journal_area::is_zeros;

const MAX_DATA_SAMPLES: usize = 12;
/// Samples of zeros are counted apart, since a snapshot often has zeros there too.
const MAX_ZERO_SAMPLES: usize = 4;
/// How many earlier sizes of the image have a sample of their own.
const MAX_CUTS: usize = 8;
/// So many fit in an attribute that is read in one call, even if each has [`MAX_CHECKSUMS`].
const MAX_SAMPLES: usize = MAX_DATA_SAMPLES + MAX_ZERO_SAMPLES + MAX_CUTS;
const MAX_CHECKSUMS: usize = 4;
const MAX_SAMPLE_BYTES: usize = 4096;
const SECTOR: usize = SECTOR_BYTES as usize;
static ZEROS: [u8; MAX_SAMPLE_BYTES] = [0; MAX_SAMPLE_BYTES];

/// A write or a zeroing of some of the image's bytes.
#[derive(Clone)]
pub(super) struct Edit<'a> {
    pub bytes: Range<u64>,
    /// `None` if it zeroes them.
    pub data: Option<&'a [u8]>,
}

/// Some bytes of an edit that has succeeded.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Sample {
    offset: u64,
    len: usize,
    /// The bytes have one of these. There are several only for a single sector, whose writes are never torn.
    checksums: Vec<u32>,
    /// The checksum of the first sector, which is not stored.
    head: Option<u32>,
}

impl Sample {
    fn of(offset: u64, data: &[u8]) -> Self {
        let len = data.len().min(MAX_SAMPLE_BYTES);
        let (checksums, head) = (vec![checksum(&data[..len])], data.get(..SECTOR).map(checksum));
        Self { offset, len, checksums, head }
    }

    /// Reads what `Display` wrote.
    fn parse(text: &str) -> Option<Self> {
        let mut fields = text.split(',');
        let offset = fields.next()?.parse().ok()?;
        let len = fields.next()?.parse().ok().filter(|it| *it <= MAX_SAMPLE_BYTES)?;
        let checksums: Vec<_> = fields.map(|it| it.parse().ok()).collect::<Option<_>>()?;
        (!checksums.is_empty()).then_some(Self { offset, len, checksums, head: None })
    }

    fn bytes(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.len as u64)
    }

    fn is_of_zeros(&self) -> bool {
        self.checksums == [checksum(&ZEROS[..self.len])]
    }

    fn is_changed_by(&self, edit: &Edit) -> bool {
        overlap(&self.bytes(), &edit.bytes) && (edit.data.is_some() || !self.is_of_zeros())
    }

    /// A sample of the first sector that is true before `edit`, after it, and if it fails.
    fn allowing(&self, Edit { bytes, data }: &Edit) -> Option<Self> {
        let mut checksums =
            if self.len == SECTOR { self.checksums.clone() } else { vec![self.head?] };
        let sector = self.offset..self.offset + SECTOR_BYTES;
        if overlap(&sector, bytes) {
            let at = sector.start.checked_sub(bytes.start).filter(|_| sector.end <= bytes.end)?;
            let new = checksum(&data.map_or(&ZEROS[..], |it| &it[at as usize..])[..SECTOR]);
            checksums.extend(Some(new).filter(|it| !checksums.contains(it)));
        }
        let sample = Self { offset: self.offset, len: SECTOR, checksums, head: None };
        (sample.checksums.len() <= MAX_CHECKSUMS).then_some(sample)
    }
}

impl fmt::Display for Sample {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{},{}", self.offset, self.len)?;
        self.checksums.iter().try_for_each(|it| write!(f, ",{it}"))
    }
}

/// Not CRC-32C, which is the same for all blocks that end in their own, as ext4's superblock does.
fn checksum(data: &[u8]) -> u32 {
    crc_fast::checksum(Crc64Nvme, data) as u32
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
        let differs = async |it: &mut Sample| match image.read(it.offset, it.len).await {
            // A damaged object must not keep the rest of the disk closed.
            Err(fault) if fault.is(Errno::IO) => Ok(false),
            read => read.map(|data| {
                it.head = data.get(..SECTOR).map(checksum);
                !it.checksums.contains(&checksum(&data))
            }),
        };
        let has_gone_back = try_join_all(stored.iter_mut().map(differs)).await?.contains(&true);
        let samples = if has_gone_back { Vec::new() } else { stored.clone() };
        let recent = Recent { samples, ..Recent::default() }.into();
        Ok(Self { recent, stored: stored.into(), has_gone_back: has_gone_back.into() })
    }

    /// A roll-back to a snapshot from before a resize cuts off the samples past that snapshot's size, and once that
    /// snapshot is deleted it looks like a mere shrink. So from now on, the latest write below each such size keeps its sample.
    pub(super) fn cover(&self, snapshot_sizes: Vec<u64>, disk_bytes: u64) {
        let sizes = BTreeSet::from_iter(snapshot_sizes);
        self.recent.borrow_mut().cuts =
            sizes.range(..disk_bytes).rev().take(MAX_CUTS).copied().collect();
    }

    pub(super) fn has_gone_back(&self) -> bool {
        self.has_gone_back.get()
    }

    /// Runs the `change` that makes an edit. One that is past the disk's end leaves no sample.
    pub(super) async fn around(
        &self,
        open: &OpenImage,
        (edit, is_in_disk): (Edit<'_>, bool),
        change: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
        let likely_data = self.recent.borrow().likely_data(&edit);
        let id = self.recent.borrow_mut().begin(&edit);
        let withdraw_and_change = async {
            let sample = match edit.data {
                _ if !is_in_disk => None,
                Some(data) => Some(Sample::of(edit.bytes.start, data)),
                None => zeros_if_it_has_data(open, likely_data).await,
            };
            self.replace(open, |old| self.recent.borrow().withdraw(old, &edit)).await?;
            change.await.map(|()| sample)
        };
        let result = withdraw_and_change.await;
        self.recent.borrow_mut().finish(id, result.clone().ok().flatten());
        result.map(drop)
    }

    /// Stores those of the latest edits, if there are any. A host writes the superblock of an image that has gone
    /// back only once the operator has accepted that.
    pub(super) async fn store_before_superblock(&self, open: &OpenImage) -> Result<(), Fault> {
        let choose = |old: &[Sample]| match &self.recent.borrow().samples[..] {
            [] if !self.has_gone_back() => old.to_vec(),
            recent => recent.to_vec(),
        };
        self.replace(open, choose).await?;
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
        let words = String::from_iter(new.iter().map(|it| format!(" {it}")));
        // If the call fails, either list may be there.
        stored.extend_from_slice(&new);
        let store = move |Held { connection, status, .. }: &Held| {
            let own = status.record.get().expect("it has fenced");
            connection.objects.store_samples(own, &(heading(own.token) + &words))
        };
        open.call_with_all(store).await.map(|()| *stored = new)
    }
}

/// The sample that zeroing these bytes will leave. Zeroing zeros leaves nothing that a roll-back could undo.
async fn zeros_if_it_has_data(open: &OpenImage, bytes: Range<u64>) -> Option<Sample> {
    let len = (bytes.end - bytes.start) as usize;
    let old = open.connection.image.read(bytes.start, len).await.ok()?;
    (!is_zeros(&old)).then(|| Sample::of(bytes.start, &ZEROS[..len]))
}

/// The samples of the last edits whose bytes no later one has changed, oldest first.
#[derive(Default)]
struct Recent {
    samples: Vec<Sample>,
    /// The sizes to which a roll-back can cut the image.
    cuts: Vec<u64>,
    /// The changes that have not ended, each with whether another has overlapped it.
    changes: HashMap<u64, (Range<u64>, bool)>,
    last_id: u64,
}

impl Recent {
    /// A sample's worth of an edit's bytes: where it meets the latest sample, or else its first.
    fn likely_data(&self, edit @ Edit { bytes, .. }: &Edit) -> Range<u64> {
        let met = self.samples.iter().rfind(|it| it.is_changed_by(edit));
        let start = met.map_or(bytes.start, |it| it.offset.max(bytes.start));
        start..bytes.end.min(start + MAX_SAMPLE_BYTES as u64)
    }

    /// What may stay of the `stored` samples during an edit that has begun.
    fn withdraw(&self, stored: &[Sample], edit: &Edit) -> Vec<Sample> {
        let mut kept = Vec::from_iter(stored.iter().filter(|it| !it.is_changed_by(edit)).cloned());
        if let Some(latest) = stored.last().filter(|it| it.is_changed_by(edit)) {
            let other = || self.samples.last().filter(|it| !kept.contains(it)).cloned();
            kept.extend(latest.allowing(edit).or_else(other));
        }
        kept
    }

    fn begin(&mut self, edit: &Edit) -> u64 {
        self.samples.retain(|it| !it.is_changed_by(edit));
        let (bytes, mut has_rival) = (edit.bytes.clone(), false);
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
        let all = &self.samples;
        let (zeros, mut data): (Vec<_>, Vec<_>) =
            (0..all.len()).partition(|n| all[*n].is_of_zeros());
        let latest_below = |cut: &u64| data.iter().copied().rfind(|n| all[*n].bytes().end <= *cut);
        let spared = Vec::from_iter(self.cuts.iter().filter_map(latest_below));
        data.retain(|n| !spared.contains(n));
        if zeros.len() > MAX_ZERO_SAMPLES {
            self.samples.remove(zeros[0]);
        } else if data.len() > MAX_DATA_SAMPLES {
            // A roll-back goes upwards. So the older half is for writes that lie below all later ones.
            let is_undercut =
                |n: &usize| data.iter().any(|m| m > n && all[*m].offset < all[*n].offset);
            let (older, newer) = data.split_at(MAX_DATA_SAMPLES / 2);
            let least_useful = older.iter().copied().find(is_undercut).unwrap_or(newer[0]);
            self.samples.remove(least_useful);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rbd::aio::MAX_ATTRIBUTE_BYTES;

    fn write(bytes: Range<u64>) -> Edit<'static> {
        Edit { data: Some(&[1; 4096][..(bytes.end - bytes.start) as usize]), bytes }
    }

    #[test]
    fn the_lowest_write_is_kept_beside_the_latest() {
        let mut recent = Recent::default();
        for offset in [9000, 0].into_iter().chain((20..100).rev().map(|it| it * 512)) {
            let id = recent.begin(&write(offset..offset + 512));
            recent.finish(id, Some(Sample::of(offset, &[1; 512])));
        }
        let kept = recent.samples.iter().map(|it| it.offset / 512);
        assert!(kept.eq([0].into_iter().chain((20..31).rev())));
    }

    #[test]
    fn writes_that_overlap_in_place_and_time_leave_no_sample() {
        let mut recent = Recent::default();
        let ids = [0..1024, 512..2048, 2048..2560].map(|it| (it.start, recent.begin(&write(it))));
        for (offset, id) in ids {
            recent.finish(id, Some(Sample::of(offset, &[1; 512])));
        }
        assert_eq!(recent.samples, [Sample::of(2048, &[1; 512])]);
        recent.begin(&write(0..4096));
        assert_eq!(recent.samples, []);
    }

    #[test]
    fn blocks_that_end_in_their_own_crc_have_different_samples() {
        let sample = |byte| {
            let body = [byte; 1020];
            Sample::of(0, &[&body[..], &tandem_log::checksum(&body).to_le_bytes()].concat())
        };
        assert_ne!(sample(1).checksums, sample(2).checksums);
    }

    #[test]
    fn the_longest_list_fits_in_its_attribute() {
        let checksums = vec![u32::MAX; MAX_CHECKSUMS];
        let sample = Sample { offset: u64::MAX, len: MAX_SAMPLE_BYTES, checksums, head: None };
        assert_eq!(Sample::parse(&sample.to_string()).as_ref(), Some(&sample));
        let token = Token { epoch: tandem_log::Epoch(u64::MAX), connection: !0 };
        let text = heading(token) + &format!(" {sample}").repeat(MAX_SAMPLES);
        assert!(text.len() <= MAX_ATTRIBUTE_BYTES);
    }

    /// Up to four edits are under way at once. Their sectors land in any order, and some never do.
    #[test]
    fn every_stored_sample_is_true_whenever_its_owner_dies() {
        for seed in 0..100 {
            let mut random = fastrand::Rng::with_seed(seed);
            let (mut recent, mut stored) = (Recent::default(), Vec::new());
            let (mut image, mut under_way) = (vec![0; 24 * SECTOR], Vec::new());
            for _ in 0..400 {
                if random.u8(..16) == 0 && !recent.samples.is_empty() {
                    stored = recent.samples.clone();
                }
                if random.usize(..4) >= under_way.len() {
                    let (first, byte) = (random.usize(..16), random.u8(..6));
                    let mut sectors = Vec::from_iter(first..first + random.usize(1..=8));
                    let (offset, data) =
                        ((first * SECTOR) as u64, vec![byte; sectors.len() * SECTOR]);
                    let bytes = offset..offset + data.len() as u64;
                    let edit = Edit { bytes, data: (byte > 0).then_some(&*data) };
                    let id = recent.begin(&edit);
                    stored = recent.withdraw(&stored, &edit);
                    random.shuffle(&mut sectors);
                    under_way.push((id, Sample::of(offset, &data), byte, sectors));
                }
                let chosen = random.usize(..under_way.len());
                let (_, _, byte, sectors) = &mut under_way[chosen];
                if let Some(sector) = sectors.pop().filter(|_| random.u8(..20) > 0) {
                    image[sector * SECTOR..][..SECTOR].fill(*byte);
                    if sectors.is_empty() {
                        let (id, sample, ..) = under_way.remove(chosen);
                        recent.finish(id, Some(sample));
                    }
                } else {
                    recent.finish(under_way.remove(chosen).0, None);
                }
                for it in &stored {
                    let found = checksum(&image[it.offset as usize..][..it.len]);
                    assert!(it.checksums.contains(&found), "seed {seed}: {it}");
                }
            }
        }
    }
}
