//! Recording and checking as separate steps, for faults that come from outside, such as power cuts.

use std::convert::Infallible;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_admin::units::{parse_duration, parse_size};
use tandem_cluster::harness::wait_for;

use crate::check::{Check, Checker, Verdict};
use crate::guest::{Connection, Counts, Guest, Plan};
use crate::history::{Attachment, Fact, Op, Recorder, SECTOR_BYTES, collector, file};

/// Loads one disk and records what happens. The first recorder of a disk needs a new one.
#[derive(Debug, clap::Args)]
pub struct Record {
    /// The disk: an NBD URI, or vhost-user:PATH
    #[arg(long)]
    uri: String,
    /// The disk's name in the history; the same for all its recorders
    #[arg(long, default_value = "disk")]
    disk: String,
    /// Write the history to this new file, synced before each burst of requests
    #[arg(long, value_name = "FILE", required_unless_present = "collector")]
    history: Option<PathBuf>,
    /// Or send it to `tandem-lab chaos collect` on a machine that stays up
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "history")]
    collector: Option<String>,
    /// How long to read and write; 0s only reads the disk back
    #[arg(long, default_value = "1m", value_parser = parse_duration, value_name = "TIME")]
    duration: Duration,
    /// How much of the disk to use, from its start
    #[arg(long, default_value = "256M", value_parser = parse_size, value_name = "SIZE")]
    span: u64,
    /// Guests, each with a connection and about 1,000 requests a second; 1 for vhost-user
    #[arg(long, default_value_t = 1)]
    guests: usize,
    /// Read the span back before the load too, as after a fault
    #[arg(long)]
    read_back_first: bool,
    /// Raise this each time the disk moves: its first write makes all lower numbers stale
    #[arg(long, default_value_t = 1, value_name = "NUMBER")]
    attachment: u32,
    /// The disk may be moved away, so errors are lawful and it is not read back at the end
    #[arg(long)]
    may_move: bool,
}

impl Record {
    pub fn run(&self) -> Result<Counts> {
        self.uri.parse::<tandem_guest::Address>()?;
        let recorder = match (&self.history, &self.collector) {
            (Some(path), _) => Recorder::new(file::Writer::create(path)?),
            (_, address) => {
                Recorder::new(collector::Sender::connect(address.as_deref().unwrap_or_default())?)
            }
        };
        let via = Attachment { disk: self.disk.as_str().into(), number: self.attachment };
        // This recorder is not told of kills, so it must allow any connection to break.
        recorder.note(Fact::HostDown(via.clone()))?;
        if self.may_move {
            recorder.note(Fact::Ending(via.clone()))?;
        }
        if self.read_back_first && !self.duration.is_zero() {
            self.read_back(&via, &recorder)?;
        }
        let recorded = self.load(&via, &recorder)?;
        if !self.may_move {
            self.read_back(&via, &recorder)?;
        }
        recorder.secure()?;
        Ok(recorded)
    }

    fn load(&self, via: &Attachment, recorder: &Recorder) -> Result<Counts> {
        let mut recorded = Counts::default();
        if self.duration.is_zero() {
            return Ok(recorded);
        }
        let plan = |number| Plan {
            uri: self.uri.clone(),
            via: via.clone(),
            sectors: self.span / SECTOR_BYTES,
            seed: fastrand::u64(..),
            restless: number > 0,
            writes: true,
        };
        let guests: Vec<_> =
            (0..self.guests).map(|n| Guest::start(plan(n), recorder.clone())).collect();
        let started = Instant::now();
        while started.elapsed() < self.duration && !guests.iter().any(Guest::has_died) {
            std::thread::sleep(Duration::from_millis(20));
        }
        for guest in guests {
            recorded = recorded + guest.counts();
            guest.stop()?;
        }
        ensure!(recorded.writes > 0, "no write was acknowledged: is the disk at {}?", self.uri);
        Ok(recorded)
    }

    fn read_back(&self, via: &Attachment, recorder: &Recorder) -> Result<()> {
        let mut connection = wait_for("the disk", || Connection::open(&self.uri, via, recorder))?;
        let read = Op::Read(Check::NothingAcknowledgedIsLost);
        let rejected = connection.cover(read, 0..self.span / SECTOR_BYTES)?.rejected;
        recorder.secure()?;
        ensure!(rejected == 0, "{rejected} reads failed: check --span, and the disk's state");
        Ok(())
    }
}

/// Keeps the histories of recorders on other machines, until it is stopped.
#[derive(Debug, clap::Args)]
pub struct Collect {
    /// Where to listen. There is no authentication: use a test network
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Each recorder gets a new file here
    #[arg(long)]
    dir: PathBuf,
}

impl Collect {
    pub fn run(&self) -> Result<Infallible> {
        std::fs::create_dir_all(&self.dir)?;
        let listener = TcpListener::bind(self.listen)
            .with_context(|| format!("can't listen on {}: choose another port", self.listen))?;
        collector::serve(&listener, &self.dir)
    }
}

/// Judges recorded histories together.
#[derive(Debug, clap::Args)]
pub struct Judge {
    /// Every history of these disks since they were created
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The most by which the recorders' clocks may differ
    #[arg(long, default_value = "100ms", value_parser = parse_duration, value_name = "TIME")]
    skew: Duration,
}

impl Judge {
    pub fn run(&self) -> Result<Verdict> {
        let mut checker = Checker::new(self.skew);
        for event in file::merged(&self.files)? {
            checker.feed(event?);
        }
        let verdict = checker.finish();
        ensure!(
            verdict.checks.contains_key(&Check::NothingAcknowledgedIsLost),
            "nothing was read back: add a history from `tandem-lab chaos record --duration 0s`"
        );
        Ok(verdict)
    }
}
