//! Bytes that start as zeros, and can be copied for next to nothing.

use std::rc::Rc;

use bytes::Bytes;

use crate::stamp::{SECTOR, ZEROS};

const PAGE_SECTORS: u64 = 8;
type Page = [[u8; SECTOR]; PAGE_SECTORS as usize];

/// A flash device's or a volume's contents, addressed in sectors of 512 bytes.
#[derive(Clone, Default)]
pub(crate) struct Medium {
    pages: Vec<Option<Rc<Page>>>,
}

impl Medium {
    pub fn sector(&self, sector: u64) -> &[u8] {
        match self.pages.get((sector / PAGE_SECTORS) as usize) {
            Some(Some(page)) => &page[(sector % PAGE_SECTORS) as usize],
            _ => &ZEROS,
        }
    }

    pub fn read(&self, first: u64, sectors: u64) -> Bytes {
        let mut data = Vec::with_capacity(sectors as usize * SECTOR);
        for sector in first..first + sectors {
            data.extend_from_slice(self.sector(sector));
        }
        data.into()
    }

    pub fn write(&mut self, first: u64, data: &[u8]) {
        for (sector, bytes) in (first..).zip(data.chunks(SECTOR)) {
            let index = (sector / PAGE_SECTORS) as usize;
            if self.pages.len() <= index {
                self.pages.resize(index + 1, None);
            }
            let page = self.pages[index].get_or_insert_with(|| Rc::new([ZEROS; _]));
            Rc::make_mut(page)[(sector % PAGE_SECTORS) as usize].copy_from_slice(bytes);
        }
    }

    /// The sectors that hold anything but zeros.
    pub fn used(&self) -> impl Iterator<Item = u64> {
        (0..)
            .zip(&self.pages)
            .filter(|(_, page)| page.is_some())
            .flat_map(|(index, _)| index * PAGE_SECTORS..(index + 1) * PAGE_SECTORS)
            .filter(|sector| self.sector(*sector) != ZEROS)
    }
}
