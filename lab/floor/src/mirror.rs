//! The mirror's role: verified records go to flash from the buffer that they were decrypted into.

use std::collections::VecDeque;

use anyhow::{Result, ensure};

use crate::buffer::Buffer;
use crate::drive::{Cursor, Drive, Runs};
use crate::link::{Answer, Batch, MirrorsEnd, Order};
use crate::record::{self, EPOCH, SECTOR};

pub struct Mirror {
    links: Vec<MirrorsEnd>,
    /// Batches that came by different links are stored in their owner's order. This one is next.
    sequence: u64,
    cursors: Vec<Cursor>,
    runs: Runs,
    /// For each batch, the flash write that ends it, and its link.
    storing: VecDeque<(u64, usize, Buffer)>,
}

impl Mirror {
    pub fn new(links: Vec<MirrorsEnd>) -> Self {
        let (cursors, runs, storing) = Default::default();
        Self { links, sequence: 0, cursors, runs, storing }
    }

    /// Returns whether it stored anything.
    pub fn pass(&mut self, drive: &mut Drive) -> Result<bool> {
        while let Some((_, link, buffer)) =
            self.storing.pop_front_if(|it| it.0 <= drive.writes.done)
        {
            self.links[link].send(Answer::Stored(buffer));
        }
        let first = self.sequence;
        for link in 0..self.links.len() {
            while let Some(order) = self.next_order(link) {
                match order {
                    Order::Prove { number, .. } => self.links[link].send(Answer::Proved(number)),
                    Order::Store(batch) => self.store(drive, link, batch)?,
                }
            }
        }
        Ok(self.sequence > first)
    }

    fn next_order(&mut self, link: usize) -> Option<Order> {
        match self.links[link].incoming.peek().ok()? {
            Order::Store(batch) if batch.sequence != self.sequence => None,
            _ => self.links[link].receive(),
        }
    }

    fn store(&mut self, drive: &mut Drive, link: usize, batch: Batch) -> Result<()> {
        let mut start = 0;
        while start < batch.len {
            let meta = record::header(&batch.buffer.bytes()[start..])?.meta;
            ensure!(meta.epoch == EPOCH, "a record is of another epoch");
            let (disk, len) = (meta.disk as usize, SECTOR + meta.len as usize);
            self.cursors.resize(self.cursors.len().max(disk + 1), Cursor::default());
            let place = drive.allocate_as_mirror(&mut self.cursors[disk], len);
            self.runs.add(start..start + len, place);
            start += len;
        }
        drive.write(&batch.buffer, &mut self.runs)?;
        self.storing.push_back((drive.writes.last(), link, batch.buffer));
        self.sequence += 1;
        Ok(())
    }
}
