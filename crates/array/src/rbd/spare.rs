//! A stamp in the image itself, by which an owner notices `rbd snap rollback`.
//!
//! The journal's superblock is in an object of Tandem's own, which a roll-back leaves as it is. So each write of
//! a slot or the counter first raises a count in a sector past the disk, for which the owner grows the image. librbd
//! writes that sector, so it goes back with the data. The count and its place are then recorded beside the journal.
//! While the image has another count, the superblock reads as blank, like that of any volume which has gone back.
//!
//! A roll-back restores the objects from the first on, and may end at any. But before that it gives the image the
//! snapshot's size. So each stamp is written past the end of every snapshot, and a roll-back's first step cuts it off.
//! A snapshot that is taken later has all that the stamp vouches for.
//!
//! Until the upgrade from 0.5.0 is committed, only an image that was added with room has a stamp, which stays in place.
//!
//! A snapshot can hold an earlier disk's stamp, so each disk begins to count at a random number.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_executor::block_on;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::JOURNAL_BYTES;

use super::client::Image;
use super::connection::Connection;
use super::fault::Fault;
use super::image_lock;
use crate::journal_area::{SPARE_STAMP_MAGIC, is_zeros};
use crate::types::SEARCH_BYTES;

/// How far past its disk an image is grown at first. Other programs expect round sizes.
const SPARE_BYTES: u64 = 1 << 20;
/// How far it is grown past a snapshot.
const STEP_BYTES: u64 = 4 << 10;
/// A removal reads no more than this to see that the room holds nothing else.
const MOST_ROOM_BYTES: u64 = 1 << 30;
/// Where the record is, among the journal's objects. No host's request reaches it.
pub(super) const RECORD_OFFSET: u64 = JOURNAL_BYTES;

/// The sector in the image and the record have the same bytes: the magic, then these four numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SpareStamp {
    /// Where the sector is in the image.
    pub offset: u64,
    /// Zero until the sector has been written.
    count: u64,
    /// No snapshot ended before this sector when it was written. Release 0.4.0 never says so.
    fits_all_snapshots: bool,
    /// Every snapshot did. Release 0.5.0 never says so.
    pub is_past_snapshots: bool,
}

impl SpareStamp {
    /// The stamp of a disk of `disk_bytes`, if it has one or `is_wanted`. A record of a place within the disk
    /// is an earlier disk's.
    pub(super) async fn load(
        connection: &Connection,
        disk_bytes: u64,
        is_wanted: bool,
    ) -> Result<Option<Self>, Fault> {
        let recorded = Self::recorded(connection).await?.filter(|it| it.offset >= disk_bytes);
        Ok(recorded.or(is_wanted.then_some(Self::unwritten(disk_bytes))))
    }

    /// A disk's first stamp, which will be at `offset` or further on.
    pub(super) fn unwritten(offset: u64) -> Self {
        Self { offset, count: 0, fits_all_snapshots: false, is_past_snapshots: false }
    }

    pub(super) fn is_written(self) -> bool {
        self.count > 0
    }

    /// The size to give an image that is too small for this stamp.
    pub(super) fn image_bytes(self, disk_bytes: u64) -> u64 {
        (disk_bytes + SPARE_BYTES).max(self.offset + STEP_BYTES)
    }

    /// The last stamp that the image was given, if it has had one.
    pub(super) async fn recorded(connection: &Connection) -> Result<Option<Self>, Fault> {
        let record = RECORD_OFFSET..RECORD_OFFSET + SECTOR_BYTES;
        Ok(Self::decode(&connection.objects.read_journal(record).await?))
    }

    /// Whether an image of `image_bytes` lacks this stamp. It may have the next one, which is written before its record.
    pub(super) async fn is_missing(
        self,
        connection: &Connection,
        image_bytes: u64,
    ) -> Result<bool, Fault> {
        let is_own = |found: Self| [self.count, self.count + 1].contains(&found.count);
        Ok(self.is_written()
            && !self.in_its_place(connection, image_bytes).await?.is_some_and(is_own))
    }

    /// Blocks. Whether a shrink has taken this stamp. A roll-back can only if some snapshot ends before it too,
    /// and that one may have been deleted since.
    pub(super) fn is_cut_off(self, image: &Image) -> Result<bool, Fault> {
        Ok(self.fits_all_snapshots
            && !fits(self.offset, image.size_bytes()?)
            && fits_all_snapshots(self.offset, image)?)
    }

    /// Blocks. Forgets a stamp that a shrink has taken, or the image would lack it once it had its size again.
    pub(super) fn forget_if_cut_off(connection: &Connection) -> Result<(), Fault> {
        match block_on(Self::recorded(connection))? {
            Some(it) if it.is_cut_off(&connection.image)? => {
                connection.objects.remove_stamps_record()
            }
            _ => Ok(()),
        }
    }

    async fn in_its_place(
        self,
        connection: &Connection,
        image_bytes: u64,
    ) -> Result<Option<Self>, Fault> {
        if !fits(self.offset, image_bytes) {
            return Ok(None);
        }
        Ok(Self::decode(&connection.image.read(self.offset, SECTOR_BYTES as usize).await?))
    }

    /// Blocks. The stamp to write after this one. It is past `disk_bytes` and, if it `may_move`, past every snapshot.
    pub(super) fn next(
        self,
        disk_bytes: u64,
        may_move: bool,
        image: &Image,
    ) -> Result<Self, Fault> {
        let sizes = image.snapshot_sizes()?;
        let largest = sizes.iter().copied().max().filter(|_| may_move).unwrap_or_default();
        let offset = self.offset.max(disk_bytes).max(largest).next_multiple_of(SECTOR_BYTES);
        let fits_all_snapshots = sizes.iter().all(|bytes| fits(offset, *bytes));
        let count = if self.count == 0 { fastrand::u64(1 << 40..1 << 61) } else { self.count + 1 };
        Ok(Self { offset, count, fits_all_snapshots, is_past_snapshots: may_move })
    }

    /// Notes that the image must have this stamp from now on.
    pub(super) async fn record(self, connection: &Connection) -> Result<(), Fault> {
        connection.objects.write_journal(RECORD_OFFSET, self.encode()).await
    }

    /// Blocks. Zeroes the sector, if it still holds a stamp. Fails if another program has the image's lock.
    /// If it `may_shrink`, an image that has been grown, and has nothing else past its disk, gets the disk's size.
    pub(super) fn erase(
        connection: &Connection,
        disk_bytes: u64,
        may_shrink: bool,
    ) -> Result<(), Fault> {
        let Some(recorded) = block_on(Self::recorded(connection))? else { return Ok(()) };
        image_lock::take(connection)?;
        let (image, image_bytes) = (&connection.image, connection.image.size_bytes()?);
        // A roll-back can have brought earlier stamps back.
        let all = only_stamps_in(image, disk_bytes.min(image_bytes)..image_bytes)?;
        let was_grown = (disk_bytes + 1..=recorded.image_bytes(disk_bytes)).contains(&image_bytes);
        let shrinks = may_shrink && was_grown && all.is_some();
        let last =
            block_on(recorded.in_its_place(connection, image_bytes))?.map(|_| recorded.offset);
        let places = all.unwrap_or(Vec::from_iter(last));
        if (shrinks || !places.is_empty()) && image.is_read_only {
            return Err(Fault::PoolFull);
        }
        for offset in places {
            block_on(image.zero(offset, SECTOR_BYTES as usize, true))?;
        }
        if shrinks && image.client.is_any_full(&image.pool_ids(), Duration::ZERO)? {
            return Err(Fault::PoolFull);
        }
        if shrinks { image.shrink(disk_bytes) } else { Ok(()) }
    }

    pub(super) fn encode(self) -> Bytes {
        let numbers = [
            self.offset,
            self.count,
            self.fits_all_snapshots.into(),
            self.is_past_snapshots.into(),
        ];
        let mut sector = [SPARE_STAMP_MAGIC, numbers.map(u64::to_le_bytes).as_flattened()].concat();
        sector.resize(SECTOR_BYTES as usize, 0);
        sector.into()
    }

    fn decode(sector: &[u8]) -> Option<Self> {
        let [offset, count, fits, is_past, ..] =
            sector.strip_prefix(SPARE_STAMP_MAGIC)?.as_chunks().0
        else {
            return None;
        };
        let [offset, count, fits, is_past] =
            [*offset, *count, *fits, *is_past].map(u64::from_le_bytes);
        let stamp =
            Self { offset, count, fits_all_snapshots: fits == 1, is_past_snapshots: is_past == 1 };
        (stamp.offset.max(stamp.count) < 1 << 62).then_some(stamp)
    }
}

/// Blocks. Where `room` has stamps, if it is known to have only those and zeros.
fn only_stamps_in(image: &Image, room: Range<u64>) -> Result<Option<Vec<u64>>, Fault> {
    if room.end - room.start > MOST_ROOM_BYTES {
        return Ok(None);
    }
    let mut places = Vec::new();
    for start in room.clone().step_by(SEARCH_BYTES as usize) {
        let piece = block_on(image.read(start, SEARCH_BYTES.min(room.end - start) as usize))?;
        let offsets = (start..).step_by(SECTOR_BYTES as usize);
        for (sector, offset) in piece.chunks(SECTOR_BYTES as usize).zip(offsets) {
            if sector.starts_with(SPARE_STAMP_MAGIC) {
                places.push(offset);
            } else if !is_zeros(sector) {
                return Ok(None);
            }
        }
    }
    Ok(Some(places))
}

fn fits(offset: u64, image_bytes: u64) -> bool {
    offset + SECTOR_BYTES <= image_bytes
}

fn fits_all_snapshots(offset: u64, image: &Image) -> Result<bool, Fault> {
    Ok(image.snapshot_sizes()?.into_iter().all(|bytes| fits(offset, bytes)))
}
