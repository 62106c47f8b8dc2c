//! The command line.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use clap::{ValueEnum, value_parser};
use tandem_admin::units::{parse_duration, parse_size};
use tandem_cluster::cores;
use tandem_cluster::local::FlashIo;

use crate::plan::is_in_memory;
use crate::scenario::Scenario;
use crate::subject::Subject;
use crate::workload::Workload;

/// The arguments of `tandem-lab bench`. Where none is given, the scenario chooses.
#[derive(clap::Args, Clone, Debug)]
pub struct Args {
    /// What to measure
    #[arg(value_enum, default_value_t = Scenario::Latency)]
    pub(crate) scenario: Scenario,
    /// Whom to measure, in turn: tandem, floor, qemu, nbdkit, ceph, or a variant of tandem, as in
    /// 'NAME=PATH' or 'NAME=[PATH] --cores 1 --set KEY=VALUE' [default: tandem, and the floor if
    /// the scenario has one]
    #[arg(long, value_delimiter = ',', value_name = "LIST")]
    pub(crate) subjects: Vec<Subject>,
    /// Measure these NBD URIs or vhost-user sockets, one disk each. THEIR DATA IS OVERWRITTEN
    #[arg(long = "uri", value_name = "URI", conflicts_with_all = ["subjects", "binary", "disks"])]
    #[arg(num_args = 1.., required_if_eq("scenario", "site"))]
    pub(crate) uris: Vec<String>,
    /// How many times to measure each subject
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub(crate) runs: u32,
    /// Keep all variants of tandem up at once, and give them turns of 0.1 s on the same cores, with
    /// the same arrivals. This shows differences that are smaller than those between whole runs
    #[arg(long, conflicts_with = "trace")]
    pub(crate) turns: bool,
    #[arg(skip)]
    pub(crate) place: Option<std::sync::Arc<crate::rota::Place>>,
    /// Print every figure of every run, as well as the comparison
    #[arg(long)]
    pub(crate) details: bool,
    /// Leave out the final drain, which is slow, and so the check of the array. Reads are still checked
    #[arg(long)]
    pub(crate) no_drain: bool,
    /// Run `tandem host trace` on every owner for this long after the warm-up, and print what it finds
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub(crate) trace: Option<Duration>,
    /// Draw the small writes' latencies into this SVG file, and keep their figures beside it as CSV
    #[arg(long, value_name = "FILE")]
    pub(crate) plot: Option<PathBuf>,
    /// Also write the results to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub(crate) save: Option<PathBuf>,

    /// The shape of the requests [default: peak]
    #[arg(long, value_enum, help_heading = "The load")]
    pub(crate) workload: Option<Workload>,
    /// Writes a second for an average host [default: 8333]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "The load")]
    pub(crate) rate: Option<u32>,
    /// How long to measure [default: 5s for `latency`]
    #[arg(long, value_name = "TIME", value_parser = parse_duration, help_heading = "The load")]
    pub(crate) duration: Option<Duration>,
    /// Disks on each host [default: 21]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    #[arg(help_heading = "The load")]
    pub(crate) disks: Option<u16>,
    /// Attach disks to the first N hosts only, so that the others just mirror
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    #[arg(help_heading = "The load")]
    pub(crate) owners: Option<u16>,
    /// Give every host the same load
    #[arg(long, help_heading = "The load")]
    pub(crate) even: bool,
    /// The dirty data to start with, on each host or on the disks that will move
    /// [default: 13% of the flash]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = "The load")]
    pub(crate) dirty: Option<u64>,
    /// How many of the dead host's writes were hedged, in `full-size-failover`
    #[arg(long, default_value_t = 0, value_name = "N", help_heading = "The load")]
    pub(crate) hedges: u64,
    /// The busiest host's quietest disk also writes 1 MiB blocks at this many megabytes a second,
    /// and 2,000 small writes a second. In `mirror-loss`, the lost mirror's disks take turns at that
    #[arg(long, value_name = "MB/S", value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "The load")]
    pub(crate) bulk: Option<u32>,
    /// The requests that `one-disk` keeps in flight
    #[arg(long, default_value_t = 8, value_name = "N", value_parser = value_parser!(u8).range(1..=32))]
    #[arg(help_heading = "The load")]
    pub(crate) depth: u8,
    /// The p99 that `search` must hold
    #[arg(long, default_value = "200us", value_name = "TIME", value_parser = parse_duration)]
    #[arg(help_heading = "The load")]
    pub(crate) goal: Duration,
    /// The disks of the host that dies in `host-failover`. --dirty is theirs [default there: 2.4 GB]
    #[arg(long, default_value_t = 10, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    #[arg(help_heading = "The load")]
    pub(crate) lost_disks: u16,
    /// Write that dirty data 4 KiB at a time, and not in pieces of up to 1 MiB
    #[arg(long, help_heading = "The load")]
    pub(crate) small_records: bool,
    /// The requests for `replay`, one a line: the disk, R or W, the first sector and the sectors
    #[arg(long, value_name = "FILE", required_if_eq("scenario", "replay"))]
    #[arg(help_heading = "The load")]
    pub(crate) requests: Option<PathBuf>,
    /// What happens to the host in `mirror-loss` and `host-failover`
    #[arg(long, value_enum, default_value_t = Fault::Kill, help_heading = "The load")]
    pub(crate) fault: Fault,
    /// Have `host-failover` pass --force, and so not wait to see that the host is silent
    #[arg(long, help_heading = "The load")]
    pub(crate) force: bool,
    /// The generator's threads [default: by the load and the cores]
    #[arg(long, value_name = "N", help_heading = "The load")]
    pub(crate) threads: Option<usize>,

    /// How many hosts [default: 3]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    #[arg(help_heading = "The cluster")]
    pub(crate) hosts: Option<u16>,
    /// Where the cluster's files go. To measure a real disk, use --flash-dir
    #[arg(long, default_value = "/dev/shm", help_heading = "The cluster")]
    pub(crate) dir: PathBuf,
    /// Put only the flash here, so that the array and etcd do not share its disk [default: --dir]
    #[arg(long, value_name = "DIR", help_heading = "The cluster")]
    pub(crate) flash_dir: Option<PathBuf>,
    /// Each host's flash [default: enough that the run does not fill it]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, help_heading = "The cluster")]
    pub(crate) flash_size: Option<u64>,
    /// The wait injected into every flash operation
    #[arg(long, default_value = "20us", value_name = "TIME", value_parser = parse_duration)]
    #[arg(help_heading = "The cluster")]
    pub(crate) flash_latency: Duration,
    /// The flash's sector, 512 or 4K
    #[arg(long, default_value = "512", value_name = "SIZE", value_parser = parse_size)]
    #[arg(help_heading = "The cluster")]
    pub(crate) flash_sector: u64,
    /// The array's operations a second, for each host [default: 625]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(help_heading = "The cluster")]
    pub(crate) array_iops: Option<u32>,
    /// The cores that the whole run may use, as in 0-15 [default: all that this command may]
    #[arg(long, value_name = "LIST", value_parser = cores::parse_list)]
    #[arg(help_heading = "The cluster")]
    machine_cores: Option<CoreList>,

    /// Meanwhile time bare round trips to `tandem-lab bench-echo` at these addresses, in turn
    #[arg(long, value_delimiter = ',', value_name = "HOST:PORT", help_heading = "For `site`")]
    pub(crate) echo: Vec<String>,
    /// Begin the measured load at this UTC time, as in 2030-01-31T12:00:00Z, so that hosts begin together
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339)]
    #[arg(help_heading = "For `site`")]
    pub(crate) start_at: Option<SystemTime>,
    /// Keep what was acknowledged in this folder, so that a later run on the same disks, in the
    /// same order, checks it too
    #[arg(long, value_name = "DIR", help_heading = "For `site`")]
    pub(crate) ledgers: Option<PathBuf>,

    #[command(flatten)]
    pub(crate) build: Build,
}

/// Spelled as a `Vec`, clap would take it for a flag that repeats.
type CoreList = Vec<usize>;

/// What each variant of Tandem in one benchmark can choose for itself.
#[derive(clap::Args, Clone, Debug, Default)]
#[command(next_help_heading = "For every subject, or for one variant")]
pub struct Build {
    /// Measure this build of tandem instead of the one beside this program
    #[arg(long, value_name = "PATH")]
    pub(crate) binary: Option<PathBuf>,
    /// How the guests connect [default: vhost]
    #[arg(long, value_enum)]
    pub(crate) front_end: Option<FrontEnd>,
    /// Each host's own cores, or 0 to share them all [default: 4, if the machine has enough]
    #[arg(long, value_name = "N")]
    pub(crate) cores: Option<usize>,
    /// How hosts reach flash in memory. Polled takes one more core for each [default: polled]
    #[arg(long, value_enum)]
    pub(crate) flash_io: Option<FlashIo>,
    /// Keep every core busy that the hosts, the load and the array do not use
    #[arg(long)]
    pub(crate) busy: bool,
    /// Put each host's flash on a loop device, which it reaches as it would a drive. Needs root
    #[arg(long)]
    pub(crate) loop_device: bool,
    /// Give each host a link of this many Gbit/s, in a network namespace. Needs root
    #[arg(long, value_name = "GBIT/S", value_parser = parse_gigabits)]
    pub(crate) link: Option<f64>,
    /// Put the disks on the same Ceph as the subject `ceph` has, on cores that the hosts do not use
    #[arg(long)]
    pub(crate) on_ceph: bool,
    /// How hosts wait for work: adaptive, always or never
    #[arg(long, value_name = "MODE")]
    pub(crate) polling: Option<String>,
    /// Turn off mutual TLS
    #[arg(long)]
    pub(crate) no_tls: bool,
    /// Set a field of the hosts' tuning, as in standbys=0
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub(crate) tuning: Vec<String>,
    /// Set a variable in the hosts' environment
    #[arg(long = "env", value_name = "NAME=VALUE", value_parser = parse_variable)]
    pub(crate) environment: Vec<(String, String)>,
}

fn parse_gigabits(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|it| (0.01..=1000.0).contains(it)).ok_or("write it as 10 or 0.3")
}

fn parse_variable(text: &str) -> Result<(String, String), &'static str> {
    let (name, value) = text.split_once('=').ok_or("write it as NAME=VALUE")?;
    Ok((name.to_owned(), value.to_owned()))
}

impl Build {
    /// These choices, with `common` ones wherever none was made.
    fn or(self, common: Self) -> Self {
        Self {
            binary: self.binary.or(common.binary),
            front_end: self.front_end.or(common.front_end),
            cores: self.cores.or(common.cores),
            flash_io: self.flash_io.or(common.flash_io),
            busy: self.busy || common.busy,
            loop_device: self.loop_device || common.loop_device,
            on_ceph: self.on_ceph || common.on_ceph,
            link: self.link.or(common.link),
            polling: self.polling.or(common.polling),
            no_tls: self.no_tls || common.no_tls,
            tuning: [common.tuning, self.tuning].concat(),
            environment: [common.environment, self.environment].concat(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FrontEnd {
    Nbd,
    Vhost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// SIGKILL: its connections close
    Kill,
    /// SIGSTOP: it goes silent
    Pause,
}

impl Args {
    pub(crate) fn flash_dir(&self) -> &Path {
        self.flash_dir.as_ref().unwrap_or(&self.dir)
    }

    /// A loop device or a real disk needs no stand-in.
    pub(crate) fn flash_io(&self) -> FlashIo {
        match self.build.loop_device || !is_in_memory(self.flash_dir()) {
            true => FlashIo::Mapped,
            false => self.build.flash_io.unwrap_or(FlashIo::Polled),
        }
    }

    pub(crate) fn front_end(&self) -> FrontEnd {
        self.build.front_end.unwrap_or(FrontEnd::Vhost)
    }

    pub(crate) fn with_machine_cores(self) -> anyhow::Result<Self> {
        let machine_cores = Some(self.machine_cores.map_or_else(cores::allowed, Ok)?);
        Ok(Self { machine_cores, ..self })
    }

    /// Empty until [`Self::with_machine_cores`] has settled the default.
    pub(crate) fn machine_cores(&self) -> &[usize] {
        self.machine_cores.as_deref().unwrap_or_default()
    }

    /// The command line, with a variant's own choices.
    pub(crate) fn for_subject(&self, subject: &Subject) -> Self {
        if let Subject::Floor = subject {
            // It has no other front end.
            let build = Build { front_end: Some(FrontEnd::Vhost), ..self.build.clone() };
            return Self { build, ..self.clone() };
        }
        let Subject::Tandem { variant, .. } = subject else { return self.clone() };
        Self { build: variant.clone().or(self.build.clone()), ..self.clone() }
    }

    pub(crate) fn subjects(&self) -> Vec<Subject> {
        let tandem = Subject::tandem();
        if !self.uris.is_empty() {
            vec![Subject::Uris]
        } else if !self.subjects.is_empty() {
            self.subjects.clone()
        } else if self.scenario.has_floor() && self.workload != Some(Workload::Debt) {
            vec![tandem, Subject::Floor]
        } else {
            vec![tandem]
        }
    }
}

/// A choice as the command line spells it.
pub fn spelling(choice: &impl ValueEnum) -> String {
    choice.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default()
}
