//! Which of a drive's segments a start need not read. It does no I/O itself.
//!
//! ```text
//! map:  | page | page | ... |                                   each is one sector
//! page: | magic | checksum | drive id | number | a bit for each segment |
//! ```
//!
//! A set bit says that the segment has no needed record. A page that does not verify skips nothing,
//! so damage to the map costs only time. The segments remain the only account of what is on the drive.

use std::collections::BTreeSet;

use bytes::Bytes;
use tandem_log::segment::SKIP_PAGE_HEADER_BYTES;
use tandem_log::{DriveId, Geometry, checksum};

const MAGIC: [u8; 4] = *b"TDK1";

/// A bit for each segment.
#[derive(Clone, Default)]
pub struct Bits(Vec<u8>);

impl Bits {
    pub fn has(&self, segment: u32) -> bool {
        self.0.get(segment as usize / 8).is_some_and(|byte| byte >> (segment % 8) & 1 == 1)
    }

    fn set(&mut self, segment: u32, bit: bool) {
        let byte = &mut self.0[segment as usize / 8];
        *byte = *byte & !(1 << (segment % 8)) | u8::from(bit) << (segment % 8);
    }
}

pub struct SkipMap {
    drive: DriveId,
    /// How many bytes of bits a page has.
    page_bytes: usize,
    /// What the next write of each page will say.
    wanted: Bits,
    /// What the drive may say, now or once a write has landed.
    on_flash: Bits,
    changed_pages: BTreeSet<u32>,
    /// The bits that have been set since those were last taken.
    new_skips: usize,
    /// A write that fails makes its drive suspect, so these are written again only to clear a bit.
    bad_pages: BTreeSet<u32>,
}

impl SkipMap {
    /// Decodes the bytes of [`Geometry::skip_map`], which have zeros where they could not be read.
    pub fn load(drive: DriveId, geometry: Geometry, region: &[u8]) -> Self {
        let page_bytes = (geometry.sector_bytes - SKIP_PAGE_HEADER_BYTES) as usize;
        let (wanted, on_flash, changed_pages, new_skips, bad_pages) = Default::default();
        let mut map =
            Self { drive, page_bytes, wanted, on_flash, changed_pages, new_skips, bad_pages };
        for (number, page) in (0..).zip(region.chunks(geometry.sector_bytes as usize)) {
            let bits = &page[SKIP_PAGE_HEADER_BYTES as usize..];
            let is_intact = map.encode(number, bits) == page;
            map.wanted.0.extend(bits.iter().map(|byte| if is_intact { *byte } else { 0 }));
            // The next start may be able to read a page that this one cannot.
            map.on_flash.0.extend(bits.iter().map(|byte| if is_intact { *byte } else { u8::MAX }));
        }
        map
    }

    fn encode(&self, page: u32, bits: &[u8]) -> Vec<u8> {
        let checked =
            [&self.drive.0.to_le_bytes()[..], &u64::from(page).to_le_bytes(), bits].concat();
        [&MAGIC[..], &checksum(&checked).to_le_bytes(), &checked].concat()
    }

    /// The segments that are known to have no needed record.
    pub fn skipped(&self) -> &Bits {
        &self.wanted
    }

    /// Whether a start might not read this segment, so that it must take no record of a log.
    pub fn may_be_skipped(&self, segment: u32) -> bool {
        self.on_flash.has(segment)
    }

    pub fn page_of(&self, segment: u32) -> u32 {
        segment / 8 / self.page_bytes as u32
    }

    /// Lets a start skip a segment, from whenever its page is next written.
    pub fn skip(&mut self, segment: u32) {
        if !self.wanted.has(segment) && !self.bad_pages.contains(&self.page_of(segment)) {
            self.wanted.set(segment, true);
            self.changed_pages.insert(self.page_of(segment));
            self.new_skips += 1;
        }
    }

    /// Keeps later writes from skipping a segment.
    pub fn unskip(&mut self, segment: u32) {
        self.wanted.set(segment, false);
    }

    /// Wants only these segments skipped, and every page written.
    pub fn reset(&mut self, skipped: impl Iterator<Item = u32>) {
        self.wanted.0.fill(0);
        skipped.for_each(|segment| self.wanted.set(segment, true));
        self.doubt_all_pages();
    }

    /// Wants every page written again.
    pub fn doubt_all_pages(&mut self) {
        let pages = 0..(self.wanted.0.len() / self.page_bytes) as u32;
        self.changed_pages.extend(pages.filter(|page| !self.bad_pages.contains(page)));
        self.new_skips = self.wanted.0.len() * 8;
    }

    pub fn new_skips(&self) -> usize {
        self.new_skips
    }

    pub fn take_changed_pages(&mut self) -> BTreeSet<u32> {
        self.new_skips = 0;
        std::mem::take(&mut self.changed_pages)
    }

    /// The bytes to write. No other write of this page may be begun while this one may still land.
    pub fn begin_write(&mut self, page: u32) -> Bytes {
        let start = page as usize * self.page_bytes;
        let bits = &self.wanted.0[start..start + self.page_bytes];
        self.on_flash.0[start..].iter_mut().zip(bits).for_each(|(old, new)| *old |= new);
        self.encode(page, bits).into()
    }

    /// Takes the bytes that were written, or `None` if the write failed.
    pub fn finish_write(&mut self, page: u32, written: Option<&[u8]>) {
        let bits = &mut self.on_flash.0[page as usize * self.page_bytes..][..self.page_bytes];
        match written {
            Some(bytes) => {
                bits.copy_from_slice(&bytes[SKIP_PAGE_HEADER_BYTES as usize..]);
                self.bad_pages.remove(&page)
            }
            None => self.bad_pages.insert(page),
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GEOMETRY: Geometry = Geometry { has_skip_map: true, ..Geometry::new(512, 1 << 16, 5000) };

    fn load(drive: u64, pages: [&[u8]; 2]) -> SkipMap {
        SkipMap::load(DriveId(drive), GEOMETRY, &pages.concat())
    }

    #[test]
    fn only_an_intact_page_of_this_drive_in_its_own_place_skips_anything() {
        let mut map = load(1, [&[0; 512]; 2]);
        map.skip(7);
        let page = map.begin_write(0);
        let skipped = |map: SkipMap| Vec::from_iter((0..5000).filter(|it| map.skipped().has(*it)));
        assert_eq!(skipped(load(1, [&page, &page])), [7]);
        assert!(skipped(load(2, [&page, &page])).is_empty());
        for at in 0..page.len() {
            let mut damaged = page.to_vec();
            damaged[at] ^= 1;
            let map = load(1, [&damaged, &page]);
            assert!(map.may_be_skipped(8) && skipped(map).is_empty());
        }
    }

    #[test]
    fn a_segment_may_be_skipped_from_when_a_write_begins_until_a_later_one_is_durable() {
        let mut map = load(1, [&[0; 512]; 2]);
        let page = map.begin_write(0);
        map.finish_write(0, Some(&page));
        map.skip(7);
        assert!(!map.may_be_skipped(7));
        let page = map.begin_write(0);
        map.unskip(7);
        map.finish_write(0, Some(&page));
        for succeeds in [false, true] {
            let page = map.begin_write(0);
            assert!(map.may_be_skipped(7));
            map.finish_write(0, succeeds.then_some(&page));
        }
        assert!(!map.may_be_skipped(7));
    }
}
