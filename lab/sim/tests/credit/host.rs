//! One host whose guests write at random, and what they see.

use std::time::Duration;

use fastrand::Rng;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::{GuestId, HostReport, Time};
use tandem_sim::{
    Ask, Connection, DiskLayout, Layout, Node, TIMEOUT, Verdict, World, ms, secs, seeded,
};

pub const OWNER: Node = Node(0);
const DEPTH: usize = 16;

/// How a guest behaves.
#[derive(Clone, Copy)]
pub struct Habit {
    pub disk_mib: u64,
    pub write_kib: u64,
    pub writes_per_second: f64,
}

struct Guest {
    habit: Habit,
    connection: Connection,
    due: f64,
    in_flight: Vec<GuestId>,
}

pub struct Host {
    pub world: World,
    /// With 1, guests write evenly. With 3, half of their writes go to an eighth of the blocks.
    pub skew: f64,
    guests: Vec<Guest>,
    rng: Rng,
}

/// What happened during some seconds.
pub struct Seen {
    /// For each guest and each second, how long the writes took that finished in it.
    pub writes: Vec<Vec<Vec<Duration>>>,
    pub most_full_percent: f64,
}

impl Seen {
    pub fn slowest(&self, guest: usize) -> Duration {
        self.writes[guest].iter().flatten().copied().max().expect("some write finishes")
    }

    pub fn writes_each_second(&self, guest: usize) -> Vec<usize> {
        self.writes[guest].iter().map(Vec::len).collect()
    }
}

pub fn layout(hosts: u16, flash_mib: u32, array_ops_per_second: u64) -> Layout {
    let mut layout = Layout::plain(hosts);
    layout.speeds.array_ops_per_second = array_ops_per_second;
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = flash_mib * 8);
    layout
}

impl Host {
    pub fn new(mut layout: Layout, habits: &[Habit], seed: u64) -> Verdict<Self> {
        layout.disks = Self::disks(habits);
        Self::with_disks(layout, habits, seed)
    }

    pub fn disks(habits: &[Habit]) -> Vec<DiskLayout> {
        let disk = |(number, habit): (_, &Habit)| DiskLayout::new(number, habit.disk_mib << 20);
        (1..).zip(habits).map(disk).collect()
    }

    /// `layout` already has a disk for each habit.
    pub fn with_disks(layout: Layout, habits: &[Habit], seed: u64) -> Verdict<Self> {
        let (mut world, mut guests) = (World::new(layout, seed), Vec::new());
        for (disk, &habit) in world.disks().into_iter().zip(habits) {
            world.attach(OWNER, disk)?;
            let connection = world.connect(OWNER, disk).expect("it is attached");
            guests.push(Guest { habit, connection, due: 0.0, in_flight: Vec::new() });
        }
        world.run_for(secs(1))?;
        Ok(Self { world, skew: 1.0, guests, rng: seeded(seed) })
    }

    /// The host's report, with the forecasts that an operator sees.
    pub fn report(&mut self) -> Verdict<HostReport> {
        let mut report = self.world.report(OWNER)?.expect("the host runs");
        report.forecast(true);
        Ok(report)
    }

    pub fn full_percent(&mut self) -> Verdict<f64> {
        let report = self.world.report(OWNER)?.expect("the host runs");
        Ok(report.held_bytes as f64 * 100.0 / report.flash_bytes as f64)
    }

    pub fn fill_to(&mut self, percent: f64) -> Verdict {
        let end: Time = self.world.now() + TIMEOUT;
        while self.full_percent()? < percent {
            assert!(self.world.now() < end, "the flash does not fill");
            self.step(|_, _| {})?;
        }
        Ok(())
    }

    pub fn watch(&mut self, seconds: usize) -> Verdict<Seen> {
        let writes = vec![vec![Vec::new(); seconds]; self.guests.len()];
        let mut seen = Seen { writes, most_full_percent: 0.0 };
        for millisecond in 0..seconds * 1000 {
            self.step(|guest, took| seen.writes[guest][millisecond / 1000].push(took))?;
            if millisecond % 10 == 0 {
                seen.most_full_percent = seen.most_full_percent.max(self.full_percent()?);
            }
        }
        Ok(seen)
    }

    /// Lets a millisecond pass.
    fn step(&mut self, mut finished: impl FnMut(usize, Duration)) -> Verdict {
        for (index, guest) in self.guests.iter_mut().enumerate() {
            guest.in_flight.retain(|id| {
                let Some((result, took)) = self.world.answer(*id) else { return true };
                assert_eq!(result, Ok(()));
                finished(index, took);
                false
            });
            let Habit { disk_mib, write_kib, writes_per_second } = guest.habit;
            let sectors = (write_kib << 10) / SECTOR_BYTES;
            guest.due = (guest.due + writes_per_second / 1000.0).min(DEPTH as f64);
            while guest.due >= 1.0 && guest.in_flight.len() < DEPTH {
                guest.due -= 1.0;
                let places = (disk_mib << 10) / write_kib;
                let first = skewed(self.rng.u64(..places), places, self.skew) * sectors;
                let write = Ask::Write(first..first + sectors);
                guest.in_flight.push(self.world.ask(guest.connection, write));
            }
        }
        self.world.run_for(ms(1))
    }
}

/// Makes some of the places likelier than others. The likely ones lie all over the disk.
fn skewed(place: u64, places: u64, skew: f64) -> u64 {
    let rank = (place as f64 / places as f64).powf(skew) * places as f64;
    if skew == 1.0 { place } else { Rng::with_seed(rank as u64).u64(..places) }
}
