//! `tandem-lab bench host-failover`, simulated, so that the simulator's times can be checked against
//! those of real processes.

use tandem_log::SECTOR_BYTES;

use super::death::Response;
use super::fleet::{Fleet, PEAK_WRITES_PER_SECOND};
use super::load::Shape;
use crate::{Ask, TIMEOUT, Verdict, ms};

/// What the host that dies has written, and what each of the others has.
pub const DOOMED_BYTES: f64 = 2.4e9;
pub const SURVIVOR_BYTES: f64 = 0.7e9;
pub const FLASH_BYTES: f64 = 16e9;
const PIECE_SECTORS: u64 = 512;

impl Fleet {
    pub fn benchmark(&mut self) -> Verdict {
        self.at_full_speed(Self::write_end_to_end)?;
        self.world.run_for(ms(200))?;
        self.set_load(self.habits(Shape::Traced, PEAK_WRITES_PER_SECOND));
        self.boot_vms();
        self.world.run_for(ms(700))?;
        self.death(1, Response::Failover)
    }

    fn write_end_to_end(&mut self) -> Verdict {
        // The array must not clean it at the speed of the writing.
        self.world.agenda.speeds.array_ops_per_second =
            self.world.layout.speeds.array_ops_per_second;
        for first in (0..).step_by(PIECE_SECTORS as usize) {
            let mut asked = Vec::new();
            for disk in self.world.disks() {
                let end = self.world.entry(disk).spec.size_bytes / SECTOR_BYTES;
                let piece = first..end.min(first + PIECE_SECTORS);
                let connection = self.world.connect(self.home(disk), disk).filter(|_| first < end);
                asked.extend(connection.map(|it| self.world.ask(it, Ask::Write(piece))));
            }
            if asked.is_empty() {
                break;
            }
            asked.into_iter().try_for_each(|id| self.world.succeeds(id, TIMEOUT).map(drop))?;
        }
        Ok(())
    }
}
