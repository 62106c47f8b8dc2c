//! `tandem host`.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_admin::Operator;
use tandem_admin::api::LONGEST_TRACE;
use tandem_admin::operations::{Failover, HostReload, MovedDisk};
use tandem_admin::problems::{count, some_of};
use tandem_admin::units::parse_duration;
use tandem_log::HostId;

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, MOVE_LIMIT, act, act_in_two_steps};
use crate::tables::{align, known};
use crate::{bundle, certs, daemon, list, trace};

/// How long a host has to answer once its trace is over.
const TRACE_SLACK: Duration = Duration::from_secs(20);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a host's daemon until it is told to stop
    Run {
        /// Its section of the config [default: this machine's short name]
        #[arg(env = "TANDEM_HOST")]
        name: Option<HostId>,
    },
    /// Pack a machine's config and keys into a tar archive, to be unpacked in its /etc/tandem
    Bundle(bundle::Args),
    /// List hosts, all of them or those that pass the filters
    List(list::HostFilters),
    /// Have daemons read their own config files again, and put the tuning into effect
    Reload {
        /// The hosts [default: all]
        names: Vec<HostId>,
    },
    /// Watch a host's writes for a while, and say where the slowest waited
    // A daemon traces only while this command runs. A trace says in which stage slow writes waited,
    // which the histograms cannot. It gains no speed, and its cost in latency was not measured. It
    // is off otherwise, so that writes do not pay for it, and it takes about a megabyte for each
    // data thread (docs/runbook.md). Run it when writes are slow and `disk show` names no cause.
    // See journal/trace.md.
    Trace {
        /// The host
        name: HostId,
        /// How long to watch, up to 10m
        #[arg(long = "for", default_value = "5s", value_parser = parse_span, value_name = "TIME")]
        span: Duration,
    },
    /// Attach all of a dead host's disks elsewhere, and print where
    Failover {
        /// The host
        name: HostId,
        /// Take them at once, even if it is alive. Its guests then get only errors
        #[arg(long)]
        force: bool,
    },
    /// Return when a host can be switched off with nothing underprotected
    Evacuate {
        /// The host
        name: HostId,
    },
    /// Put an evacuated host back in service
    Resume {
        /// The host
        name: HostId,
    },
    /// Declare that a host and its flash are gone for good, and revoke its key
    Retire {
        /// The host
        name: HostId,
        /// Give up only its flash, because the machine stays in service
        #[arg(long)]
        keep_key: bool,
    },
}

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { name } => daemon::run(global, name.map_or_else(machine_name, Ok)?),
        Command::Bundle(args) => bundle::run(global, args),
        Command::List(filters) => list::hosts(global, &filters),
        Command::Reload { names } => reload(global, names),
        Command::Trace { name, span } => {
            let report = act(global, span + TRACE_SLACK, async |it| it.trace(name, span).await)?;
            global.print(&report, trace::text)
        }
        Command::Failover { name, force } => fail_over(global, name, force),
        Command::Evacuate { name } => {
            let done = format!(
                "{name} must not be switched off yet, and stays out of service until `tandem host resume {name}`"
            );
            let first = async |it: &Operator| it.take_out_of_service(name).await;
            act_in_two_steps(global, MOVE_LIMIT, first, done, async |it| {
                it.await_evacuation(name).await
            })?;
            let next = format!("can be switched off; `tandem host resume {name}` puts it back");
            global.confirm(name.as_str(), &next)
        }
        Command::Resume { name } => {
            act(global, CHANGE_LIMIT, async |it| it.resume(name).await)?;
            global.confirm(name.as_str(), "is in service")
        }
        Command::Retire { name, keep_key } => {
            // Disks may be waiting for the flash to be retired, so nothing about the key holds that up.
            let first = async |it: &Operator| it.retire_flash(name).await;
            let done = format!("{name}'s flash is retired, and only its key is left to deal with");
            let revoked =
                act_in_two_steps(global, CHANGE_LIMIT, first, done, async |it| match keep_key {
                    true => Ok(None),
                    false => it.retire_key(name).await,
                })?;
            let retired = format!("{name} is retired; it can join again only with new flash.\n");
            certs::print_revocation(global, name, &retired, revoked)
        }
    }
}

fn reload(global: &Global, names: Vec<HostId>) -> anyhow::Result<()> {
    let hosts = act(global, CHANGE_LIMIT, async |it| it.reload(names).await)?;
    global.print(&serde_json::json!({ "hosts": hosts }), |_| describe_reloads(&hosts))?;
    let failed: Vec<_> = hosts.iter().filter(|it| it.problem.is_some()).map(|it| it.name).collect();
    anyhow::ensure!(
        failed.is_empty(),
        "{} did not reload: {}. Mend that, and repeat the command. A daemon also reads its file as it starts",
        count(failed.len(), "host"),
        some_of(&failed),
    );
    Ok(())
}

/// Hosts that did the same share their lines, and so do all that failed.
fn describe_reloads(hosts: &[HostReload]) -> String {
    let first_problem = hosts.iter().find_map(|it| it.problem.as_ref());
    let mut outcomes = BTreeMap::<_, Vec<_>>::new();
    for HostReload { name, reload, problem } in hosts {
        let applied = reload.applied.iter().map(|it| format!("  changed {it}\n"));
        let pending =
            reload.need_restart.iter().map(|it| format!("  a restart would change {it}\n"));
        let failed = first_problem.filter(|_| problem.is_some());
        let failed =
            failed.map(|why| format!("  not reloaded; the first says: {}\n", why.trim_end()));
        let lines: String = applied.chain(pending).chain(failed).collect();
        outcomes.entry(lines).or_default().push(name);
    }
    let describe = |(lines, names): (String, Vec<_>)| {
        let lines = if lines.is_empty() { "  nothing to change\n" } else { &lines };
        format!("{}:\n{lines}", some_of(&names))
    };
    outcomes.into_iter().map(describe).collect()
}

fn fail_over(global: &Global, name: HostId, force: bool) -> anyhow::Result<()> {
    let failover = act(global, CHANGE_LIMIT, async |it| it.fail_over(name, force).await)?;
    global.print(&failover, describe_failover)?;
    let stuck = failover.disks.iter().filter_map(|disk| Some((&disk.name, disk.problem.as_ref()?)));
    let stuck: Vec<_> = stuck.map(|(disk, problem)| format!("  {disk}: {problem}")).collect();
    anyhow::ensure!(
        stuck.is_empty(),
        "{} of {name}'s disks are not served yet. One that waits goes on by itself when it can. \
         Repeat this command for its addresses.\n{}",
        stuck.len(),
        stuck.join("\n"),
    );
    Ok(())
}

fn describe_failover(Failover { host, disks, unconfirmed }: &Failover) -> String {
    if disks.is_empty() {
        return format!("No disk is attached to {host}.");
    }
    let row = |disk: &MovedDisk| {
        let sockets = disk.sockets.as_ref();
        let state = match disk {
            MovedDisk { problem: Some(_), .. } => "not served",
            MovedDisk { moved_earlier: true, .. } => "moved earlier",
            _ => "moved",
        };
        let nbd = known(sockets.map(|it| &it.nbd));
        let vhost_user = known(sockets.and_then(|it| Some(it.vhost_user.as_ref()?.display())));
        [disk.name.clone(), disk.host.to_string(), state.into(), nbd, vhost_user]
    };
    let headings = ["DISK", "HOST", "STATE", "NBD", "VHOST-USER"].map(Into::into);
    let table = align([headings].into_iter().chain(disks.iter().map(row)));
    if unconfirmed.is_empty() {
        return table;
    }
    let silent = Vec::from_iter(unconfirmed.iter().map(HostId::as_str)).join(", ");
    format!(
        "{table}\nThis list is unconfirmed: if etcd has been restored, only {silent} could tell of \
         further disks. Repeat this command when they answer."
    )
}

fn parse_span(text: &str) -> anyhow::Result<Duration> {
    let span = parse_duration(text)?;
    anyhow::ensure!(span <= LONGEST_TRACE, "a trace lasts ten minutes at most");
    Ok(span)
}

pub fn machine_name() -> anyhow::Result<HostId> {
    let full = std::fs::read_to_string("/proc/sys/kernel/hostname")?;
    Ok(full.trim().split('.').next().unwrap_or_default().to_ascii_lowercase().parse()?)
}
