//! Changing where a guest's disk is, so that its saved definition never falls behind.
//!
//! libvirt changes QEMU first and the saved definition afterwards, and does not make that durable. So the guest
//! is paused for each switch. Both places have the same data until it runs again.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tandem_admin::guest_run::GuestRun;
use tandem_frontend::Addresses;
use tandem_log::HostId;
use tandem_protocol::Entry;

use super::definition::{Definition, Job, PAUSED, Source};
use super::record::{self, Record};
use super::stand_in::StandIn;
use super::virsh::Virsh;
use super::{next_boot, overlay, rewrite};
use crate::global::Global;
use crate::host::machine_name;
use crate::libvirt::domain::Domain;
use crate::libvirt::note::DEFINITIONS;
use crate::libvirt::{identities, sockets, ticket};
use crate::operate::{CHANGE_LIMIT, look_within};

pub const POLL: Duration = Duration::from_millis(50);

/// A guest of this host that no other `tandem guest` is working on.
pub struct Guest<'a> {
    pub global: &'a Global,
    pub virsh: Virsh,
    pub name: String,
    pub here: HostId,
    /// Whether it had a QEMU when the command began.
    pub is_live: bool,
    /// Whether this process is a [`StandIn`], which needs none of its own.
    pub is_stand_in: bool,
    pub socket_dir: PathBuf,
}

/// Where a disk is, on its way in or out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    OnVolume,
    OverVolume,
    OnTandem,
    OverTandem,
}

impl<'a> Guest<'a> {
    pub fn open(global: &'a Global, domain: &str, host: Option<HostId>) -> Result<Self> {
        let here = host.map_or_else(machine_name, Ok)?;
        let socket_dir = global.load_config()?.host(here)?.socket_dir.clone();
        let virsh = Virsh::lock(domain, global.timeout.unwrap_or(CHANGE_LIMIT))?;
        let Definition { name, is_live, .. } = Definition::parse(virsh.call("dumpxml", &[])?)?;
        Ok(Self { global, virsh, name, here, is_live, is_stand_in: false, socket_dir })
    }

    /// The running guest's definition, or the saved one of a guest that is off.
    pub fn present(&self) -> Result<Definition> {
        let present = Definition::parse(self.virsh.call("dumpxml", &[])?)?;
        ensure!(
            present.is_live == self.is_live,
            "{} has started or stopped meanwhile: run the command again",
            self.name
        );
        Ok(present)
    }

    pub fn saved(&self) -> Result<Definition> {
        Definition::parse(self.virsh.call("dumpxml", &["--inactive", "--security-info"])?)
    }

    pub fn save(&self, xml: &str) -> Result<()> {
        self.virsh.define(xml)?;
        sync(Path::new(DEFINITIONS))
    }

    /// Replaces or removes the record of one disk.
    pub fn set_record(&self, target: &str, record: Option<&Record>) -> Result<()> {
        let mut records = self.saved()?.records;
        if records.iter().find(|it| it.target == target) != record {
            records.retain(|it| it.target != target);
            records.extend(record.cloned());
            let json = Some(serde_json::to_string(&records)?).filter(|_| !records.is_empty());
            self.virsh.set_metadata("--config", record::ELEMENT, json.as_deref())?;
        }
        sync(Path::new(DEFINITIONS))
    }

    /// Stores `record`, and with it whether the hook must keep the guest from starting on its overlay.
    pub fn note_copy(&self, record: &Record, has_begun_copy: bool) -> Result<()> {
        self.set_record(&record.target, Some(&Record { has_begun_copy, ..record.clone() }))
    }

    /// Does for a running guest what the hook does at a boot, if it did not. A disk takes its ticket from the note
    /// of the run, and admits saved memory by the ticket in the definition.
    pub fn ensure_ticket(&self) -> Result<()> {
        let domain = Domain::parse(&self.present()?.xml)?;
        let noted = GuestRun::ticket_of(&self.socket_dir, &self.name);
        let ticket = noted.or(domain.ticket).unwrap_or_else(ticket::new);
        if domain.ticket.is_none() && domain.identities.is_none() {
            self.virsh.set_metadata("--live", identities::ELEMENT, Some(""))?;
        }
        if domain.ticket != Some(ticket) {
            self.virsh.set_metadata("--live", ticket::ELEMENT, Some(&ticket.to_string()))?;
        }
        if noted.is_none() {
            GuestRun::note(&self.socket_dir, &self.name, ticket, BTreeSet::new(), false)
                .with_context(|| format!("cannot write to {}", self.socket_dir.display()))?;
        }
        Ok(())
    }

    pub fn addresses(&self, record: &Record) -> Addresses {
        Addresses::fixed(&self.socket_dir, &record.name)
    }

    pub fn nbd_source(&self, record: &Record) -> String {
        rewrite::nbd_source(&record.name, &self.addresses(record).nbd_socket)
    }

    /// The Tandem disk that a source leads straight to.
    pub fn tandem_disk(&self, source: &Source) -> Option<String> {
        let (Source::Nbd(socket) | Source::VhostUser(socket)) = source else { return None };
        sockets::disk_at(socket, &self.socket_dir)
    }

    pub fn entry(&self, record: &Record) -> Result<Option<Entry>> {
        let Record { name, volume, .. } = record;
        look_within(self.global, CHANGE_LIMIT, async |it| it.find_on(name, volume).await)
    }

    pub fn stage(&self, record: &Record) -> Result<Stage> {
        self.stage_in(&self.present()?, record)
    }

    pub fn stage_in(&self, definition: &Definition, record: &Record) -> Result<Stage> {
        let (source, has_overlay) = match &definition.disk(&record.target)?.source {
            Source::Overlay { file, base } if *file == record.overlay => (&**base, true),
            source => (source, false),
        };
        let volume = record.volume.split('?').next().unwrap_or_default();
        if *source == Source::Volume(volume.into()) {
            Ok(if has_overlay { Stage::OverVolume } else { Stage::OnVolume })
        } else if self.tandem_disk(source).as_ref() == Some(&record.name) {
            Ok(if has_overlay { Stage::OverTandem } else { Stage::OnTandem })
        } else {
            let which = if definition.is_live { "running" } else { "saved" };
            bail!(
                "in the guest's {which} definition it is neither {volume} nor the Tandem disk {}: \
                 put it back as it was",
                record.name
            )
        }
    }

    /// The disk's stage, on which both definitions must agree unless a switch was interrupted. So must the
    /// last run of a guest that is off.
    pub fn agreed_stage(&self, record: &Record) -> Result<Stage> {
        let present = self.present()?;
        next_boot::check_last_place(&present, &record.target)?;
        let stage = self.stage_in(&present, record)?;
        ensure!(
            self.stage_in(&self.saved()?, record)? == stage || present.is_paused_for_switch,
            "the guest's saved definition has it elsewhere than the running guest: mend that with `virsh edit`"
        );
        if self.is_live && matches!(stage, Stage::OnVolume | Stage::OnTandem) {
            ensure!(
                present.disk(&record.target)?.job.is_none(),
                "libvirt is copying it: wait for that, or run `virsh blockjob --abort`"
            );
        }
        Ok(stage)
    }

    /// Makes a change while the guest is paused. Only SIGKILL ends the command meanwhile, and then its stand-in
    /// takes over.
    pub fn switch(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let stand_in = (!self.is_stand_in).then(|| StandIn::start(self)).transpose()?;
        let _deaf = IgnoredSignals::new();
        if !self.virsh.is_paused()? {
            self.virsh.set_metadata("--live", PAUSED, Some("yes"))?;
            self.virsh.call("suspend", &[])?;
        }
        let (changed, settled) = (change(), self.settle());
        let stays_paused = || {
            format!(
                "{} is paused, and a process goes on trying to end that: mend the cause, and do not resume it yourself",
                self.name
            )
        };
        match settled {
            Ok(true) => {
                stand_in.into_iter().for_each(StandIn::dismiss);
                changed
            }
            Ok(false) => changed.with_context(stays_paused),
            Err(error) => changed.and(Err(error)).with_context(stays_paused),
        }
    }

    /// Ends a switch, even that of an earlier command: the saved definition is made to agree with the running
    /// one, durably, and the guest goes on. Returns false if it must stay paused, because a release may have taken
    /// away the disk under an overlay.
    pub fn settle(&self) -> Result<bool> {
        let (live, saved) = (self.present()?, self.saved()?);
        let (mut may_run, mut spent) = (true, Vec::new());
        for record in &saved.records {
            // No switch is begun for a disk that somebody else has changed.
            let stages = [&live, &saved].map(|it| self.stage_in(it, record));
            let [Ok(stage), Ok(saved_stage)] = stages else { continue };
            // Every switch makes an overlay, or leaves one behind.
            if !overlay::exists(&self.name, &record.overlay)? {
                continue;
            }
            if saved_stage != stage {
                let element = &live.xml[live.disk(&record.target)?.place.clone()];
                self.save(&rewrite::with_disk(&self.saved()?, &record.target, element)?)?;
            }
            if matches!(stage, Stage::OnVolume | Stage::OnTandem) {
                overlay::check_unused(&self.name, &record.overlay)?;
                spent.push(&record.overlay);
            } else {
                overlay::sync(&self.name, &record.overlay)?;
            }
            may_run &= stage != Stage::OverTandem;
        }
        sync(Path::new(DEFINITIONS))?;
        if live.is_paused_for_switch && may_run {
            if self.virsh.is_paused()? {
                self.virsh.call("resume", &[])?;
            }
            self.virsh.set_metadata("--live", PAUSED, None)?;
        }
        spent.into_iter().try_for_each(|it| overlay::delete(&self.name, it))?;
        Ok(may_run)
    }

    /// Sends the disk's writes to a new overlay. It is a part of a [switch](Self::switch).
    pub fn add_overlay(&self, record: &Record) -> Result<()> {
        let options = ["--disk-only", "--no-metadata", "--atomic", "--xmlfile"];
        let snapshot = rewrite::snapshot(&self.present()?, record);
        self.virsh.call_with("snapshot-create", &options, &snapshot)
    }

    /// Copies the overlay to `source`, which must have the same data as what is under the overlay.
    pub fn copy_overlay(&self, record: &Record, source: &str) -> Result<Job> {
        let how = "--shallow --reuse-external --transient-job --synchronous-writes --xml";
        let options = Vec::from_iter(["--path", &record.target].into_iter().chain(how.split(' ')));
        self.virsh.call_with("blockcopy", &options, &rewrite::destination(source))?;
        self.await_job(record)
    }

    /// Copies the overlay into what is under it.
    pub fn commit_overlay(&self, record: &Record) -> Result<()> {
        self.virsh.call("blockcommit", &["--path", &record.target, "--active", "--shallow"])?;
        self.await_job(record).map(drop)
    }

    /// Moves the disk to where its overlay has been copied. It is a part of a [switch](Self::switch).
    pub fn pivot(&self, record: &Record, to: Stage) -> Result<()> {
        self.virsh.call("blockjob", &["--path", &record.target, "--pivot"])?;
        ensure!(self.stage(record)? == to, "QEMU has stayed on the overlay: run the command again");
        Ok(())
    }

    /// Ends the job of an earlier command. The disk stays on its overlay.
    pub fn cancel_job(&self, record: &Record) -> Result<()> {
        if self.present()?.disk(&record.target)?.job.is_some() {
            self.virsh.call("blockjob", &["--path", &record.target, "--abort"])?;
        }
        let live = self.present()?;
        let disk = live.disk(&record.target)?;
        ensure!(
            disk.job.is_none() && matches!(disk.source, Source::Overlay { .. }),
            "libvirt was still finishing an earlier step: run the command again"
        );
        Ok(())
    }

    fn await_job(&self, record: &Record) -> Result<Job> {
        let start = Instant::now();
        loop {
            match self.present()?.disk(&record.target)?.job.clone() {
                Some(job) if job.is_ready => return Ok(job),
                Some(_) => ensure!(
                    self.global.timeout.is_none_or(|limit| start.elapsed() < limit),
                    "the overlay is still being copied: repeat the command with a longer --timeout"
                ),
                None => bail!(
                    "QEMU has given up copying the overlay: look at libvirt's log, and run the command again"
                ),
            }
            std::thread::sleep(POLL);
        }
    }
}

pub fn sync(path: &Path) -> Result<()> {
    let synced = File::open(path).and_then(|it| it.sync_all());
    synced.with_context(|| format!("cannot sync {}", path.display()))
}

/// While this exists, neither Ctrl-C nor a lost terminal leaves a guest paused.
struct IgnoredSignals([(libc::c_int, libc::sighandler_t); 3]);

impl IgnoredSignals {
    fn new() -> Self {
        let signals = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];
        Self(signals.map(|signal| (signal, Self::set(signal, libc::SIG_IGN))))
    }

    #[allow(unsafe_code)]
    fn set(signal: libc::c_int, action: libc::sighandler_t) -> libc::sighandler_t {
        // SAFETY: this command installs no handler, so the action is either to ignore or the default.
        unsafe { libc::signal(signal, action) }
    }
}

impl Drop for IgnoredSignals {
    fn drop(&mut self) {
        for (signal, action) in self.0 {
            Self::set(signal, action);
        }
    }
}
