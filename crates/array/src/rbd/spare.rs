//! A stamp in the image itself, by which an owner notices `rbd snap rollback`.
//!
//! The journal's superblock is in an object of Tandem's own, which a roll-back leaves as it is. So if the image is
//! larger than its disk, each write of a slot or the counter first raises a count in a sector past the disk. librbd
//! writes that sector, so it goes back with the data. The count and its place are then recorded beside the journal.
//! While the image has a lower count, the superblock reads as blank, like that of any volume which has gone back.

use bytes::Bytes;
use futures_executor::block_on;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::JOURNAL_BYTES;

use super::connection::Connection;
use super::fault::Fault;
use crate::journal_area::SPARE_STAMP_MAGIC;

/// How far past its disk an image with such a stamp is grown. Other programs expect round sizes.
pub(super) const SPARE_BYTES: u64 = 1 << 20;
/// Where the record is, among the journal's objects. No host's request reaches it.
pub(super) const RECORD_OFFSET: u64 = JOURNAL_BYTES;

/// The sector in the image and the record have the same bytes: the magic, then these two numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct SpareStamp {
    /// Where the sector is in the image.
    pub offset: u64,
    /// Zero until the sector has been written.
    count: u64,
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
        Ok(recorded.or(is_wanted.then_some(Self { offset: disk_bytes, count: 0 })))
    }

    async fn recorded(connection: &Connection) -> Result<Option<Self>, Fault> {
        let record = RECORD_OFFSET..RECORD_OFFSET + SECTOR_BYTES;
        Ok(Self::decode(&connection.objects.read_journal(record).await?))
    }

    /// Whether an image of `image_bytes` is from before this stamp was written.
    pub(super) async fn is_missing(
        self,
        connection: &Connection,
        image_bytes: u64,
    ) -> Result<bool, Fault> {
        let mut found = None;
        if self.offset + SECTOR_BYTES <= image_bytes {
            found = Self::decode(&connection.image.read(self.offset, SECTOR_BYTES as usize).await?);
        }
        Ok(found.map_or(0, |it| it.count) < self.count)
    }

    /// Writes the next count at `offset`, for which the image must have room, and then records it.
    pub(super) async fn raise(
        &mut self,
        connection: &Connection,
        offset: u64,
    ) -> Result<(), Fault> {
        let next = Self { offset, count: self.count + 1 };
        connection.image.write(offset, next.encode()).await?;
        connection.objects.write_journal(RECORD_OFFSET, next.encode()).await?;
        *self = next;
        Ok(())
    }

    /// Blocks. Zeroes the sector, if it still holds a stamp.
    pub(super) fn erase(connection: &Connection) -> Result<(), Fault> {
        let Some(recorded) = block_on(Self::recorded(connection))? else { return Ok(()) };
        let any = Self { count: 1, ..recorded };
        if block_on(any.is_missing(connection, connection.image.size_bytes()?))? {
            return Ok(());
        }
        block_on(connection.image.zero(recorded.offset, SECTOR_BYTES as usize, true))
    }

    fn encode(self) -> Bytes {
        let mut sector =
            [*SPARE_STAMP_MAGIC, self.offset.to_le_bytes(), self.count.to_le_bytes()].concat();
        sector.resize(SECTOR_BYTES as usize, 0);
        sector.into()
    }

    fn decode(sector: &[u8]) -> Option<Self> {
        let [offset, count, ..] = sector.strip_prefix(SPARE_STAMP_MAGIC)?.as_chunks().0 else {
            return None;
        };
        let stamp = Self { offset: u64::from_le_bytes(*offset), count: u64::from_le_bytes(*count) };
        (stamp.offset.max(stamp.count) < 1 << 62).then_some(stamp)
    }
}
