//! The flags of `local up`. The directory remembers them, so a later `up` needs none.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tandem_admin::units::{parse_duration, parse_size};

use super::Service;

/// A bridge has 1,024 ports.
const MAX_HOSTS: i64 = 1000;
const MAX_DRIVES: i64 = 32;

/// How hosts reach flash that is a file in memory.
#[derive(clap::ValueEnum, Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum FlashIo {
    /// As they reach a drive, by io_uring with direct I/O. A kernel thread plays each host's drive
    Polled,
    /// By mapping it, which is cheap enough for many hosts
    #[default]
    Mapped,
}

impl FlashIo {
    /// The cores that a host's flash takes, beside the host's own.
    pub fn cores_per_host(self) -> usize {
        usize::from(self == Self::Polled)
    }
}

#[derive(clap::Args, Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Shape {
    /// How many hosts [default: 3]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_HOSTS))]
    hosts: Option<u16>,
    /// How many drives each host has [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=MAX_DRIVES))]
    drives: Option<u8>,
    /// The size of each drive, 32M at least [default: 1G]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub flash_size: Option<u64>,
    /// The wait injected into every flash operation [default: 20us]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    flash_latency: Option<Duration>,
    /// How hosts reach flash in memory. With --cores, polled takes one more for each host
    /// [default: mapped]
    #[arg(long, value_enum)]
    pub flash_io: Option<FlashIo>,
    /// The flash's sector, 512 or 4K
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub flash_sector: Option<u64>,
    /// The array's budget of writes a second, and separately of reads [default: 150000]
    #[arg(long, value_name = "N")]
    pub array_iops: Option<u64>,
    /// How long the array takes to answer [default: 4ms]
    #[arg(long, value_name = "TIME", value_parser = parse_duration)]
    pub array_latency: Option<Duration>,
    /// Give each process a network namespace, so that a firewall can cut it off. Needs root
    // Off by default, because it needs root. It gains faults of the network, and no speed; nothing
    // was measured. Turn it on to cut a process off. See journal/local-cluster.md.
    #[arg(long)]
    pub netns: bool,
    /// Give each host N cores of its own: the highest of those that this command may use
    /// [default: hosts share them all]
    // For what this gains, see `HostSection::cores` in crates/admin/src/config.rs.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub cores: Option<u16>,
    /// Deal the hosts out to this many fault domains [default: one for each host]
    // For what this gains, see `HostSection::domain` in crates/admin/src/config.rs.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub racks: Option<u16>,
    /// How hosts wait for work: adaptive, always or never
    // For what each mode gains, see `Polling` in crates/runtime/src/settings.rs.
    #[arg(long, value_name = "MODE")]
    pub polling: Option<String>,
    /// Turn off mutual TLS
    #[arg(long)]
    pub no_tls: bool,
    /// Set a field of the config's tuning section, as in standbys=0 or hold=1h
    #[arg(long = "set", value_name = "KEY=VALUE", value_parser = parse_setting)]
    pub tuning: Vec<(String, String)>,
}

fn parse_setting(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("write it as KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

impl Shape {
    pub fn hosts(&self) -> u16 {
        self.hosts.unwrap_or(3)
    }

    pub fn drives(&self) -> u8 {
        self.drives.unwrap_or(1)
    }

    pub fn flash_latency(&self) -> Duration {
        self.flash_latency.unwrap_or(Duration::from_micros(20))
    }

    /// Every process, in the order of starting.
    pub fn services(&self) -> impl Iterator<Item = Service> + use<> {
        [Service::Etcd, Service::Array].into_iter().chain((1..=self.hosts()).map(Service::Host))
    }

    /// These flags, with `earlier` ones wherever none was given.
    pub fn or(self, earlier: Self) -> Self {
        Self {
            hosts: self.hosts.or(earlier.hosts),
            drives: self.drives.or(earlier.drives),
            flash_size: self.flash_size.or(earlier.flash_size),
            flash_latency: self.flash_latency.or(earlier.flash_latency),
            flash_io: self.flash_io.or(earlier.flash_io),
            flash_sector: self.flash_sector.or(earlier.flash_sector),
            array_iops: self.array_iops.or(earlier.array_iops),
            array_latency: self.array_latency.or(earlier.array_latency),
            netns: self.netns || earlier.netns,
            cores: self.cores.or(earlier.cores),
            racks: self.racks.or(earlier.racks),
            polling: self.polling.or(earlier.polling),
            no_tls: self.no_tls || earlier.no_tls,
            tuning: if self.tuning.is_empty() { earlier.tuning } else { self.tuning },
        }
    }
}
