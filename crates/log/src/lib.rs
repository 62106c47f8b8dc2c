//! A disk is a log of numbered records over its volume on the array.
//!
//! This crate holds the formats of that log and the index over it. It does no I/O.

pub mod buffer;
pub mod digest;
pub mod draft;
pub mod escape;
pub mod excerpt;
pub mod frame;
mod ids;
pub mod index;
pub mod outline;
pub mod record;
pub mod segment;
pub mod transit;
mod write_data;

pub use ids::{
    BadHostName, ClusterId, DiskId, DriveId, Epoch, FlashId, HostId, SECTOR_BYTES, Sector, Seq,
    Span,
};
pub use record::cut;
pub use segment::Geometry;
pub use write_data::WriteData;

/// The checksum of every format: CRC-32C.
pub fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::crc32_iscsi(bytes)
}

#[allow(missing_docs)] pub mod x;
