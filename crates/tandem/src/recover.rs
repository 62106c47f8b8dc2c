//! `tandem recover`.

use std::collections::BTreeMap;

use anyhow::bail;
use tandem_admin::units::parse_disk_size;
use tandem_log::{ClusterId, DiskId, HostId};
use tandem_protocol::Unproved;
use tandem_protocol::recovery::{DiskPlan, Options, Plan, Remedy};

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, act};
use crate::tables::align;

#[derive(clap::Args)]
pub struct Args {
    /// Carry out the plan. Without this, it is only shown
    #[arg(long)]
    yes: bool,
    /// Go on without this host, and retire its flash, which is gone for good
    #[arg(long, value_name = "HOST")]
    gone: Vec<HostId>,
    /// Go on without the drives that this host lacks. The host must answer, and keeps its other drives
    #[arg(long, value_name = "HOST")]
    gone_drives: Vec<HostId>,
    /// Open this disk although it cannot be proved to have every acknowledged write
    #[arg(long, value_name = "NAME")]
    accept_loss: Vec<String>,
    /// Vouch for the size of a disk that may have been resized, as in vm1=80G. Give it once for each
    #[arg(long, value_name = "NAME=SIZE", value_parser = parse_name_and_size)]
    size: Vec<(String, u64)>,
    /// Remove the disk with this id, and lose its dirty data, on flash or in its journal
    #[arg(long, value_name = "ID", value_parser = |id: &str| u64::from_str_radix(id, 16).map(DiskId))]
    discard: Vec<DiskId>,
    /// Take the flash of this cluster for our own, and recover its disks into this etcd
    #[arg(long, value_name = "ID", value_parser = |id: &str| u64::from_str_radix(id, 16).map(ClusterId))]
    cluster: Vec<ClusterId>,
    /// etcd was restored from a snapshot: rebuild every entry, even if no host can tell
    #[arg(long)]
    restored: bool,
}

fn parse_name_and_size(text: &str) -> Result<(String, u64), String> {
    let (name, size) =
        text.split_once('=').ok_or("give a disk's name and its size, as in vm1=80G")?;
    Ok((name.to_owned(), parse_disk_size(size).map_err(|error| error.to_string())?))
}

pub fn run(global: &Global, args: Args) -> anyhow::Result<()> {
    let Args { yes, gone, gone_drives, accept_loss, size, discard, cluster, restored } = args;
    let sizes: BTreeMap<_, _> = size.iter().cloned().collect();
    if let Some((name, _)) = size.iter().find(|(name, bytes)| sizes[name] != *bytes) {
        bail!("--size gives {name} two sizes: give only the one that its guest last saw");
    }
    let options =
        Options { gone, gone_drives, accept_loss, sizes, discard, clusters: cluster, restored };
    let plan = act(global, CHANGE_LIMIT, async |operator| match yes {
        true => operator.recover(&options).await,
        false => operator.plan_recovery(&options).await,
    })?;
    global.print(&plan, describe)?;

    let stopped = plan.disks.iter().filter(|disk| disk.remedy == Remedy::LeaveStopped).count();
    // Without any cluster, etcd is empty and no host has answered that could say so.
    let is_needed = plan.diagnosis.is_some()
        || plan.clusters.is_empty() && plan.foreign.is_empty()
        || !plan.disks.is_empty();
    if is_needed && !plan.waiting_for.is_empty() {
        bail!(
            "{} must be heard first: start each, or mend its flash, and run this again; or \
             pass --gone HOST for one whose flash is all gone for good, or --gone-drives HOST for one \
             that runs and has lost only some drives",
            names(plan.waiting_for.keys())
        );
    } else if plan.has_work() && !plan.applied {
        bail!("this is only the plan: pass --yes to carry it out");
    } else if stopped > 0 {
        bail!(
            "{stopped} disk(s) stay stopped: --accept-loss NAME opens one that may lack \
             acknowledged writes, --size NAME=SIZE one that may have been resized, and --discard ID removes one"
        );
    } else if plan.clusters.is_empty() && !plan.foreign.is_empty() {
        bail!(
            "the flash of {} was left out, because it may be another cluster's: pass --cluster ID for \
             the cluster which this etcd has lost",
            names(plan.foreign.keys())
        );
    } else if !plan.foreign.is_empty() {
        bail!(
            "the flash of {} was left out, because it is another cluster's: erase it or take it back \
             there. Only if that is the cluster which this etcd has lost, pass --cluster ID",
            names(plan.foreign.keys())
        );
    }
    Ok(())
}

fn names<'a>(hosts: impl IntoIterator<Item = &'a HostId>) -> String {
    hosts.into_iter().map(HostId::as_str).collect::<Vec<_>>().join(", ")
}

fn describe(plan: &Plan) -> String {
    let mut lines = vec![match &plan.diagnosis {
        Some(diagnosis) => diagnosis.clone(),
        None if plan.clusters.is_empty() && !plan.foreign.is_empty() => {
            "etcd holds no cluster, and the hosts' flash does not show which one it has lost".into()
        }
        None if plan.disks.is_empty() => "etcd agrees with every host that answers".into(),
        None => "etcd agrees with the hosts, but some disks are stopped".into(),
    }];
    if !plan.disks.is_empty() {
        let headings = ["DISK", "ID", "REMEDY", "EPOCH", "ATTACHED TO", "FOUND ON"].map(Into::into);
        lines.push(align([headings].into_iter().chain(plan.disks.iter().map(row))));
    }
    for disk in &plan.disks {
        if !disk.unproved.is_empty() {
            lines.push(format!(
                "{}: not proved: {}",
                disk.name,
                Unproved::describe(&disk.unproved)
            ));
        }
        lines.extend(disk.note.iter().map(|note| format!("{}: {note}", disk.name)));
    }
    lines.extend(plan.waiting_for.values().cloned());
    lines.extend(
        plan.foreign.iter().map(|(host, id)| format!("{host}'s flash belongs to cluster {id}")),
    );
    if plan.diagnosis.is_some() && !plan.lost_ledgers.is_empty() {
        lines.push(format!(
            "The ledgers of {} are missing. A disk that only they served is not listed, and its volume may lack its last writes: `disk add --recover` brings back those in its journal.",
            names(&plan.lost_ledgers)
        ));
    }
    if plan.diagnosis.is_some() {
        lines.push("A disk that no host has ever served is known only to etcd. If one is missing here, add it again.".into());
    }
    lines.extend(plan.ignored.iter().map(|why| format!("This has no effect: {why}.")));
    lines.extend(plan.applied.then(|| "This has been carried out.".into()));
    lines.join("\n") + "\n"
}

fn row(disk: &DiskPlan) -> [String; 6] {
    let remedy = match disk.remedy {
        Remedy::Rebuild => "rebuild",
        Remedy::LeaveStopped => "leave stopped",
        Remedy::Remove => "remove",
    };
    let found_on: Vec<_> = disk.found_on.iter().map(HostId::as_str).collect();
    [
        disk.name.clone(),
        disk.id.to_string(),
        remedy.into(),
        disk.epoch.to_string(),
        disk.attached_to.map_or("-".into(), |host| host.to_string()),
        if found_on.is_empty() { "etcd or the volume".into() } else { found_on.join(",") },
    ]
}
