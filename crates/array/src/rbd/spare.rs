//! A stamp in the image itself, by which an owner notices `rbd snap rollback`.
//!
//! The journal's superblock is in an object of Tandem's own, which a roll-back leaves as it is. So if the image is
//! larger than its disk, each write of a slot or the counter first raises a count in a sector past the disk. librbd
//! writes that sector, so it goes back with the data. The count and its place are then recorded beside the journal.
//! While the image has another count, the superblock reads as blank, like that of any volume which has gone back.
//!
//! A snapshot can hold an earlier disk's stamp, so each disk begins to count at a random number.

use bytes::Bytes;
use futures_executor::block_on;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::JOURNAL_BYTES;

use super::client::Image;
use super::connection::Connection;
use super::fault::Fault;
use super::image_lock;
use crate::journal_area::SPARE_STAMP_MAGIC;

/// How far past its disk an image with such a stamp is grown. Other programs expect round sizes.
pub(super) const SPARE_BYTES: u64 = 1 << 20;
/// Where the record is, among the journal's objects. No host's request reaches it.
pub(super) const RECORD_OFFSET: u64 = JOURNAL_BYTES;

/// The sector in the image and the record have the same bytes: the magic, then these three numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SpareStamp {
    /// Where the sector is in the image.
    pub offset: u64,
    /// Zero until the sector has been written.
    count: u64,
    /// No snapshot ended before this sector when it was written. Release 0.4.0 never says so.
    fits_all_snapshots: bool,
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
        Ok(recorded.or(is_wanted.then_some(Self {
            offset: disk_bytes,
            count: 0,
            fits_all_snapshots: false,
        })))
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
        Ok(self.count > 0 && !self.in_its_place(connection, image_bytes).await?.is_some_and(is_own))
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

    /// Blocks. The stamp to write at `offset` after this one.
    pub(super) fn next(self, offset: u64, image: &Image) -> Result<Self, Fault> {
        let count = if self.count == 0 { fastrand::u64(1 << 40..1 << 61) } else { self.count + 1 };
        Ok(Self { offset, count, fits_all_snapshots: fits_all_snapshots(offset, image)? })
    }

    /// Notes that the image must have this stamp from now on.
    pub(super) async fn record(self, connection: &Connection) -> Result<(), Fault> {
        connection.objects.write_journal(RECORD_OFFSET, self.encode()).await
    }

    /// Blocks. Zeroes the sector, if it still holds a stamp and no other program is at work on the image.
    pub(super) fn erase(connection: &Connection) -> Result<(), Fault> {
        let Some(recorded) = block_on(Self::recorded(connection))? else { return Ok(()) };
        match image_lock::take(connection) {
            Err(Fault::LockInUse(_) | Fault::LockLeftBehind(_)) => return Ok(()),
            taken => taken?,
        }
        if block_on(recorded.in_its_place(connection, connection.image.size_bytes()?))?.is_none() {
            return Ok(());
        }
        if connection.image.is_read_only {
            return Err(Fault::PoolFull);
        }
        block_on(connection.image.zero(recorded.offset, SECTOR_BYTES as usize, true))
    }

    pub(super) fn encode(self) -> Bytes {
        let numbers = [self.offset, self.count, self.fits_all_snapshots.into()];
        let mut sector = [SPARE_STAMP_MAGIC, numbers.map(u64::to_le_bytes).as_flattened()].concat();
        sector.resize(SECTOR_BYTES as usize, 0);
        sector.into()
    }

    fn decode(sector: &[u8]) -> Option<Self> {
        let [offset, count, flag, ..] = sector.strip_prefix(SPARE_STAMP_MAGIC)?.as_chunks().0
        else {
            return None;
        };
        let [offset, count, flag] = [*offset, *count, *flag].map(u64::from_le_bytes);
        let stamp = Self { offset, count, fits_all_snapshots: flag == 1 };
        (stamp.offset.max(stamp.count) < 1 << 62).then_some(stamp)
    }
}

fn fits(offset: u64, image_bytes: u64) -> bool {
    offset + SECTOR_BYTES <= image_bytes
}

fn fits_all_snapshots(offset: u64, image: &Image) -> Result<bool, Fault> {
    Ok(image.snapshot_sizes()?.into_iter().all(|bytes| fits(offset, bytes)))
}
