//! `tandem host list` and `tandem disk list`. A row must pass every filter that is given.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use clap::builder::PossibleValuesParser;
use strum::VariantArray;
use tandem_log::HostId;

use super::Outcome;
use crate::Error;
use crate::error::Result;
use crate::problems::{Kind, Problem};
use crate::view::{ClusterView, DiskView, HostState, HostView, State, word};

const ANY_PROBLEM: &str = "any";

#[derive(clap::Args)]
pub struct Filters {
    /// Only those whose names contain this
    name: Option<String>,
    /// Only those in this fault domain. A disk is where it is attached
    #[arg(long)]
    domain: Option<String>,
    /// Only those that a problem in `tandem status` concerns: any, or the one with this code
    #[arg(long, value_name = "CODE", num_args = 0..=1, default_missing_value = ANY_PROBLEM)]
    #[arg(value_parser = problem_codes(), hide_possible_values = true)]
    problem: Option<String>,
    /// Put the rows in this order
    #[arg(long, value_enum, default_value = "name")]
    sort: Order,
    /// Print only names, one to a line
    #[arg(long, short)]
    quiet: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Order {
    Name,
    /// The most dirty data first
    Dirty,
    /// The longest to drain first
    Drain,
}

#[derive(clap::Args)]
pub struct HostFilters {
    #[command(flatten)]
    common: Filters,
    /// Only those in one of these states
    #[arg(long, value_delimiter = ',')]
    #[arg(value_parser = PossibleValuesParser::new(HostState::VARIANTS.iter().map(<&str>::from)))]
    state: Vec<String>,
}

#[derive(clap::Args)]
pub struct DiskFilters {
    #[command(flatten)]
    common: Filters,
    /// Only those in one of these states
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(State::names()))]
    state: Vec<String>,
    /// Only those that are attached to this host, migrating to it, or owned by it
    #[arg(long)]
    host: Option<HostId>,
    /// Only those of which this host may have records
    #[arg(long, value_name = "HOST")]
    holder: Option<HostId>,
    /// Only those with a cause of slowness
    #[arg(long)]
    slow: bool,
}

fn problem_codes() -> PossibleValuesParser {
    PossibleValuesParser::new(Kind::VARIANTS.iter().map(<&str>::from).chain([ANY_PROBLEM]))
}

impl Filters {
    fn problems<'a>(&self, view: &'a ClusterView) -> impl Iterator<Item = &'a Problem> {
        let is_wanted = |it: &&Problem| {
            self.problem.as_ref().is_some_and(|code| code == ANY_PROBLEM || *code == word(&it.code))
        };
        view.problems.iter().filter(is_wanted)
    }

    fn passes(&self, name: &str, domain: Option<&String>, has_problem: bool) -> bool {
        self.name.as_ref().is_none_or(|part| name.contains(part))
            && self.domain.as_ref().is_none_or(|wanted| domain == Some(wanted))
            && (self.problem.is_none() || has_problem)
    }

    /// The rows come in the order of their names, which a stable sort keeps among equals.
    fn key(&self, dirty_bytes: Option<u64>, seconds_to_drain: Option<f64>) -> impl Ord + use<> {
        Reverse(match self.sort {
            Order::Name => None,
            Order::Dirty => dirty_bytes,
            Order::Drain => seconds_to_drain.map(|seconds| (seconds * 1e3) as u64),
        })
    }
}

impl HostFilters {
    pub(super) fn apply(&self, view: ClusterView) -> Outcome {
        let Self { common, state } = self;
        let troubled: BTreeSet<_> = common.problems(&view).flat_map(|it| &it.hosts).collect();
        let is_wanted = |host: &&HostView| {
            common.passes(host.name.as_str(), host.domain.as_ref(), troubled.contains(&host.name))
                && (state.is_empty() || state.contains(&word(&host.state)))
        };
        let mut hosts: Vec<_> = view.hosts.iter().filter(is_wanted).cloned().collect();
        hosts.sort_by_key(|host| common.key(host.dirty_bytes, host.seconds_to_drain));
        Outcome::Hosts { hosts, only_names: common.quiet }
    }
}

impl DiskFilters {
    pub(super) fn apply(&self, view: ClusterView) -> Result<Outcome> {
        let Self { common, state, host, holder, slow } = self;
        let find_host = |name: HostId| view.hosts.iter().find(|it| it.name == name);
        if let Some(unknown) = host.iter().chain(holder).find(|it| find_host(**it).is_none()) {
            return Err(Error::NoSuchHost(*unknown));
        }
        let troubled: BTreeSet<_> = common.problems(&view).flat_map(|it| &it.disks).collect();
        let is_wanted = |disk: &&DiskView| {
            let home = disk.attached_to.or(disk.owner).and_then(find_host);
            let domain = home.and_then(|it| it.domain.as_ref());
            common.passes(&disk.name, domain, troubled.contains(&disk.name))
                && (state.is_empty() || state.contains(&disk.state.to_string()))
                && (host.is_none()
                    || [disk.attached_to, disk.migrating_to, disk.owner].contains(host))
                && holder.is_none_or(|holder| disk.holders.contains(&holder))
                && (!slow || !disk.slow.is_empty())
        };
        let mut disks: Vec<_> = view.disks.iter().filter(is_wanted).cloned().collect();
        disks.sort_by_key(|disk| common.key(disk.dirty_bytes, disk.seconds_to_drain));
        Ok(Outcome::Disks { disks, etcd_trouble: view.etcd_trouble, only_names: common.quiet })
    }
}
