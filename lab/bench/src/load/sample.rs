//! The record of a run: one sample for each request.

/// What kind of request it was.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Kind {
    #[default]
    SmallWrite,
    LargeWrite,
    /// One of the blocks that a disk writes in its turn.
    BulkWrite,
    /// Any small write of that disk which is due meanwhile.
    SmallWriteBesideBulk,
    /// Of data that the cache has had every chance to keep, as is a large read.
    SmallRead,
    LargeRead,
    ColdRead,
    Flush,
    /// The first write of a guest that has restarted. It was due when its host died.
    FirstWrite,
    /// The same for its first read, which is of any block that it had written.
    FirstRead,
}

/// How it ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fate {
    #[default]
    Done,
    Failed,
    /// It fell due, but its disk was so far behind that the run ended first, or its guest gave up.
    /// Its latency is how long it had waited by then.
    Unsent,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Sample {
    /// When it was due, from the start of the run.
    pub due_seconds: f32,
    /// From then to its answer.
    pub latency_us: f32,
    /// The part of that for which the generator could have sent it, and had not.
    pub lateness_us: f32,
    pub sectors: u16,
    pub kind: Kind,
    pub fate: Fate,
}

impl Sample {
    pub fn is_write(&self) -> bool {
        self.is_small_write() || matches!(self.kind, Kind::LargeWrite | Kind::BulkWrite)
    }

    pub fn is_small_write(&self) -> bool {
        matches!(self.kind, Kind::SmallWrite | Kind::SmallWriteBesideBulk)
    }

    pub fn done_seconds(&self) -> f64 {
        f64::from(self.due_seconds) + f64::from(self.latency_us) / 1e6
    }
}

/// One disk's part in a run.
pub struct Track {
    pub seat: super::Seat,
    /// Otherwise nothing was offered, and it could not fall behind.
    pub is_open_loop: bool,
    pub samples: Vec<Sample>,
}

/// A finished run.
pub struct Record {
    pub tracks: Vec<Track>,
    /// The requests that count are those due in this span of seconds. Those before it warm up.
    pub measured: std::ops::Range<f64>,
    pub threads: super::Threads,
    /// The share of its time that the busiest of them had work. Near 1, it is what limits the rate.
    pub busiest_thread_share: f64,
}

impl Record {
    /// Adds the measured part of a later run of the same disks, as if it had followed at once.
    pub fn append(&mut self, later: Self) {
        let (start, shift) = (later.measured.start, self.measured.end - later.measured.start);
        self.measured.end += later.seconds();
        for (track, later) in self.tracks.iter_mut().zip(later.tracks) {
            let measured =
                later.samples.into_iter().filter(|it| f64::from(it.due_seconds) >= start);
            let shifted = |it: Sample| Sample { due_seconds: it.due_seconds + shift as f32, ..it };
            track.samples.extend(measured.map(shifted));
        }
    }

    pub fn seconds(&self) -> f64 {
        self.measured.end - self.measured.start
    }

    /// The measured requests of the chosen disks.
    pub fn of(&self, chosen: impl Fn(&super::Seat) -> bool) -> impl Iterator<Item = &Sample> {
        let tracks = self.tracks.iter().filter(move |track| chosen(&track.seat));
        tracks.flat_map(|track| self.measured_in(track))
    }

    pub fn measured_in<'a>(&'a self, track: &'a Track) -> impl Iterator<Item = &'a Sample> {
        track.samples.iter().filter(|sample| f64::from(sample.due_seconds) >= self.measured.start)
    }

    pub fn all(&self) -> impl Iterator<Item = &Sample> {
        self.of(|_| true)
    }

    /// Writes acknowledged each second, whenever they were due.
    pub fn achieved_writes_per_second(&self) -> f64 {
        self.achieved().filter(|sample| sample.is_write()).count() as f64 / self.seconds()
    }

    /// The same for the bytes of all requests.
    pub fn achieved_bytes_per_second(&self) -> f64 {
        let sectors: u64 = self.achieved().map(|sample| u64::from(sample.sectors)).sum();
        (sectors * super::guest::SECTOR) as f64 / self.seconds()
    }

    pub fn achieved(&self) -> impl Iterator<Item = &Sample> {
        let samples = self.tracks.iter().flat_map(|track| &track.samples);
        samples.filter(|it| it.fate == Fate::Done && self.measured.contains(&it.done_seconds()))
    }
}
