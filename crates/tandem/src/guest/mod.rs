//! `tandem guest`: puts a running libvirt guest's disks behind Tandem, or takes them out.
//!
//! QEMU can change a disk's source only at the end of a block job. So each disk passes through a qcow2 overlay,
//! and the job copies only that. `journal/adopting-guests.md` has the states, and why each is safe.
//!
//! Each step follows from the guest's two definitions and the disk's entry, so a command that was interrupted
//! can be run again.

mod adopt;
mod definition;
mod history;
mod next_boot;
mod overlay;
mod plan;
mod qemu;
mod record;
mod release;
mod rewrite;
mod stand_in;
mod switch;
mod virsh;

use std::path::Path;

use anyhow::{Result, ensure};
use serde::Serialize;
use tandem_admin::guest_run::GuestRun;
use tandem_log::HostId;

use self::definition::{Definition, Source};
pub use self::next_boot::follow_stop;
use self::switch::Guest;
use crate::global::Global;
use crate::operate::check_admin;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Put a running guest's LUNs and RBD images behind Tandem, with no copy and no reboot
    Adopt {
        #[command(flatten)]
        subject: Subject,
        #[command(flatten)]
        options: adopt::Options,
    },
    /// Give an adopted guest its volumes back, or undo an adoption that was interrupted
    Release(Subject),
    /// End a guest's pause if the command that began it cannot; that command starts this itself
    #[command(hide = true)]
    StandIn {
        /// This machine's section of the config
        host: HostId,
        /// The guest
        domain: String,
    },
    /// Put the adopted disks of a guest that has just stopped on vhost-user; the hook starts this
    #[command(hide = true)]
    NextBoot {
        /// The guest
        domain: String,
        /// Its disks, as in vda
        targets: Vec<String>,
    },
}

#[derive(clap::Args)]
pub struct Subject {
    /// The guest, which is on this machine
    domain: String,
    /// Only this disk, as in vda; give it once for each [default: all that the guest can write]
    #[arg(long = "disk", value_name = "TARGET")]
    targets: Vec<String>,
    /// Say what would be done and what is missing, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// This machine's section of the config [default: its short name]
    #[arg(long, env = "TANDEM_HOST")]
    host: Option<HostId>,
}

impl Subject {
    fn includes(&self, target: &str) -> bool {
        self.targets.is_empty() || self.targets.iter().any(|it| it == target)
    }
}

/// What a command has done, or would do.
#[derive(Default, Serialize)]
struct Report {
    dry_run: bool,
    disks: Vec<DiskReport>,
    /// Why nothing can be done yet.
    #[serde(skip)]
    missing: Vec<String>,
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct DiskReport {
    target: String,
    name: String,
    volume: String,
    /// What becomes of it, in words.
    outcome: String,
}

impl Report {
    /// Notes a failed check, so that one run names them all.
    fn require<T>(&mut self, checked: Result<T>) -> Option<T> {
        checked.map_err(|error| self.missing.push(format!("{error:#}"))).ok()
    }

    fn may_proceed(&self) -> bool {
        !self.dry_run && self.missing.is_empty()
    }

    fn tell(&mut self, record: &record::Record, outcome: String) {
        let record::Record { target, name, volume, .. } = record.clone();
        self.disks.push(DiskReport { target, name, volume, outcome });
    }

    fn describe(&self) -> String {
        let disks =
            self.disks.iter().map(|it| format!("{} ({}) {}.\n", it.target, it.volume, it.outcome));
        disks.chain(self.warnings.iter().map(|it| format!("Warning: {it}.\n"))).collect()
    }
}

pub fn run(global: &Global, command: Command) -> Result<()> {
    match &command {
        Command::Adopt { subject, options } => {
            report_on(global, subject, |guest, report| adopt::run(guest, subject, options, report))
        }
        Command::Release(subject) => {
            report_on(global, subject, |guest, report| release::run(guest, subject, report))
        }
        Command::StandIn { host, domain } => stand_in::run(global, *host, domain),
        Command::NextBoot { domain, targets } => plan::carry_out(domain, targets),
    }
}

fn report_on(
    global: &Global,
    subject: &Subject,
    work: impl FnOnce(&Guest, &mut Report) -> Result<()>,
) -> Result<()> {
    let guest = Guest::open(global, &subject.domain, subject.host)?;
    guest.virsh.check_persistent(&guest.name)?;
    let present = guest.present()?;
    subject.targets.iter().try_for_each(|target| present.disk(target).map(drop))?;
    let mut report = Report { dry_run: subject.dry_run, ..Report::default() };
    report.require(guest.virsh.check_no_saved_state());
    work(&guest, &mut report)?;
    ensure!(report.missing.is_empty(), "no disk was changed:\n- {}", report.missing.join("\n- "));
    global.print(&report, Report::describe)
}

/// For `disk attach --guest`. Only root on its own host can give a guest what it lacks for being older than the hook.
pub fn prepare_for_hot_plug(global: &Global, host: HostId, domain: &str) -> Result<()> {
    let config = global.load_config()?;
    let is_within_reach = rustix::process::geteuid().is_root()
        && Path::new(&format!("/run/libvirt/qemu/{domain}.pid")).try_exists()?;
    let lacks_note = |it: &Path| GuestRun::ticket_of(it, domain).is_none();
    if is_within_reach && config.hosts.get(&host).is_some_and(|it| lacks_note(&it.socket_dir)) {
        check_admin(&config)?;
        adopt::catch_up_with_install(&Guest::open(global, domain, Some(host))?)?;
    }
    Ok(())
}

/// For the hook. A guest that crashed during the copy has lost its unflushed writes from the overlay. Tandem may
/// have them, and would destage them into the volume under the guest's next run.
pub fn check_startable(xml: &str) -> Result<()> {
    let definition = Definition::parse(xml.to_owned())?;
    for record in definition.records.iter().filter(|it| it.has_begun_copy) {
        let source = definition.disk(&record.target).map(|it| &it.source);
        ensure!(
            !matches!(source, Ok(Source::Overlay { .. })),
            "{0} stopped while it was being adopted: run `tandem guest adopt {0}` again before you start it",
            definition.name
        );
    }
    definition
        .records
        .iter()
        .try_for_each(|it| next_boot::check_last_place(&definition, &it.target))
}
