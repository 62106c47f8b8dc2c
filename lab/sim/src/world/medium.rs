//! Bytes that start as zeros, and can be copied for next to nothing.

use std::rc::Rc;

use bytes::Bytes;
use tandem_log::escape::MAGIC_PREFIX;
use tandem_log::segment::UNUSED_MARK;
use tandem_log::{Geometry, SECTOR_BYTES};

use crate::stamp::{SECTOR, STAMP_BYTES, is_escaped};

const PAGE_SECTORS: u64 = 8;
type Page = [Packed; PAGE_SECTORS as usize];

/// One sector. Nearly all are a stamp over and over, or a header and zeros, and packing those lets
/// a whole fleet's flash fit in RAM.
#[derive(Clone, PartialEq)]
enum Packed {
    Repeated([u8; STAMP_BYTES]),
    /// The same, with zeros for the prefix at its start.
    Escaped([u8; STAMP_BYTES]),
    ThenZeros(Rc<[u8]>),
    /// The end of a segment that has not been used.
    Unused,
}

impl Packed {
    const ZEROS: Self = Self::Repeated([0; _]);

    fn new(bytes: &[u8]) -> Self {
        let (parts, _) = bytes.as_chunks();
        if bytes[STAMP_BYTES..] == bytes[..SECTOR - STAMP_BYTES] {
            return Self::Repeated(parts[0]);
        } else if is_escaped(bytes) {
            return Self::Escaped(parts[1]);
        } else if bytes == UNUSED_MARK {
            return Self::Unused;
        }
        let used = parts.iter().rposition(|part| *part != [0; _]).map_or(0, |last| last + 1);
        Self::ThenZeros(parts[..used].as_flattened().into())
    }

    fn unpack(&self) -> [u8; SECTOR] {
        let mut bytes = [0; SECTOR];
        match self {
            Self::Repeated(part) => bytes.as_chunks_mut().0.fill(*part),
            Self::Escaped(part) => {
                bytes.as_chunks_mut().0.fill(*part);
                bytes[..MAGIC_PREFIX.len()].fill(0);
            }
            Self::ThenZeros(start) => bytes[..start.len()].copy_from_slice(start),
            Self::Unused => bytes = UNUSED_MARK,
        }
        bytes
    }
}

/// A flash device's or a volume's contents, addressed in sectors of 512 bytes.
#[derive(Clone, Default)]
pub(crate) struct Medium {
    pages: Vec<Option<Rc<Page>>>,
    /// The segments whose ends start as marks, and take no room until they are written.
    formatted: Option<Geometry>,
}

/// How far apart the drives of one host lie on its medium.
pub(super) fn bay_bytes(geometry: Geometry) -> u64 {
    geometry.skip_map().end.next_multiple_of(geometry.segment_bytes)
}

impl Medium {
    /// Flash as formatting leaves it.
    pub fn formatted(geometry: Geometry) -> Self {
        Self { pages: Vec::new(), formatted: Some(geometry) }
    }

    fn unwritten(formatted: Option<Geometry>, sector: u64) -> &'static Packed {
        let is_an_end = |it: Geometry| {
            let offset = sector * SECTOR_BYTES % bay_bytes(it);
            offset < it.bytes() && (offset + SECTOR_BYTES) % it.segment_bytes <= SECTOR_BYTES
        };
        if formatted.is_some_and(is_an_end) { &Packed::Unused } else { &Packed::ZEROS }
    }

    fn packed(&self, sector: u64) -> &Packed {
        match self.pages.get((sector / PAGE_SECTORS) as usize) {
            Some(Some(page)) => &page[(sector % PAGE_SECTORS) as usize],
            _ => Self::unwritten(self.formatted, sector),
        }
    }

    pub fn sector(&self, sector: u64) -> [u8; SECTOR] {
        self.packed(sector).unpack()
    }

    pub fn read(&self, first: u64, sectors: u64) -> Bytes {
        let data: Vec<_> = (first..first + sectors).map(|sector| self.sector(sector)).collect();
        data.into_flattened().into()
    }

    pub fn write(&mut self, first: u64, data: &[u8]) {
        for (sector, bytes) in (first..).zip(data.chunks(SECTOR)) {
            let index = (sector / PAGE_SECTORS) as usize;
            if self.pages.len() <= index {
                self.pages.resize(index + 1, None);
            }
            let start = index as u64 * PAGE_SECTORS;
            let unwritten = |at| Self::unwritten(self.formatted, start + at as u64).clone();
            let page =
                self.pages[index].get_or_insert_with(|| Rc::new(std::array::from_fn(unwritten)));
            Rc::make_mut(page)[(sector % PAGE_SECTORS) as usize] = Packed::new(bytes);
        }
    }

    pub fn copy_from(&mut self, other: &Self, sectors: std::ops::Range<u64>) {
        for sector in sectors {
            if self.packed(sector) != other.packed(sector) {
                self.write(sector, &other.sector(sector));
            }
        }
    }

    /// The sectors that hold anything but zeros or a mark.
    pub fn used(&self) -> impl Iterator<Item = u64> {
        (0..)
            .zip(&self.pages)
            .filter(|(_, page)| page.is_some())
            .flat_map(|(index, _)| index * PAGE_SECTORS..(index + 1) * PAGE_SECTORS)
            .filter(|sector| !matches!(self.packed(*sector), Packed::Repeated(it) if *it == [0; _]))
            .filter(|sector| !matches!(self.packed(*sector), Packed::Unused))
    }
}
