//! Hosts die at peak, and what they held is left with one copy.

use super::fleet::{Fleet, PEAK_WRITES_PER_SECOND};
use super::load::Shape;
use super::report::Goal::AtMost;
use crate::promises::ensure;
use crate::{Fault, Promise, TIMEOUT, Verdict, ms};

impl Fleet {
    /// Destroys up to `count` hosts of one rack. Nobody steps in: repair is left to caretakers.
    pub fn death(&mut self, shape: Shape, count: usize) -> Verdict {
        self.fill(self.habits(shape, PEAK_WRITES_PER_SECOND))?;
        let dead: Vec<_> = self.rack(0).into_iter().take(count).collect();
        let scale = self.report.scale;
        let exposed = self.world.exposed_bytes_by_keeper(&dead);
        let exposed_gb = scale.full_size_gb(exposed.values().sum());
        let pairs = self.report.hosts * (self.report.hosts - 1) / 2;
        let sharing = 100.0 * self.world.sharing_pairs() as f64 / pairs as f64;
        self.report.note("pairs of hosts that share data, %", sharing);
        self.report.note("left with one copy, GB", exposed_gb);
        self.report.note("hosts that have that copy", exposed.len() as f64);
        let most_bytes = exposed.into_values().max().unwrap_or_default();
        self.report.note("the most on one of them, GB", scale.full_size_gb(most_bytes));

        self.begin_watch();
        let before = self.watch_for(ms(1))?;
        dead.iter().for_each(|node| self.world.inject(Fault::Destroyed(*node)));
        let (mut adopted, died) = (None, self.world.now());
        let after = loop {
            let sample = self.watch_for(ms(200))?;
            let owned = self.watch.disks.values().filter(|it| it.figures.is_some()).count();
            if owned == self.report.disks {
                adopted.get_or_insert(sample.seconds);
            }
            if adopted.is_some() && sample.underprotected_gb == 0.0 {
                break sample;
            }
            ensure!(self.world.now() < died + TIMEOUT, Promise::Protection, "repair does not end");
        };
        let left = self.world.exposed_bytes(&dead);
        ensure!(
            left == 0,
            Promise::Protection,
            "{left} bytes are said to have two copies, but lack one"
        );

        // Noticing a death takes as long at any size. Copying takes longer, and some of it, by
        // the owners that live, is done while the caretakers still wait. So this counts all the
        // time as copying, unless the waiting can be told apart.
        let (report, adopted) = (&mut self.report, adopted.unwrap_or_default());
        let moving = report.samples.windows(2).filter(|pair| {
            pair[1].seconds > adopted || pair[1].underprotected_gb < pair[0].underprotected_gb
        });
        let copying: f64 = moving.map(|pair| pair[1].seconds - pair[0].seconds).sum();
        let full_size = adopted + copying * scale.haste();
        report.note("until every disk has an owner, s", adopted);
        report.note("until everything has two copies, s", after.seconds);
        if dead.len() == 1 {
            report.note("the same at full size, s", full_size);
            let for_600_gb = adopted + (full_size - adopted) * 600.0 / exposed_gb;
            report.judge("the same for 600 GB, s", for_600_gb, AtMost(120.0));
        } else {
            report.note("the same at full size, s", full_size);
        }
        report.note("fullest host before, %", before.most_full_percent);
        let fullest = report.highest(|it| it.most_full_percent);
        report.judge("fullest host after, %", fullest, AtMost(90.0));
        let failed = self.watch.served.iter().filter(|it| it.failed).count();
        report.judge("requests that failed", failed as f64, AtMost(0.0));
        report.note(
            "most registry writes a second",
            report.highest(|it| it.registry_writes_per_second),
        );
        Ok(())
    }
}
