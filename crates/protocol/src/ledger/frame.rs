//! The ledger's format on flash.
//!
//! ```text
//! ledger: | first half | second half |
//! half:   | snapshot | snapshot again | update | update again | ... |
//! frame:  | header | length, record | length, record | ... | zeros, up to a whole sector |
//! ```
//!
//! A snapshot holds every record, and an update those that have changed. Each is written twice,
//! so that one bad sector loses nothing. A record is JSON, like the entry in the registry.

use bytes::Bytes;
use tandem_log::{ClusterId, FlashId, checksum};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const MAGIC: [u8; 4] = *b"TDL1";
/// The checksum covers everything from here on.
const CHECKED_FROM: usize = 8;
/// No ledger counts this far. A frame that claims to is damage, and would leave no number for the next.
const SERIAL_LIMIT: u64 = 1 << 63;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct RawHeader {
    magic: [u8; 4],
    checksum: U32,
    /// Tells this ledger from what the device held before it was formatted.
    flash: U64,
    /// Zero if the host had not joined a cluster.
    cluster: U64,
    serial: U64,
    is_snapshot: U32,
    body_bytes: U32,
}

/// One write to the ledger.
#[derive(Debug, PartialEq, Eq)]
pub struct Frame {
    pub cluster: Option<ClusterId>,
    /// Rises with every frame.
    pub serial: u64,
    pub is_snapshot: bool,
    pub records: Vec<Bytes>,
}

impl Frame {
    fn body_bytes(&self) -> usize {
        self.records.iter().map(|it| size_of::<U32>() + it.len()).sum()
    }

    /// The size of one copy, without its padding.
    pub fn bytes(&self) -> usize {
        size_of::<RawHeader>() + self.body_bytes()
    }

    /// Both copies.
    pub fn encode(&self, flash: FlashId, sector_bytes: u64) -> Bytes {
        let header = RawHeader {
            magic: MAGIC,
            checksum: 0.into(),
            flash: flash.0.into(),
            cluster: self.cluster.unwrap_or_default().0.into(),
            serial: self.serial.into(),
            is_snapshot: u32::from(self.is_snapshot).into(),
            body_bytes: (self.body_bytes() as u32).into(),
        };
        let mut bytes = header.as_bytes().to_vec();
        for record in &self.records {
            bytes.extend((record.len() as u32).to_le_bytes());
            bytes.extend_from_slice(record);
        }
        let sum = checksum(&bytes[CHECKED_FROM..]);
        bytes[MAGIC.len()..CHECKED_FROM].copy_from_slice(&sum.to_le_bytes());
        bytes.resize(bytes.len().next_multiple_of(sector_bytes as usize), 0);
        bytes.repeat(2).into()
    }

    /// The frame that starts `bytes`, if it is whole and belongs to `flash`.
    pub fn decode(bytes: &[u8], flash: FlashId) -> Option<Self> {
        let (raw, rest) = RawHeader::ref_from_prefix(bytes).ok()?;
        if raw.magic != MAGIC || raw.flash != flash.0 || raw.serial.get() >= SERIAL_LIMIT {
            return None;
        }
        let mut body = rest.get(..raw.body_bytes.get() as usize)?;
        if raw.checksum != checksum(&bytes[CHECKED_FROM..size_of::<RawHeader>() + body.len()]) {
            return None;
        }
        let mut records = Vec::new();
        while let Ok((len, rest)) = U32::read_from_prefix(body) {
            let (record, rest) = rest.split_at_checked(len.get() as usize)?;
            records.push(Bytes::copy_from_slice(record));
            body = rest;
        }
        let cluster = Some(ClusterId(raw.cluster.get())).filter(|id| id.0 != 0);
        Some(Self { cluster, serial: raw.serial.get(), is_snapshot: raw.is_snapshot != 0, records })
    }
}
