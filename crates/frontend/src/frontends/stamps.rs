//! Under which attachment a connecting process is served, and whether a QEMU's memory may go with that.

use std::io;

use mio::net::UnixStream;
use tandem_log::DiskId;
use tandem_protocol::{Generation, QemuId};

use super::Frontends;
use super::refusal::Refusal;
use crate::listener::Scope;
use crate::offer_log::Standing;
use crate::party::Party;
use crate::process::{self, Process};
use crate::qemu::Qemu;

/// Why a running guest may not hot-plug a disk at its fixed address.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum NotAdmitted {
    #[error("the attachment has ended meanwhile: repeat the command")]
    NotOffered,
    #[error(
        "{0} had the disk when it was taken away, so its guest's memory is out of date: restart that guest"
    )]
    Stale(Qemu),
    #[error("{0} has the disk: unplug it there first")]
    InUse(Qemu),
    #[error("the daemon cannot note it beside the disk's sockets: {0}")]
    NotNoted(#[from] io::Error),
}

/// A connection that may come in.
pub(super) struct Admitted {
    /// What it is stamped with. Under any but the latest attachment it gets only errors.
    pub generation: Generation,
    /// `None` if it has gone already.
    pub process: Option<Process>,
}

impl Frontends {
    /// Judges the process that has connected `socket` to one of a disk's addresses, and has been
    /// recognised as `qemu` or as a tool.
    ///
    /// For a VMM that is handed over after a restart, that process is the relay, and the address is the
    /// attachment's own. The VMM keeps its stamp, and meets the [gate](super::gate) once it is known.
    pub(super) fn judge(
        &mut self,
        socket: &UnixStream,
        disk: DiskId,
        scope: Scope,
        qemu: Option<Qemu>,
    ) -> Result<Admitted, Refusal> {
        let (generation, process) = match scope {
            Scope::Attachment(address) => {
                (self.offers[&disk].export.stamp_at(address), process::client_behind(socket))
            }
            Scope::Fixed => {
                let process = process::behind(socket)?;
                (self.stamp_by_age(disk, process)?, Some(process))
            }
        };
        if generation == self.offers[&disk].export.generation
            && let Some(qemu) = qemu.filter(|_| process.is_some())
        {
            self.judge_qemu(disk, scope, qemu)?;
        }
        Ok(Admitted { generation, process })
    }

    /// Judges a QEMU that would be served under the disk's latest attachment.
    fn judge_qemu(&mut self, disk: DiskId, scope: Scope, qemu: Qemu) -> Result<(), Refusal> {
        let Qemu { process, is_incoming, is_libvirts, .. } = qemu;
        let name = &self.offers[&disk].export.name;
        tracing::debug!(
            disk = name,
            pid = process.pid,
            is_incoming,
            ?scope,
            "a QEMU has connected"
        );
        // One that has its place already is reconnecting.
        if self.qemus(disk).any(|it| it.process.returns_as(process)) {
            return Ok(());
        }
        let export = &self.offers[&disk].export;
        // One that is older than the attachment, or was named with `--guest`, has its guest already, and is
        // hot-plugging the disk.
        let is_new = {
            let log = &self.directory.lock().log;
            log.standing(export, process.started) == Standing::Younger
                && !log.has_admitted(export, process)
        };
        if export.refuses_incoming && is_incoming && is_new {
            return Err(Refusal::UncheckedGuest(process.pid));
        }
        if export.refuses_restores && is_incoming && is_new && !is_libvirts {
            return Err(Refusal::UncheckedMemory(process.pid));
        }
        self.judge_party(disk, Party::Known(qemu), None)?;
        // It has `-incoming` for life, and may plug the disk in again.
        if is_incoming
            && is_new
            && let Err(error) = self.directory.lock().log.admit(&self.offers[&disk].export, process)
        {
            tracing::debug!(pid = process.pid, %error, "cannot note an incoming QEMU");
        }
        Ok(())
    }

    /// Lets one running QEMU use a disk's fixed address, although it is older than the attachment.
    pub fn admit_guest(
        &self,
        disk: DiskId,
        generation: Generation,
        qemu: Qemu,
    ) -> Result<QemuId, NotAdmitted> {
        let offer = self.offers.get(&disk).filter(|it| it.export.generation == generation);
        let export = &offer.ok_or(NotAdmitted::NotOffered)?.export;
        let stale = self.clients(disk).filter(|it| it.generation() != generation);
        let is_stale = stale.filter_map(|it| it.process).any(|it| it.returns_as(qemu.process));
        let other = self.qemus(disk).find(|it| !it.process.returns_as(qemu.process));
        if let Some(other) = other.filter(|it| !export.is_shared && !it.process.is_dying()) {
            return Err(NotAdmitted::InUse(other));
        }
        let log = &mut self.directory.lock().log;
        if is_stale || log.has_lost_disk(export, qemu.process) {
            return Err(NotAdmitted::Stale(qemu));
        }
        log.admit(export, qemu.process)?;
        Ok(qemu.describe(log.boot_id()).id)
    }

    /// The generation that a process gets at the fixed address.
    fn stamp_by_age(&mut self, disk: DiskId, process: Process) -> Result<Generation, Refusal> {
        let offer = self.offers.get_mut(&disk).expect("a listener has an offer");
        if self.directory.lock().log.has_admitted(&offer.export, process) {
            return Ok(offer.export.generation);
        }
        let standing = self.directory.lock().log.standing(&offer.export, process.started);
        match standing {
            Standing::Younger => Ok(offer.export.generation),
            Standing::Stale => {
                if offer.complaints.worth_logging() {
                    tracing::warn!(
                        disk = offer.export.name,
                        pid = process.pid,
                        "a process that is older than the attachment gets only errors at the fixed address; stop it"
                    );
                }
                Ok(Generation::NONE)
            }
            // It may be the rightful guest, who must get no error. Turned away, it only waits.
            Standing::Unproven => Err(Refusal::UnprovenAge(process.pid)),
        }
    }
}
