//! Runs a command that the admin API has too, and prints its outcome.

use std::collections::BTreeMap;

use tandem_admin::api::{BackupClient, Sockets};
use tandem_admin::commands::{Command, DiskCommand, DiskSettings, Kind, Outcome};
use tandem_admin::operations::{Failover, HostReload, MovedDisk};
use tandem_admin::problems::some_of;
use tandem_admin::units::format_size;
use tandem_log::HostId;

use crate::global::Global;
use crate::operate::{act, act_with_backups_key, look_within};
use crate::tables::{self, align, known};
use crate::{certs, trace};

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    let limit = command.time_limit();
    let outcome = match command {
        Command::Disk(DiskCommand::Checkpoint(it))
            if BackupClient::is_needed(&global.load_config()?) =>
        {
            act_with_backups_key(global, limit, async |client| it.run_through(client).await)
        }
        _ if command.kind() == Kind::Looks => {
            look_within(global, limit, async |it| command.run(it).await)
        }
        _ => act(global, limit, async |it| command.run(it).await),
    }?;
    match &outcome {
        Outcome::Added { warnings, .. } => {
            warnings.iter().for_each(|it| eprintln!("warning: {it}"))
        }
        Outcome::Disks { etcd_trouble: Some(why), .. } => {
            eprintln!("warning: etcd is down ({why}), so only disks that hosts report are listed");
        }
        _ => {}
    }
    global.print(&outcome, describe)?;
    outcome.unfinished().map_or(Ok(()), |left| Err(anyhow::Error::msg(left)))
}

fn describe(outcome: &Outcome) -> String {
    match outcome {
        Outcome::Done { name, state } => format!("{name} {state}."),
        Outcome::Settings(settings) | Outcome::Added { settings, .. } => {
            describe_settings(settings)
        }
        Outcome::SettingsOfEach { disks } => disks.iter().map(describe_settings).collect(),
        Outcome::Exported { sockets, group } => {
            let others = group.iter().map(|(name, it)| {
                format!("\n{name}, in the same group:\n{}", describe_sockets(it))
            });
            describe_sockets(sockets) + &String::from_iter(others)
        }
        Outcome::Aborted { name, attached_to } => {
            let place = attached_to.map_or("not attached".into(), |it| format!("attached to {it}"));
            format!("{name} is not migrating, and is {place}.")
        }
        Outcome::Checkpoint(export) => {
            let changed = export.changed.iter().map(|it| ["changed".into(), tables::changed(it)]);
            align([["nbd".into(), export.nbd.clone()]].into_iter().chain(changed))
        }
        Outcome::Checkpoints { disks } => align(disks.iter().map(|(name, it)| {
            [name.clone(), it.nbd.clone(), it.changed.iter().map(tables::changed).collect()]
        })),
        Outcome::Disk(view) => tables::disk(view),
        Outcome::Disks { disks, only_names: true, .. } => {
            disks.iter().map(|it| format!("{}\n", it.name)).collect()
        }
        Outcome::Disks { disks, .. } => tables::disks_with_notes(disks),
        Outcome::Hosts { hosts, only_names: true } => {
            hosts.iter().map(|it| format!("{}\n", it.name)).collect()
        }
        Outcome::Hosts { hosts, .. } => tables::hosts_with_notes(hosts),
        Outcome::Drives { drives, .. } => tables::drives(drives),
        Outcome::DriveAdded { name, drive } => format!(
            "{name} uses {}, with {}. List it in the host's `flash` setting too.",
            drive.name(),
            tables::size(drive.bytes)
        ),
        Outcome::DriveRemoved { name, id, not_erased_because, .. } => {
            let data = not_erased_because.as_ref().map_or("It is erased".into(), |why| {
                format!("It is NOT erased, and may hold guests' data ({why})")
            });
            format!(
                "{name} no longer uses drive {id}. {data}. If the host's `flash` setting lists it, take it out."
            )
        }
        Outcome::Reloads { hosts } => describe_reloads(hosts),
        Outcome::Trace(report) => trace::text(report),
        Outcome::Failover(failover) => describe_failover(failover),
        Outcome::Retired { name, not_checked, .. } => {
            let key = not_checked.as_ref().map(|it| certs::describe_revocation(*name, it));
            format!(
                "{name} is retired; it can join again only with new flash.\n{}",
                key.unwrap_or_default()
            )
        }
    }
}

fn describe_sockets(sockets: &Sockets) -> String {
    let vhost_user = known(sockets.vhost_user.as_ref().map(|path| path.display()));
    let table = align([["nbd".into(), sockets.nbd.clone()], ["vhost-user".into(), vhost_user]]);
    format!("{}\n", table.trim_end())
}

fn describe_settings(settings: &DiskSettings) -> String {
    let DiskSettings { name, copies, weight, .. } = settings;
    let (size, policy) = (format_size(settings.size), tables::word(&settings.policy));
    let limits = [
        settings.read_limit.map(|it| format!("{it} reads")),
        settings.write_limit.map(|it| format!("{it} writes")),
        settings.bandwidth_limit.map(format_size),
    ];
    let limit = limits.into_iter().flatten().reduce(|all, next| format!("{all} and {next}"));
    let limit = limit.map_or("no limits".into(), |it| it + " a second");
    let access = if settings.read_only { ", read-only" } else { "" };
    let group = settings.group.as_ref().map_or(String::new(), |it| format!(", in group {it}"));
    format!("{name}: {size}, {policy}, {copies} copies, weight {weight}, {limit}{access}{group}.\n")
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
