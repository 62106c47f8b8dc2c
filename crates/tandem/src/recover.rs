//! `tandem recover`.

use anyhow::bail;
use tandem_admin::operations::{DiskPlan, RecoveryOptions, RecoveryPlan, Remedy};
use tandem_log::HostId;

use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, act};
use crate::tables::align;

#[derive(clap::Args)]
pub struct Args {
    /// Carry out the plan. Without this, it is only shown
    #[arg(long)]
    yes: bool,
    /// Go on without this host, and retire it: its flash is gone for good
    #[arg(long, value_name = "HOST")]
    gone: Vec<HostId>,
    /// Open this disk although it cannot be proved to have every acknowledged write
    #[arg(long, value_name = "NAME")]
    accept_loss: Vec<String>,
    /// Remove the disk with this id, and lose those of its writes that are not on the array
    #[arg(long, value_name = "ID")]
    discard: Vec<String>,
}

pub fn run(global: &Global, Args { yes, gone, accept_loss, discard }: Args) -> anyhow::Result<()> {
    let options = RecoveryOptions { gone, accept_loss, discard };
    let plan = act(global, CHANGE_LIMIT, async |operator| match yes {
        true => operator.recover(&options).await,
        false => operator.plan_recovery(&options).await,
    })?;
    global.print(&plan, describe)?;

    let stopped = plan.disks.iter().filter(|disk| disk.remedy == Remedy::LeaveStopped).count();
    let is_needed = plan.diagnosis.is_some() || !plan.disks.is_empty();
    if is_needed && !plan.waiting_for.is_empty() {
        let hosts: Vec<_> = plan.waiting_for.keys().map(HostId::as_str).collect();
        bail!(
            "no disk was opened, because {} must be heard first: start each and run this again, or \
             pass --gone HOST for one whose flash is gone for good",
            hosts.join(", ")
        );
    } else if plan.has_work() && !plan.applied {
        bail!("this is only the plan: pass --yes to carry it out");
    } else if stopped > 0 {
        bail!(
            "{stopped} disk(s) stay stopped: --accept-loss NAME opens one that may lack \
             acknowledged writes, and --discard ID removes one"
        );
    }
    Ok(())
}

fn describe(plan: &RecoveryPlan) -> String {
    let mut lines = vec![match &plan.diagnosis {
        Some(diagnosis) => diagnosis.clone(),
        None if plan.disks.is_empty() => "etcd agrees with every host that answers".into(),
        None => "etcd agrees with the hosts, but some disks are stopped".into(),
    }];
    if !plan.disks.is_empty() {
        let headings = ["DISK", "ID", "REMEDY", "EPOCH", "ATTACHED TO", "FOUND ON"].map(Into::into);
        lines.push(align([headings].into_iter().chain(plan.disks.iter().map(row))));
    }
    for disk in &plan.disks {
        lines.extend(disk.unproved.iter().map(|why| format!("{}: not proved: {why}", disk.name)));
        lines.extend(disk.note.iter().map(|note| format!("{}: {note}", disk.name)));
    }
    lines.extend(plan.waiting_for.values().cloned());
    if plan.diagnosis.is_some() {
        lines.push("A disk that no host has ever served is known only to etcd. If one is missing here, add it again.".into());
    }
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
        disk.id.clone(),
        remedy.into(),
        disk.epoch.to_string(),
        disk.attached_to.map_or("-".into(), |host| host.to_string()),
        if found_on.is_empty() { "etcd or the volume".into() } else { found_on.join(",") },
    ]
}
