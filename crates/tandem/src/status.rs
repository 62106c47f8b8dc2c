//! `tandem status`: what is wrong, and then a summary, on one screen whatever the cluster's size.

use tandem_admin::problems::{Problem, Severity, count, tally, worst};
use tandem_admin::view::{ClusterView, DiskView};
use tandem_protocol::units::format_seconds;

use crate::global::Global;
use crate::operate::look;
use crate::tables::{self, align, size, word};

/// The screen that the problems' examples are fitted to, less a line for the prompt.
const SCREEN_LINES: usize = 23;
const SCREEN_COLUMNS: usize = 80;
/// A cluster with up to this many hosts and disks together has them listed too.
const LISTED_AT_MOST: usize = 12;

/// With `--check`, the status when the cluster could not be looked at, as Nagios has it.
pub const UNKNOWN: u8 = 3;

#[derive(clap::Args)]
pub struct Args {
    /// Exit with 1 if there is a warning, 2 if something is critical, and 3 if nothing can be known
    #[arg(long)]
    pub check: bool,
    /// With --check: do not fail for slow flash, links or arrays, a full cache, or a drive that a power cut can harm
    #[arg(long, requires = "check")]
    ignore_slowness: bool,
}

pub fn run(global: &Global, args: &Args) -> anyhow::Result<u8> {
    let view = look(global, async |operator| operator.status_with_members().await)?;
    global.print(&view, text)?;
    Ok(match worst(&view, args.ignore_slowness).filter(|_| args.check) {
        Some(Severity::Critical) => 2,
        Some(Severity::Warning) => 1,
        Some(Severity::Notice) | None => 0,
    })
}

fn text(view: &ClusterView) -> String {
    let summary = summary(view);
    // Two blank lines, and one that says where to go on.
    let room = SCREEN_LINES.saturating_sub(height(&summary) + 3);
    let mut parts = vec![problems(&view.problems, room), summary];
    if view.hosts.len() + view.disks.len() <= LISTED_AT_MOST {
        parts.push(tables::hosts(&view.hosts));
        parts.extend((!view.disks.is_empty()).then(|| tables::disks(&view.disks)));
    } else if view.problems.is_empty() {
        parts.push("`tandem host list` and `tandem disk list` say more.".into());
    } else {
        parts.push(
            "`tandem host list` and `tandem disk list` say more, with `--problem CODE`.".into(),
        );
    }
    parts.join("\n")
}

/// A line for each problem. Each gets one example before any gets two, while there is `room`. The
/// first problem is the likely cause of the others, so it always gets one.
fn problems(problems: &[Problem], room: usize) -> String {
    if problems.is_empty() {
        return "OK  Nothing needs attention.\n".into();
    }
    let heading = |it: &Problem| format!("{} [{}]\n", headline(it), word(&it.code));
    let mut blocks: Vec<_> = problems.iter().map(heading).collect();
    let mut room = room.saturating_sub(height(&blocks.concat()));
    let most = problems.iter().map(|it| it.examples.len()).max().unwrap_or(0);
    for (round, at) in (0..most).flat_map(|round| (0..problems.len()).map(move |at| (round, at))) {
        let Some(example) = problems[at].examples.get(round) else { continue };
        let line = format!("          {example}\n");
        if height(&line) <= room || (round, at) == (0, 0) {
            room = room.saturating_sub(height(&line));
            blocks[at] += &line;
        }
    }
    blocks.concat()
}

pub fn headline(problem: &Problem) -> String {
    format!("{:8}  {}", word(&problem.severity).to_uppercase(), problem.summary)
}

/// How many lines of the screen some text takes, once they have wrapped.
fn height(text: &str) -> usize {
    text.lines().map(|line| line.chars().count().div_ceil(SCREEN_COLUMNS).max(1)).sum()
}

fn summary(view: &ClusterView) -> String {
    let hosts = by_state(view.hosts.iter().map(|host| word(&host.state)));
    let disks = by_state(view.disks.iter().map(|disk| word(&disk.state)));
    let data = format!(
        "{} dirty, {} underprotected",
        total(view, |disk| disk.dirty_bytes),
        total(view, |disk| disk.underprotected_bytes),
    );
    let moving = view.disks.iter().filter(|disk| disk.migrating_to.is_some()).count();
    let moving = if moving > 0 { format!("; {moving} migrating") } else { String::new() };
    align([
        [count(view.hosts.len(), "host"), hosts],
        [count(view.disks.len(), "disk"), disks + &moving],
        ["data".into(), data + &age_and_wear(view).unwrap_or_default()],
    ])
}

/// The highest of each in the cluster, once some data has waited for a minute.
fn age_and_wear(view: &ClusterView) -> Option<String> {
    let age = view.disks.iter().filter_map(|it| it.dirty_age_seconds).reduce(f64::max)?;
    let wear = view.hosts.iter().filter_map(|it| it.drive_writes_per_day).reduce(f64::max)?;
    (age >= 60.0).then(|| format!("; oldest {}, wear {wear:.1} DWPD", format_seconds(age)))
}

/// As in `220 up, 20 down`.
fn by_state(states: impl Iterator<Item = String>) -> String {
    let counts = tally(states).into_iter().map(|(state, number)| format!("{number} {state}"));
    counts.collect::<Vec<_>>().join(", ")
}

/// The sum of a figure over all disks. If some disk's is missing, the rest give only a lower bound.
pub fn total(view: &ClusterView, read: fn(&DiskView) -> Option<u64>) -> String {
    let bytes = view.disks.iter().filter_map(read).fold(0, u64::saturating_add);
    // While etcd is down, the disks of a host that does not answer are not even listed.
    let all_listed = view.etcd_trouble.is_none() || view.hosts.iter().all(|host| host.up);
    let complete = all_listed && view.disks.iter().all(|disk| read(disk).is_some());
    match (complete, bytes) {
        (true, _) => size(Some(bytes)),
        (false, 0) => "unknown".into(),
        (false, _) => format!("at least {}", size(Some(bytes))),
    }
}

#[cfg(test)]
mod tests {
    use tandem_admin::view::{HostState, HostView, State};
    use tandem_protocol::DiskState::{Caretaker, Recovering, Waiting, WriteBack, WriteThrough};

    use super::*;

    #[test]
    fn the_summary_gives_the_oldest_dirty_data_and_the_worst_wear() {
        let disk = |age| DiskView { dirty_age_seconds: age, ..DiskView::default() };
        let host = |wear| HostView {
            drive_writes_per_day: wear,
            ..HostView::unheard("h1".parse().unwrap())
        };
        let (disks, hosts) = ([Some(5.0), None, Some(12_000.0)], [Some(0.5), Some(2.3), None]);
        let view = ClusterView {
            disks: disks.map(disk).into(),
            hosts: hosts.map(host).into(),
            ..Default::default()
        };
        assert!(summary(&view).contains("; oldest 3h20m, wear 2.3 DWPD"));
    }

    #[test]
    fn a_total_admits_the_disks_that_it_could_not_count() {
        let total_of = |all: &[Option<u64>]| {
            let disk = |bytes: &_| DiskView { dirty_bytes: *bytes, ..DiskView::default() };
            let view = ClusterView { disks: all.iter().map(disk).collect(), ..Default::default() };
            total(&view, |disk| disk.dirty_bytes)
        };
        assert_eq!(total_of(&[Some(0), Some(0)]), "0");
        assert_eq!(total_of(&[Some(0), None]), "unknown");
        assert_eq!(total_of(&[Some(4096), None]), "at least 4K");
    }

    #[test]
    fn a_fleet_with_a_rack_down_and_disks_in_every_state_fits_on_one_screen() {
        let host = |number: usize| HostView {
            domain: Some(format!("rack{}", number % 12)),
            state: if number % 12 == 7 { HostState::Down } else { HostState::Up },
            ..HostView::unheard(format!("h{number}").parse().unwrap())
        };
        let states = [WriteBack, Caretaker, Recovering, Waiting, WriteThrough];
        let disk = |number: usize| DiskView {
            name: format!("guest-{number}-root"),
            state: State::Reported(states[number % states.len()]),
            underprotected_bytes: Some(4096),
            detail: Some("a long note ".repeat(20)),
            ..DiskView::default()
        };
        let (hosts, disks) = ((0..240).map(host).collect(), (0..5000).map(disk).collect());
        let view = ClusterView { hosts, disks, ..ClusterView::default() }.with_problems();
        let text = text(&view);
        assert!(height(&text) <= SCREEN_LINES, "{text}");
        assert!(text.starts_with("CRITICAL  rack7 is down; all 20 hosts"), "{text}");
    }
}
