//! Which blocks of a checkpoint's image have changed since an earlier one, and which are holes.

use std::ops::Range;

use bytes::Bytes;
use rangemap::RangeSet;
use tandem_log::{SECTOR_BYTES, Sector};

use super::fetch::parts_in;
use super::{Image, Owner};
use crate::task::yield_now;
use crate::{ArrayOp, Context, Extent, HoleMap};

/// One answer looks at so much of the image's index, so that it does not hold guests up.
const MOST_PIECES: usize = 2048;

impl Owner {
    /// Returns encoded [`Extent`]s.
    pub(super) async fn describe_held(
        &self,
        image: &Image,
        context: Context,
        range: Range<Sector>,
    ) -> Bytes {
        match context {
            Context::Changes => self.changes_in(image, range).await,
            Context::Holes => self.holes_in(image, range).await,
        }
    }

    /// The log has the last word on what is dirty, and the array on the rest, just as for a read.
    async fn holes_in(&self, image: &Image, mut range: Range<Sector>) -> Bytes {
        const UNIT_SECTORS: u64 = HoleMap::UNIT_BYTES / SECTOR_BYTES;
        self.changed().until(|| image.index.borrow().whole().is_ok()).await;
        let _room = image.reads.take(1).await;
        let first = Sector(range.start.0 / UNIT_SECTORS * UNIT_SECTORS);
        range.end = range.end.min(first + HoleMap::MOST_BYTES / SECTOR_BYTES);
        let later =
            image.index.borrow().look_up(&range).ok().and_then(|mut it| it.nth(MOST_PIECES));
        range.end = later.map_or(range.end, |it| it.range.start);
        loop {
            yield_now().await;
            let (parts, round) = (parts_in(&image.index.borrow(), &range), self.volume.round());
            let mut holes = RangeSet::new();
            if !parts.iter().all(|it| it.is_dirty()) {
                let (offset, end) = (first.0 * SECTOR_BYTES, range.end.0 * SECTOR_BYTES);
                // After a failure the blocks count as data, and whoever copies them meets the cause.
                let answer = self
                    .volume
                    .attempt(&self.claim, ArrayOp::Holes { offset, len: end - offset })
                    .await;
                let found = HoleMap::decode(offset..end, &answer.unwrap_or_default().0);
                holes.extend(
                    found
                        .holes()
                        .map(|it| Sector(it.start / SECTOR_BYTES)..Sector(it.end / SECTOR_BYTES)),
                );
                self.volume.verify_volume_for_miss(&self.claim).await;
            }
            if !holes.is_empty() && self.volume.round() != round {
                continue;
            }
            for part in parts {
                match part.version {
                    Some(version) if version.is_zero() => holes.insert(part.range),
                    Some(version) if version.is_dirty() => holes.remove(part.range),
                    _ => {}
                }
            }
            let mut runs = Vec::from_iter(holes.gaps(&range).map(|it| (it, false)));
            runs.extend(
                holes.overlapping(&range).map(|it| (it.start.max(range.start)..it.end, true)),
            );
            runs.sort_by_key(|(run, _)| run.start);
            return Extent::encode(runs.into_iter().map(Extent::of));
        }
    }

    async fn changes_in(&self, image: &Image, range: Range<Sector>) -> Bytes {
        let _turn = image.comparing.take(1).await;
        if image.difference.get().is_none() {
            let _ = image.difference.set(self.volume.read_difference(&self.claim).await);
        }
        match image.difference.get().and_then(Option::as_ref) {
            Some(written) => Extent::encode(written.runs(range).map(Extent::of)),
            None => Extent::encode([Extent::of((range, true))]),
        }
    }
}
